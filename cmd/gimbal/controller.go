package main

import (
	"context"

	"github.com/vanterra/gimbal/internal/daemon"
)

type controllerCommand struct {
	daemon.ControllerConfig
}

func (c *controllerCommand) Run(ctx context.Context, g *globals) error {
	return daemon.RunController(ctx, g.Directory, c.ControllerConfig)
}
