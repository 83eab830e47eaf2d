package daemon

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/logwriter"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster/inventory"
	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/gateway"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/upload"
	"github.com/vanterra/gimbal/internal/gateway/wholecopy"
	"github.com/vanterra/gimbal/internal/membership/discovery"
	"github.com/vanterra/gimbal/internal/membership/probe"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// GatewayConfig holds the settings of a gateway.
type GatewayConfig struct {
	Config

	Listen          string            `default:"127.0.0.1:8080" placeholder:"HOST:PORT" help:"Address of the HTTP API (default: ${default})."`
	FillListen      string            `placeholder:"HOST:PORT" help:"Address at which other gateways fill their caches from this one, over mutual TLS (default: a free port on the host of --listen)."`
	SeedAddresses   []string          `name:"seed-node" placeholder:"HOST:PORT" help:"Nodes to ask for the committee while no controller answers, besides those of the last known committee."`
	CacheBytes      *config.ByteCount `placeholder:"BYTES" help:"Memory for cached stripes; 0 disables the cache (default: 1GiB, or an eighth of the memory if that is less)."`
	ReadMemory      *config.ByteCount `placeholder:"BYTES" help:"Memory for reads in progress, apart from the cache; at least 64MiB (default: 512MiB, or an eighth of the memory if that is less)."`
	MaxConnections  uint32            `placeholder:"N" help:"Most client connections (default: one per MiB of memory, within the limit of open files)."`
	MaxBlobSize     config.ByteCount  `default:"4GiB" placeholder:"BYTES" help:"Largest accepted upload (default: ${default})."`
	CertificateFile string            `name:"tls-cert" and:"tls" placeholder:"FILE" help:"PEM certificate chain; enables HTTPS. Reloaded when the file changes."`
	KeyFile         string            `name:"tls-key" and:"tls" placeholder:"FILE" help:"PEM private key of --tls-cert."`
	TrustedProxies  []string          `name:"trusted-proxy" placeholder:"CIDR" help:"Addresses or networks of the proxies whose X-Forwarded-For and X-Request-Id are believed. In overload, clients share the cluster by address."`
	AccessLog       bool              `help:"Write one line of JSON per request to standard output, with its ID and a read's time by stage."`
	DrainDelay      time.Duration     `default:"0s" help:"How long to keep serving after SIGTERM while /readyz fails, so that a load balancer notices."`
	ShutdownTimeout *time.Duration    `placeholder:"DURATION" help:"How long running requests may take after the drain delay (default: as long as they make progress)."`
}

func (c GatewayConfig) getFillAddress() string {
	host, _, _ := net.SplitHostPort(c.Listen) // checkValues has checked it.
	return cmp.Or(c.FillListen, net.JoinHostPort(host, "0"))
}

func (c GatewayConfig) getTrustedProxies() ([]netip.Prefix, error) {
	prefixes, err := config.ParsePrefixes(c.TrustedProxies)
	if err != nil {
		return nil, fmt.Errorf("--trusted-proxy: %w", err)
	}
	return prefixes, nil
}

// newAccessLogger returns nil unless there is an access log.
func (c GatewayConfig) newAccessLogger() *slog.Logger {
	if !c.AccessLog {
		return nil
	}
	return slog.New(slog.NewJSONHandler(logwriter.New(os.Stdout), nil))
}

func (c GatewayConfig) checkValues() error {
	switch {
	case c.MaxBlobSize == 0 || c.MaxBlobSize > blob.MaxSize:
		return fmt.Errorf("--max-blob-size is %d, expected 1 to %d bytes", c.MaxBlobSize, int64(blob.MaxSize))
	case c.DrainDelay < 0:
		return fmt.Errorf("--drain-delay is %s, expected at least 0s", c.DrainDelay)
	case c.ShutdownTimeout != nil && *c.ShutdownTimeout < 0:
		return fmt.Errorf("--shutdown-timeout is %s, expected at least 0s", c.ShutdownTimeout)
	}
	if _, _, err := net.SplitHostPort(c.Listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	for _, address := range c.SeedAddresses {
		if _, _, err := config.SplitAddress(address); err != nil {
			return fmt.Errorf("--seed-node: %w", err)
		}
	}
	return nil
}

// RunGateway runs the gateway in directory until ctx ends and its running requests have finished.
func RunGateway(ctx context.Context, directory string, config GatewayConfig) error {
	if err := config.checkValues(); err != nil {
		return err
	}
	available, err := readResources()
	if err != nil {
		return err
	}
	limits, err := config.getLimits(available)
	if err != nil {
		return err
	}
	configureCollector(ctx, available, limits)
	return runProcess(ctx, directory, identity.RoleGateway, config.Config, func(ctx context.Context, p *process) error {
		return p.runGateway(ctx, config, limits)
	})
}

func (p *process) runGateway(ctx context.Context, config GatewayConfig, limits gatewayLimits) error {
	if err := raisePriority(); err != nil {
		p.logger.Debug("the gateway keeps the default CPU priority", "error", err)
	}
	// Requests that finish after ctx has ended still need heartbeats, and operators still need metrics.
	serviceCtx, stopServices := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServices()
	trustedProxies, err := config.getTrustedProxies()
	if err != nil {
		return err
	}
	agent, err := p.newAgent(vfs.Default)
	if err != nil {
		return err
	}
	network := rpc.NewTLSNetwork(p.identity)
	endpoint := rpc.NewEndpoint(rpc.Config{Network: network, Logger: p.logger, Registerer: p.registry})
	defer endpoint.Close()
	client := wire.NewClient(endpoint, agent)
	defer client.Close()
	clock := wire.NewExpiryClock(client, time.Now)
	downloader := download.New(download.Config{
		Client: client, Agent: agent, Now: clock.GetTime, Seed: rand.Uint64(), Logger: p.logger, Registerer: p.registry,
	})
	copies := wholecopy.New(wholecopy.Config{
		Client: client, Agent: agent, Downloader: downloader, Now: clock.GetTime,
		SampleInterval: wholecopy.DefaultSampleInterval, Registerer: p.registry,
	})
	uploader, err := upload.New(upload.Config{
		OnStored: copies.OfferCopy,
		Client:   client, Agent: agent, WriterKey: p.identity.SigningKey,
		FS: vfs.Default, SpoolDirectory: filepath.Join(p.config.DataDirectory, "spool"),
		Now: time.Now, Logger: p.logger, Registerer: p.registry,
	})
	if err != nil {
		return err
	}
	defer uploader.Close()
	monitor := discovery.NewMonitor(discovery.Config{
		Endpoint: endpoint, Agent: agent, SeedAddresses: config.SeedAddresses,
		Random: rand.New(rand.NewPCG(agent.GetIncarnation(), 0)),
	})
	handler := gateway.New(gateway.Config{
		Fill:       &fetch.PeerConfig{Endpoint: endpoint, SelfID: p.identity.Peer.ID, GetView: agent.GetView, IsLinkLimited: downloader.IsLinkLimited},
		Copies:     copies,
		Downloader: downloader, Uploader: uploader, GetCommittee: agent.GetCommittee, Authorizer: agent, Blocklist: agent,
		CheckReadiness: monitor.CheckReadiness, IsCutOff: monitor.IsCutOff, ReachesShards: monitor.ReachesShards,
		ListServiceTokens: agent.ListServiceTokens, ListReferences: inventory.NewReferenceLister(endpoint).ListPartition,
		TrustedProxies: trustedProxies, AccessLogger: config.newAccessLogger(),
		MaxBlobSize: int64(config.MaxBlobSize), CacheBytes: limits.cacheSize, MemoryBytes: limits.readMemorySize,
		Now: clock.GetTime, GetEarliestTime: clock.GetEarliestTime, GetCoreTime: admission.GetProcessCoreTime,
		Logger: p.logger, Registerer: p.registry,
	})
	defer handler.Close()

	if limits.cacheSize > 0 {
		listener, err := network.Listen(config.getFillAddress())
		if err != nil {
			return fmt.Errorf("--fill-listen: %w", err)
		}
		agent.SetFillAddress(listener.Addr().(*net.TCPAddr).AddrPort())
		p.group.Go(func() error { return endpoint.Serve(listener, monitor.WrapHandler(handler.HandleFill)) })
	}
	agent.SetWriterKeyID(blob.GetWriterKeyID(p.identity.SigningKey.Public().(ed25519.PublicKey)))
	p.group.Go(func() error { return agent.Run(serviceCtx, nil) })
	p.group.Go(func() error {
		probe.Run(ctx, probe.Config{Self: p.identity.Peer, Endpoint: endpoint, Agent: agent})
		return nil
	})
	p.group.Go(func() error {
		clock.Run(ctx)
		return nil
	})
	p.group.Go(func() error {
		copies.Run(serviceCtx)
		return nil
	})
	p.group.Go(func() error {
		monitor.Run(serviceCtx)
		return nil
	})
	// Earlier requests could only be refused, since the persisted policy may be out of date.
	monitor.WaitForFirstRound(ctx)
	server, err := p.startPublicServer(handler, config, limits)
	if err != nil {
		return err
	}
	defer server.Close()
	isReady := func() bool { return handler.CheckReadiness() == nil }
	if _, err := p.startMetrics(serviceCtx, config.Listen, isReady); err != nil {
		return err
	}
	<-ctx.Done()
	handler.Drain()
	time.Sleep(config.DrainDelay)
	p.stopPublicServer(serviceCtx, server, config.ShutdownTimeout)
	return nil
}
