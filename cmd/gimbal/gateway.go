package main

import (
	"context"

	"github.com/vanterra/gimbal/internal/daemon"
)

type gatewayCommand struct {
	daemon.GatewayConfig
}

func (c *gatewayCommand) Run(ctx context.Context, g *globals) error {
	return daemon.RunGateway(ctx, g.Directory, c.GatewayConfig)
}
