package main

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/lab/faultnode"
)

type nodeCommand struct {
	daemon.NodeConfig

	DiskDelay time.Duration    `default:"50ms" help:"Time of each disk operation from SIGUSR1 until SIGUSR2."`
	FaultFile faultnode.Switch `placeholder:"PATH" help:"File that names the current lie or disk fault."`
}

func (c *nodeCommand) Run(ctx context.Context, g *globals) error {
	disk := &faultnode.SlowDisk{Delay: c.DiskDelay}
	disk.WatchSignals()
	hooks := daemon.NodeHooks{WrapFS: disk.Wrap}
	if c.FaultFile != "" {
		hooks.WrapFS, hooks.WrapHandler = c.FaultFile.WrapFS, (&faultnode.Liar{Switch: c.FaultFile}).Wrap
	}
	return daemon.RunNode(ctx, g.Directory, c.NodeConfig, hooks)
}
