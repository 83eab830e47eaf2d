package main

import (
	"context"

	"github.com/vanterra/gimbal/internal/daemon"
)

type nodeCommand struct {
	daemon.NodeConfig
}

func (c *nodeCommand) Run(ctx context.Context, g *globals) error {
	return daemon.RunNode(ctx, g.Directory, c.NodeConfig, daemon.NodeHooks{})
}
