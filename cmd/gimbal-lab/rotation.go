package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/unattended"
)

const (
	minRotationNodeCount = 8
	minRotationDiskBytes = 16 << 20
)

type rotationCommand struct {
	Seed            uint64           `default:"1" help:"Chooses disk sizes, blobs and faults."`
	RotationCount   int              `name:"rotations" default:"200" help:"Number of scheduled rotations."`
	NodeCount       int              `name:"nodes" default:"40" help:"Number of serving nodes. A fifth as many are on standby."`
	DiskBytes       config.ByteCount `default:"64MiB" help:"Size of the smallest disk, in memory. The others have twice or three times that."`
	Interval        time.Duration    `name:"epoch" default:"7s" help:"The controller's time between rotations."`
	EvictionTimeout time.Duration    `default:"30s" help:"The controller's eviction timeout, shortened like the epoch so that faults outlast it."`
	IsJSON          bool             `name:"json" help:"Print the result as JSON."`
}

func (c *rotationCommand) Validate() error {
	if c.RotationCount < 1 || c.NodeCount < minRotationNodeCount || c.DiskBytes < minRotationDiskBytes ||
		min(c.Interval, c.EvictionTimeout) < time.Second {
		return fmt.Errorf("expected at least 1 rotation, %d nodes, disks of %d MiB, and durations of 1s",
			minRotationNodeCount, minRotationDiskBytes>>20)
	}
	return nil
}

func (c *rotationCommand) Run(ctx context.Context, g *globals, logger *slog.Logger) error {
	return c.runRotations(ctx, g, logger, nil)
}

func (c *rotationCommand) runRotations(ctx context.Context, g *globals, logger *slog.Logger, soak *unattended.SoakOptions) error {
	if err := network.IsolateWithMounts(); err != nil {
		return err
	}
	result, err := unattended.Run(ctx, unattended.Options{
		Seed: c.Seed, RotationCount: c.RotationCount, NodeCount: c.NodeCount, DiskBytes: int64(c.DiskBytes),
		Interval: c.Interval, EvictionTimeout: c.EvictionTimeout,
		Directory: g.Directory, Executable: g.Executable, Logger: logger, Soak: soak,
	})
	switch {
	case result == nil:
	case c.IsJSON:
		_ = json.NewEncoder(os.Stdout).Encode(result) // The exit status also reports it.
	default:
		if soak == nil {
			fmt.Printf("faults: %v\n", result.FaultCounts)
		} else {
			err = errors.Join(err, unattended.WriteTrends(os.Stdout, result.Trends))
			fmt.Printf("failed deletions: %d of %d\n", result.Deletions.Failed, result.Deletions.Total)
		}
		fmt.Printf("rotations: %d, of which %d moved 5%% of the slots or more; the largest moved %.1f%%\n",
			result.RotationCount, result.LargeCount, 100*result.MaxMovedShare)
		fmt.Printf("unexplained small rotations: %d\nother epochs: %d\n", result.UnexplainedCount, result.OtherEpochCount)
		fmt.Printf("failed reads: %d of %d\nfailed uploads: %d of %d\n",
			result.Reads.Failed, result.Reads.Total, result.Uploads.Failed, result.Uploads.Total)
		fmt.Printf("disk use: %.1f%% on average, %.1f%% at most\n", 100*result.MeanDiskUsage, 100*result.MaxDiskUsage)
		fmt.Printf("bytes copied per byte that changed owner: %.2f (target: %.1f)\n",
			result.GetCopyRatio(), unattended.TargetCopyRatio)
	}
	return err
}
