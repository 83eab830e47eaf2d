package main

import (
	"context"
	"log/slog"
	"os"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/density"
)

type densityCommand struct {
	Blobs            int           `default:"2600000" help:"Blobs to store."`
	MedianBytes      int           `help:"Median of the blobs' log-normal sizes (default: 8 bytes each)."`
	Nodes            int           `default:"4" help:"Serving nodes. There is also one standby node."`
	Shards           int           `default:"4" help:"Shards of the cluster."`
	Partitions       int           `default:"16" help:"Partitions of the cluster."`
	Missed           int           `default:"1000" help:"Blobs that one node has missed."`
	Expiring         int           `default:"50000" help:"Blobs that expire at once."`
	Deleters         int           `help:"Delete the expiring blobs through the gateway instead, with this many concurrent requests."`
	Replacements     int           `default:"1" help:"Times that a node is replaced, each time by the previous source."`
	Reads            int           `help:"Reads per second during each replacement (default: none)."`
	StandbyDirectory string        `name:"standby-dir" placeholder:"DIR" help:"Keep the standby node's data here, on another disk than --dir."`
	Window           time.Duration `default:"10s" help:"Length of each measurement of reads or of an idle node."`
	Profile          string        `type:"existingdir" placeholder:"DIR" help:"Save profiles of a replacement here."`
}

func (c *densityCommand) Run(ctx context.Context, g *globals, logger *slog.Logger) error {
	params := blob.Params{ShardCount: c.Shards, PartitionCount: c.Partitions, StripeSize: blob.DefaultStripeSize}
	return density.Run(ctx, density.Options{
		Params: params, NodeCount: c.Nodes, BlobCount: c.Blobs, MedianBytes: c.MedianBytes,
		MissedCount: c.Missed, ExpiringCount: c.Expiring, ReplacementCount: c.Replacements, Window: c.Window,
		DeleterCount: c.Deleters, ReplacementReadRate: c.Reads, StandbyDirectory: c.StandbyDirectory,
		Directory: g.Directory, Executable: g.Executable, ProfileDirectory: c.Profile, Logger: logger,
	}, os.Stdout)
}
