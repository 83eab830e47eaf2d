package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/vanterra/gimbal/internal/gateway"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 2 * time.Minute
)

// startServer serves handler on listener until ctx ends, and then closes its connections.
func (p *process) startServer(ctx context.Context, listener net.Listener, handler http.Handler) {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout}
	context.AfterFunc(ctx, func() { server.Close() })
	p.group.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
}

// newHTTPSListener offers HTTP/2 and HTTP/1.1.
func newHTTPSListener(listener net.Listener, config *tls.Config) net.Listener {
	config.NextProtos = []string{"h2", "http/1.1"}
	return tls.NewListener(listener, config)
}

// startPublicServer serves a gateway's API until the caller closes the result.
func (p *process) startPublicServer(
	handler *gateway.Gateway, config GatewayConfig, limits gatewayLimits,
) (*httpserver.Server, error) {
	serverConfig := httpserver.Config{
		Handler: handler, RefusalHandler: http.HandlerFunc(handler.RefuseRequest),
		MaxConnections: limits.connectionCount, Logger: p.logger, Registerer: p.registry,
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

// stopPublicServer waits for the running requests, for at most timeout unless that is nil.
func (p *process) stopPublicServer(ctx context.Context, server *httpserver.Server, timeout *time.Duration) {
	if timeout != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, *timeout)
		defer cancel()
	}
	if server.Shutdown(ctx) != nil {
		p.logger.Warn("resetting the requests that outlasted --shutdown-timeout")
	}
}
