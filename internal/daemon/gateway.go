package daemon

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/config"
	"github.com/vanterra/gimbal/internal/download"
	"github.com/vanterra/gimbal/internal/gateway"
	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/upload"
	"github.com/vanterra/gimbal/internal/wire"
)

// GatewayConfig holds the settings of a gateway.
type GatewayConfig struct {
	Config

	Listen          string           `default:"127.0.0.1:8080" placeholder:"HOST:PORT" help:"Address of the HTTP API (default: ${default})."`
	FillListen      string           `placeholder:"HOST:PORT" help:"Address at which other gateways fill their caches from this one, over mutual TLS (default: a free port on the host of --listen)."`
	CacheBytes      config.ByteCount `default:"1GiB" placeholder:"BYTES" help:"Memory for cached stripes; 0 disables the cache (default: ${default})."`
	ReadMemory      config.ByteCount `default:"512MiB" placeholder:"BYTES" help:"Memory for reads in progress, apart from the cache; at least 64MiB (default: ${default})."`
	MaxBlobSize     config.ByteCount `default:"4GiB" placeholder:"BYTES" help:"Largest accepted upload (default: ${default})."`
	CertificateFile string           `name:"tls-cert" and:"tls" placeholder:"FILE" help:"PEM certificate chain; enables HTTPS. Reloaded when the file changes."`
	KeyFile         string           `name:"tls-key" and:"tls" placeholder:"FILE" help:"PEM private key of --tls-cert."`
	DrainDelay      time.Duration    `default:"0s" help:"How long to keep serving after SIGTERM while /readyz fails, so that a load balancer notices."`
	ShutdownTimeout time.Duration    `default:"30s" help:"How long running requests may take after the drain delay."`
}

func (c GatewayConfig) getFillAddress() string {
	host, _, _ := net.SplitHostPort(c.Listen) // The public listener has checked it.
	return cmp.Or(c.FillListen, net.JoinHostPort(host, "0"))
}

// RunGateway runs the gateway in directory until ctx ends and its running requests have finished.
func RunGateway(ctx context.Context, directory string, config GatewayConfig) error {
	if config.MaxBlobSize == 0 || config.MaxBlobSize > blob.MaxSize {
		return fmt.Errorf("--max-blob-size is %d, expected 1 to %d bytes", config.MaxBlobSize, int64(blob.MaxSize))
	}
	if os.Getenv("GOGC") == "" {
		tuneCollector(ctx, 0)
	}
	return runProcess(ctx, directory, identity.RoleGateway, config.Config, func(ctx context.Context, p *process) error {
		return p.runGateway(ctx, config)
	})
}

func (p *process) runGateway(ctx context.Context, config GatewayConfig) error {
	// Requests that finish after ctx has ended still need heartbeats, and operators still need metrics.
	serviceCtx, stopServices := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServices()
	agent, err := p.newAgent(vfs.Default)
	if err != nil {
		return err
	}
	network := rpc.NewTLSNetwork(p.identity)
	endpoint := rpc.NewEndpoint(rpc.Config{Network: network, Logger: p.logger, Registerer: p.registry, HasUnscheduledReads: true})
	defer endpoint.Close()
	client := wire.NewClient(endpoint, agent)
	defer client.Close()
	uploader, err := upload.New(upload.Config{
		Client: client, Agent: agent, WriterKey: p.identity.SigningKey,
		FS: vfs.Default, SpoolDirectory: filepath.Join(p.config.DataDirectory, "spool"),
		Now: time.Now, Logger: p.logger, Registerer: p.registry,
	})
	if err != nil {
		return err
	}
	defer uploader.Close()
	getCommittee := func() *committee.Committee {
		if view := agent.GetView(); view != nil {
			return view.Committee
		}
		return nil
	}
	clock := wire.NewExpiryClock(client, time.Now)
	downloader := download.New(download.Config{Client: client, Agent: agent, Now: clock.GetTime, Logger: p.logger, Registerer: p.registry})
	handler := gateway.New(gateway.Config{
		Fill:       &gateway.FillConfig{Endpoint: endpoint, SelfID: p.identity.Peer.ID, GetView: agent.GetView, IsLinkLimited: downloader.IsLinkLimited},
		Downloader: downloader, Uploader: uploader, GetCommittee: getCommittee, Authorizer: agent, Blocklist: agent,
		MaxBlobSize: int64(config.MaxBlobSize), CacheBytes: int64(config.CacheBytes), MemoryBytes: int64(config.ReadMemory),
		Now: clock.GetTime, Logger: p.logger, Registerer: p.registry,
	})
	defer handler.Close()

	server := gateway.NewServer(handler)
	defer server.Close()
	if err := p.startPublicServer(server, config); err != nil {
		return err
	}
	if config.CacheBytes > 0 {
		listener, err := network.Listen(config.getFillAddress())
		if err != nil {
			return fmt.Errorf("--fill-listen: %w", err)
		}
		agent.SetFillAddress(listener.Addr().(*net.TCPAddr).AddrPort())
		p.group.Go(func() error { return endpoint.Serve(listener, handler.HandleFill) })
	}
	p.group.Go(func() error { return agent.Run(serviceCtx, nil) })
	p.group.Go(func() error {
		clock.Run(ctx)
		return nil
	})
	if _, err := p.startMetrics(serviceCtx, config.Listen, func() bool { return ctx.Err() == nil && getCommittee() != nil }); err != nil {
		return err
	}
	<-ctx.Done()
	handler.Drain()
	time.Sleep(config.DrainDelay)
	shutdownCtx, cancel := context.WithTimeout(serviceCtx, config.ShutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownCtx) != nil {
		p.logger.Warn("resetting the requests that outlasted the shutdown timeout", "timeout", config.ShutdownTimeout)
	}
	return nil
}
