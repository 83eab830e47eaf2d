package daemon

import (
	"context"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/gateway"
	"github.com/vanterra/gimbal/internal/gateway/edge"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// gatewaysFile, in an edge's membership directory, holds the addresses of the gateways.
const gatewaysFile = "gateways"

// EdgeConfig holds the settings of an edge.
type EdgeConfig struct {
	Config
	ServingConfig
}

// RunEdge runs the edge in directory until ctx ends and its running requests have finished.
func RunEdge(ctx context.Context, directory string, config EdgeConfig) error {
	return runServingProcess(ctx, directory, identity.RoleEdge, config.Config, config.ServingConfig, runEdge)
}

func runEdge(ctx, serviceCtx context.Context, p *servingProcess) error {
	upstream := edge.New(edge.Config{
		Endpoint: p.endpoint, Agent: p.agent, Controller: control.NewClient(p.identity, p.config.ControllerAddresses),
		FS: vfs.Default, DirectoryPath: filepath.Join(p.config.DataDirectory, membershipDirectory, gatewaysFile),
		Logger: p.logger, Registerer: p.registry,
	})
	p.handlerConfig.Upstream = upstream
	handler := gateway.New(p.handlerConfig)
	defer handler.Close()
	prewarmer := handler.NewPrewarmer(p.agent)
	p.group.Go(func() error {
		prewarmer.Run(ctx)
		return nil
	})
	p.group.Go(func() error {
		upstream.Run(serviceCtx)
		return nil
	})
	upstream.WaitForFirstSync(ctx) // Earlier requests could only be refused.
	return p.serveAPI(ctx, serviceCtx, handler)
}
