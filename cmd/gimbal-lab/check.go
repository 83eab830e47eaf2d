package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/vanterra/gimbal/internal/lab/chaos"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/lab/network"
)

const (
	maxCheckDuration         = time.Hour
	maxPrintedViolationCount = 20
)

type checkCommand struct {
	Seed             uint64        `default:"1" help:"Chooses blobs, requests and faults."`
	Duration         time.Duration `help:"Stop the faults after this time, at most 1h (default: 1m, or 1h with --epochs)."`
	Epochs           uint64        `help:"Stop the faults after this many new epochs, if that is sooner."`
	SkipDeletionWait bool          `help:"Read back at once instead of 60 s after the last write, which leaves recent deletions unchecked."`
}

func (c *checkCommand) Run(ctx context.Context, g *globals, logger *slog.Logger) error {
	switch {
	case c.Duration < 0 || c.Duration > maxCheckDuration:
		return fmt.Errorf("--duration is %s, expected 0 to %s", c.Duration, maxCheckDuration)
	case c.Duration == 0 && c.Epochs > 0:
		c.Duration = maxCheckDuration
	case c.Duration == 0:
		c.Duration = time.Minute
	}
	if err := network.Isolate(); err != nil {
		return err
	}
	result, err := chaos.Run(ctx, chaos.Options{
		Seed: c.Seed, Duration: c.Duration, EpochCount: c.Epochs, SkipDeletionWait: c.SkipDeletionWait,
		Directory: g.Directory, Executable: g.Executable, Logger: logger,
	})
	if result != nil {
		printCheckResult(result)
	}
	return err
}

func printCheckResult(result *chaos.Result) {
	verdict := result.Verdict
	fmt.Printf("epochs: %d\nfaults: %v\nmost failed shards in a partition: %d (f = %d)\n",
		result.EpochCount, result.FaultCounts, result.MaxFailedShardCount, result.MaxFaulty)
	fmt.Printf("requests: %d\ncertificates: %d\nwrites with unknown outcome: %d\n", result.OperationCount, verdict.CertificateCount, verdict.UnknownWriteCount)
	fmt.Printf("reads of saved blobs: %d (%d attempts refused or disconnected)\n", verdict.SavedReadCount, verdict.FailedReadCount)
	fmt.Printf("reads of blobs deleted for %s: %d\nreads of expired or unwritten blobs: %d\nviolations: %d\n",
		history.DeletionDelay, verdict.DeletedReadCount, verdict.ExpiredReadCount, len(verdict.Violations))
	for _, violation := range verdict.Violations[:min(len(verdict.Violations), maxPrintedViolationCount)] {
		_ = json.NewEncoder(os.Stdout).Encode(violation) // The exit status also reports it.
	}
}
