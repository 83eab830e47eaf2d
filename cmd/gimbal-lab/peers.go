package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/peers"
	"github.com/vanterra/gimbal/internal/lab/scenario"
)

type peersCommand struct {
	Systems           []string      `default:"${systems}" enum:"${systems}" help:"Systems to measure: ${enum}."`
	Work              []string      `default:"${work}" enum:"${work},${transfers}" help:"Work to measure: ${enum}."`
	Interfaces        []string      `default:"${interfaces}" enum:"${interfaces}" help:"Interfaces of the upload and read work: ${enum}."`
	Scale             float64       `default:"1" help:"Multiply the bytes of the upload and read work."`
	Seed              uint64        `default:"1" help:"Seed of the corpus and the requests."`
	Duration          time.Duration `help:"Length of a latency run (default: 30s). A CPU run takes a third of it."`
	Set               []string      `sep:"none" placeholder:"KEY=VALUE" help:"Override a setting of the peers scenarios, such as corpus.size_mb=500."`
	CongestionControl string        `placeholder:"NAME" help:"TCP congestion control of the entry points and the generator (default: the host's)."`
	JSON              bool          `help:"Print the comparison as JSON."`
}

func (c *peersCommand) Run(ctx context.Context, g *globals, logger *slog.Logger) error {
	if !(c.Scale > 0 && c.Scale <= 100) {
		return fmt.Errorf("--scale is %g, expected above 0 and at most 100", c.Scale)
	}
	s, err := scenario.Load("peers", scenario.Options{Duration: c.Duration, Overrides: c.Set})
	if err != nil {
		return err
	}
	small, err := scenario.Load("peers-small", scenario.Options{Duration: c.Duration, Overrides: c.Set})
	if err != nil {
		return err
	}
	if c.Scale != 1 {
		s.Deviations = append(s.Deviations, fmt.Sprintf("transfers scaled by %g", c.Scale))
	}
	if err := network.IsolateWithMounts(); err != nil {
		return err
	}
	comparison, err := peers.Compare(ctx, peers.Options{
		Scenario: s, SmallScenario: small, Systems: c.Systems, Work: c.Work, CongestionControl: c.CongestionControl,
		Interfaces: c.Interfaces, Scale: c.Scale,
		Seed: c.Seed, Directory: g.Directory, Executable: g.Executable, Logger: logger,
	})
	if err != nil {
		return err
	}
	if c.JSON {
		return writeJSON(os.Stdout, comparison)
	}
	return comparison.WriteText(os.Stdout)
}
