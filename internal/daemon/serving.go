package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/logwriter"
	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/gateway"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/diskcache"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/site"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// diskCacheDirectory is in the data directory of a gateway or an edge.
const diskCacheDirectory = "disk-cache"

// ServingConfig holds the settings of the HTTP API that gateways and edges share.
type ServingConfig struct {
	Listen          string            `default:"127.0.0.1:8080" placeholder:"HOST:PORT" help:"Address of the HTTP API (default: ${default})."`
	CacheBytes      *config.ByteCount `placeholder:"BYTES" help:"Memory for cached stripes; 0 disables the cache (default: 1GiB, or an eighth of the memory if that is less)."`
	DiskCacheBytes  config.ByteCount  `default:"0" placeholder:"BYTES" help:"Disk space for cached stripes, in disk-cache under the data directory; 0, the default, disables that cache and deletes its files."`
	ReadMemory      *config.ByteCount `placeholder:"BYTES" help:"Memory for reads in progress, apart from the cache; at least 64MiB (default: 512MiB, or an eighth of the memory if that is less)."`
	MaxConnections  uint32            `placeholder:"N" help:"Most client connections (default: one per MiB of memory, within the limit of open files)."`
	CertificateFile string            `name:"tls-cert" and:"tls" placeholder:"FILE" help:"PEM certificate chain; enables HTTPS. Reloaded when the file changes."`
	KeyFile         string            `name:"tls-key" and:"tls" placeholder:"FILE" help:"PEM private key of --tls-cert."`
	TrustedProxies  []string          `name:"trusted-proxy" placeholder:"CIDR" help:"Addresses or networks of the proxies whose X-Forwarded-For, X-Request-Id and PROXY protocol headers are believed. In overload, clients share the cluster by address."`
	SiteDomain      site.Domain       `placeholder:"DOMAIN" help:"Serve each site at <its ID in base32>.DOMAIN too, with an origin and storage of its own. It must be a registrable domain that serves nothing else."`
	AccessLog       bool              `help:"Write one line of JSON per request to standard output, with its ID and a read's time by stage."`
	DrainDelay      time.Duration     `default:"0s" help:"How long to keep serving after SIGTERM while /readyz fails, so that a load balancer notices."`
	ShutdownTimeout *time.Duration    `placeholder:"DURATION" help:"How long running requests may take after the drain delay (default: as long as they make progress)."`
}

func (c ServingConfig) getTrustedProxies() ([]netip.Prefix, error) {
	prefixes, err := config.ParsePrefixes(c.TrustedProxies)
	if err != nil {
		return nil, fmt.Errorf("--trusted-proxy: %w", err)
	}
	return prefixes, nil
}

// newAccessLogger returns nil unless there is an access log.
func (c ServingConfig) newAccessLogger() *slog.Logger {
	if !c.AccessLog {
		return nil
	}
	return slog.New(slog.NewJSONHandler(logwriter.New(os.Stdout), nil))
}

// prepareRuntime checks c, and configures the garbage collector for the limits that it returns.
func (c ServingConfig) prepareRuntime(ctx context.Context) (limits gatewayLimits, _ error) {
	switch {
	case c.DrainDelay < 0:
		return limits, fmt.Errorf("--drain-delay is %s, expected at least 0s", c.DrainDelay)
	case c.ShutdownTimeout != nil && *c.ShutdownTimeout < 0:
		return limits, fmt.Errorf("--shutdown-timeout is %s, expected at least 0s", c.ShutdownTimeout)
	}
	if _, _, err := net.SplitHostPort(c.Listen); err != nil {
		return limits, fmt.Errorf("--listen: %w", err)
	}
	available, err := readResources()
	if err != nil {
		return limits, err
	}
	if limits, err = c.getLimits(available); err == nil {
		configureCollector(ctx, available, limits)
	}
	return limits, err
}

// servingProcess holds the parts that gateways and edges share.
type servingProcess struct {
	*process
	serving       ServingConfig
	limits        gatewayLimits
	agent         *membership.Agent
	network       rpc.Network
	endpoint      *rpc.Endpoint
	handlerConfig gateway.Config
}

// runServingProcess calls run for the gateway or edge in directory. serviceCtx ends only when run returns: requests
// that finish after ctx has ended still need the other processes, and operators still need metrics.
func runServingProcess(
	ctx context.Context, directory string, role identity.Role, config Config, serving ServingConfig,
	run func(ctx, serviceCtx context.Context, p *servingProcess) error,
) error {
	limits, err := serving.prepareRuntime(ctx)
	if err != nil {
		return err
	}
	return runProcess(ctx, directory, role, config, func(ctx context.Context, base *process) (err error) {
		serviceCtx, stopServices := context.WithCancel(context.WithoutCancel(ctx))
		defer stopServices()
		p := &servingProcess{process: base, serving: serving, limits: limits}
		if p.agent, err = p.newAgent(vfs.Default); err != nil {
			return err
		}
		if p.handlerConfig, err = p.newHandlerConfig(serving, limits, p.agent); err != nil {
			return err
		}
		p.network = rpc.NewTLSNetwork(p.identity)
		p.endpoint = rpc.NewEndpoint(rpc.Config{
			Network: p.network, Logger: p.logger, Registerer: p.registry, ReadIdleTime: newIdleTimeReader(),
		})
		defer p.endpoint.Close()
		return run(ctx, serviceCtx, p)
	})
}

// newHandlerConfig raises the CPU priority of the process, and returns the part of gateway.Config that both roles share.
func (p *process) newHandlerConfig(config ServingConfig, limits gatewayLimits, agent *membership.Agent) (gateway.Config, error) {
	if err := raisePriority(); err != nil {
		p.logger.Debug("the process keeps the default CPU priority", "error", err)
	}
	cacheDirectory := filepath.Join(p.config.DataDirectory, diskCacheDirectory)
	if config.DiskCacheBytes == 0 {
		go func() { // No sweep would remove deleted content. Neither the start nor the exit waits for the disk.
			if err := diskcache.RemoveFiles(cacheDirectory); err != nil {
				p.logger.Warn("cannot delete the files of the disabled disk cache", "error", err)
			}
		}()
	}
	trustedProxies, err := config.getTrustedProxies()
	return gateway.Config{
		DiskCacheBytes: int64(config.DiskCacheBytes), DiskCacheDirectory: cacheDirectory, SiteDomain: config.SiteDomain,
		ID: p.identity.Peer.ID, GetCommittee: agent.GetCommittee, Authorizer: agent, Issuers: agent, TrustedProxies: trustedProxies,
		CacheBytes: limits.cacheSize, MemoryBytes: limits.readMemorySize, GetCoreTime: admission.GetProcessCoreTime,
		Logger: p.logger, AccessLogger: config.newAccessLogger(), Registerer: p.registry,
	}, err
}

// serveAPI serves handler until ctx has ended and the running requests have finished, and metrics until serviceCtx ends.
func (p *servingProcess) serveAPI(ctx, serviceCtx context.Context, handler *gateway.Gateway) error {
	config := p.serving
	server, err := p.startPublicServer(handler, config, p.limits, p.getMaxConnections)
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
	shutdownCtx := serviceCtx
	if config.ShutdownTimeout != nil {
		var cancel context.CancelFunc
		shutdownCtx, cancel = context.WithTimeout(serviceCtx, *config.ShutdownTimeout)
		defer cancel()
	}
	err = server.Shutdown(shutdownCtx)
	if handler.FinishForwardedRequests(shutdownCtx); err != nil {
		p.logger.Warn("resetting the requests that outlasted --shutdown-timeout")
	}
	return nil
}

// startPublicServer serves the API until the caller closes the result.
func (p *process) startPublicServer(
	handler *gateway.Gateway, config ServingConfig, limits gatewayLimits, getMaxConnections func() int,
) (*httpserver.Server, error) {
	trustedProxies, err := config.getTrustedProxies()
	if err != nil {
		return nil, err
	}
	serverConfig := httpserver.Config{
		TrustedProxies: trustedProxies,
		Handler:        handler, RefusalHandler: http.HandlerFunc(handler.RefuseRequest),
		GetMaxConnections: getMaxConnections, Logger: p.logger, Registerer: p.registry,
	}
	if config.CertificateFile != "" || config.KeyFile != "" {
		loader, err := p.newCertificateLoader(config.CertificateFile, config.KeyFile)
		if err != nil {
			return nil, err
		}
		serverConfig.GetCertificate = loader.GetCertificate
	}
	server, err := httpserver.Listen(config.Listen, serverConfig)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	p.logger.Info("limits", "cache_bytes", limits.cacheSize, "read_memory", limits.readMemorySize,
		"max_connections", limits.connectionCount)
	p.group.Go(func() error {
		server.Serve()
		return nil
	})
	return server, nil
}

// getMaxConnections returns the limit of client connections, which a gateway lowers as the cluster grows.
func (p *servingProcess) getMaxConnections() int {
	view := p.agent.GetView()
	if view == nil || p.identity.Peer.Role != identity.RoleGateway {
		return p.limits.connectionCount
	}
	return min(p.limits.connectionCount, getClientDescriptorCount(p.limits.descriptorCount, len(view.Committee.Members)+len(view.RoutingState.FillAddresses)))
}
