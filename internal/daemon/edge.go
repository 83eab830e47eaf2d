package daemon

import (
	"context"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/gateway"
	"github.com/vanterra/gimbal/internal/gateway/edge"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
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
	limits, err := config.prepareRuntime(ctx)
	if err != nil {
		return err
	}
	return runProcess(ctx, directory, identity.RoleEdge, config.Config, func(ctx context.Context, p *process) error {
		return p.runEdge(ctx, config, limits)
	})
}

func (p *process) runEdge(ctx context.Context, config EdgeConfig, limits gatewayLimits) error {
	// Requests that finish after ctx has ended still need the gateways, and operators still need metrics.
	serviceCtx, stopServices := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServices()
	agent, err := p.newAgent(vfs.Default)
	if err != nil {
		return err
	}
	handlerConfig, err := p.newHandlerConfig(config.ServingConfig, limits, agent)
	if err != nil {
		return err
	}
	endpoint := rpc.NewEndpoint(rpc.Config{Network: rpc.NewTLSNetwork(p.identity), Logger: p.logger, Registerer: p.registry})
	defer endpoint.Close()
	upstream := edge.New(edge.Config{
		Endpoint: endpoint, Agent: agent, Controller: control.NewClient(p.identity, p.config.ControllerAddresses),
		FS: vfs.Default, DirectoryPath: filepath.Join(p.config.DataDirectory, membershipDirectory, gatewaysFile),
		Logger: p.logger, Registerer: p.registry,
	})
	handlerConfig.Upstream = upstream
	handler := gateway.New(handlerConfig)
	defer handler.Close()
	p.group.Go(func() error {
		upstream.Run(serviceCtx)
		return nil
	})
	upstream.WaitForFirstSync(ctx) // Earlier requests could only be refused.
	return p.serveAPI(ctx, serviceCtx, handler, config.ServingConfig, limits)
}
