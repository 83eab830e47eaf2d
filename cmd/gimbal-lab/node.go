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
	LieMarker string        `placeholder:"PATH" help:"Corrupt replies while this file exists."`
}

func (c *nodeCommand) Run(ctx context.Context, g *globals) error {
	disk := &faultnode.SlowDisk{Delay: c.DiskDelay}
	disk.WatchSignals()
	hooks := daemon.NodeHooks{WrapFS: disk.Wrap}
	if c.LieMarker != "" {
		hooks.WrapHandler = faultnode.Liar{MarkerPath: c.LieMarker}.Wrap
	}
	return daemon.RunNode(ctx, g.Directory, c.NodeConfig, hooks)
}
