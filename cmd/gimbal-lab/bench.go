package main

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/lab/bench"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/report"
	"github.com/vanterra/gimbal/internal/lab/scenario"
	"github.com/vanterra/gimbal/internal/lab/testbed"
)

// scenarioFlags select a scenario and the hosts that run it.
type scenarioFlags struct {
	Scenario string        `arg:"" help:"A scenario file, or one of: ${scenarios}."`
	Scale    float64       `default:"1" help:"Multiply nodes, corpus, caches and request rates, to fit a smaller machine."`
	Duration time.Duration `help:"Length of each run; events move in proportion."`
	Set      []string      `sep:"none" placeholder:"KEY=VALUE" help:"Override a setting of the scenario, such as cluster.nodes=16."`
	Hosts    []string      `group:"Several hosts" placeholder:"HOST[=PART+...]" help:"All hosts, in the same order on each. Parts: node, gateway, load (default: all)."`
}

func (f *scenarioFlags) loadScenario(hasEdge bool) (*scenario.Scenario, error) {
	if f.Scale <= 0 {
		return nil, fmt.Errorf("--scale is %g, expected above 0", f.Scale)
	}
	return scenario.Load(f.Scenario, scenario.Options{
		Overrides: f.Set, Scale: f.Scale, Duration: f.Duration, HasEdge: hasEdge,
	})
}

type benchCommand struct {
	scenarioFlags
	reportFlags

	Seed           uint64   `default:"1" help:"Seed of the corpus, the requests and the choice of faulty nodes."`
	Seeds          uint64   `default:"1" help:"Run this many consecutive seeds, and print the median and the worst of each check."`
	Edge           bool     `help:"Send all requests through gimbal edge."`
	NginxEdge      string   `type:"existingfile" placeholder:"FILE" help:"Send them through nginx with this configuration instead, such as test/e2e/testdata/nginx-81d8f49/gimbal.conf."`
	SkipControl    bool     `help:"Omit the control run, and with it the ratios."`
	Profile        bool     `help:"Save CPU and heap profiles of the last run in the output directory."`
	GatewayFlag    []string `sep:"none" placeholder:"FLAG" help:"Add a flag to each gateway, as in --gateway-flag=--threads=4."`
	EdgeFlag       []string `sep:"none" placeholder:"FLAG" help:"Add a flag to gimbal edge."`
	NodeFlag       []string `sep:"none" placeholder:"FLAG" help:"Add a flag to each node."`
	ControllerFlag []string `sep:"none" placeholder:"FLAG" help:"Add a flag to the controller."`

	HostIndex int    `group:"Several hosts" help:"This host's position in --hosts, from 0."`
	Template  string `group:"Several hosts" type:"existingdir" placeholder:"DIR" help:"A copy of the directory that the prepare command wrote."`
}

func (c *benchCommand) Run(ctx context.Context, g *globals, logger *slog.Logger) error {
	if c.Seeds < 1 || c.Seeds > 1 && len(c.Hosts) > 0 {
		return fmt.Errorf("--seeds is %d, expected at least 1, and exactly 1 with --hosts", c.Seeds)
	}
	hasEdge := c.Edge || c.NginxEdge != ""
	s, err := c.loadScenario(hasEdge)
	if err != nil {
		return err
	}
	placement, err := testbed.ParsePlacement(ctx, c.Hosts, c.HostIndex)
	if err != nil {
		return err
	}
	if !placement.IsDistributed() {
		if err := network.Isolate(); err != nil {
			return err
		}
	}
	debug.SetGCPercent(400) // Each collection scans the stacks of all outstanding attempts.
	flags := map[string][]string{"gateway": c.GatewayFlag, "edge": c.EdgeFlag, "node": c.NodeFlag, "controller": c.ControllerFlag}
	for _, role := range []string{"gateway", "edge", "node", "controller"} {
		if len(flags[role]) > 0 {
			s.Deviations = append(s.Deviations, role+" flags "+strings.Join(flags[role], " "))
		}
	}
	options := bench.Options{
		Seed: c.Seed, Directory: g.Directory, Executable: g.Executable, Flags: flags, SkipControl: c.SkipControl,
		HasEdge: hasEdge, NginxFile: c.NginxEdge, OutputDirectory: c.Output, Profile: c.Profile,
		Placement: placement, Template: c.Template, Logger: logger,
	}
	if c.Seeds > 1 {
		return c.runSweep(ctx, s, options)
	}
	result, err := bench.Run(ctx, s, options)
	if err != nil {
		return err
	}
	if placement.IsDistributed() {
		return c.saveFile(resultFileName, result.Write)
	}
	return c.publishResults([]*measure.Result{result})
}

// runSweep runs each seed on a new cluster, and saves its output in a subdirectory.
func (c *benchCommand) runSweep(ctx context.Context, s *scenario.Scenario, options bench.Options) error {
	var results []*measure.Result
	for ; options.Seed-c.Seed < c.Seeds; options.Seed++ {
		if c.Output != "" {
			options.OutputDirectory = filepath.Join(c.Output, fmt.Sprintf("seed-%d", options.Seed))
		}
		result, err := bench.Run(ctx, s, options)
		if err == nil {
			err = (&reportFlags{Output: options.OutputDirectory}).saveReport(result, report.New(result))
		}
		if err != nil {
			return fmt.Errorf("seed %d: %w", options.Seed, err)
		}
		results = append(results, result)
	}
	return c.publishResults(results)
}
