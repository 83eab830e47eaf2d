package main

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/lab/faultnode"
)

type nodeCommand struct {
	daemon.NodeConfig

	DiskDelay time.Duration `default:"50ms" help:"Time of each disk operation from SIGUSR1 until SIGUSR2."`
}

func (c *nodeCommand) Run(ctx context.Context, g *globals) error {
	disk := &faultnode.SlowDisk{Delay: c.DiskDelay}
	disk.WatchSignals()
	return daemon.RunNode(ctx, g.Directory, c.NodeConfig, daemon.NodeHooks{WrapFS: disk.Wrap})
}
