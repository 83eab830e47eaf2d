package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/rpc"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 2 * time.Minute
	// acceptorCount goroutines accept clients. One alone gets too little of a busy gateway to empty the listen queue.
	acceptorCount = 8
)

// startServer serves handler on listener until ctx ends, and then closes its connections.
func (p *process) startServer(ctx context.Context, listener net.Listener, handler http.Handler) {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout}
	context.AfterFunc(ctx, func() { server.Close() })
	p.group.Go(func() error { return serveUntilClosed(server, listener) })
}

// startPublicServer serves a gateway's API until the caller closes server.
func (p *process) startPublicServer(server *http.Server, config GatewayConfig) error {
	listener, err := rpc.ListenTCP(net.ListenConfig{}, config.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if config.CertificateFile != "" {
		loader, err := newCertificateLoader(config.CertificateFile, config.KeyFile, p.logger)
		if err != nil {
			return errors.Join(err, listener.Close())
		}
		listener = newHTTPSListener(listener, &tls.Config{GetCertificate: loader.getCertificate})
	}
	shared := sharedListener{listener, sync.OnceValue(listener.Close)}
	for range acceptorCount {
		p.group.Go(func() error { return serveUntilClosed(server, shared) })
	}
	return nil
}

// newHTTPSListener offers HTTP/2 and HTTP/1.1. Unlike calls of ServeTLS, which each clone config, its
// acceptors share the keys of session tickets.
func newHTTPSListener(listener net.Listener, config *tls.Config) net.Listener {
	config.NextProtos = []string{"h2", "http/1.1"}
	return tls.NewListener(listener, config)
}

func serveUntilClosed(server *http.Server, listener net.Listener) error {
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// sharedListener can be closed by each call of Serve without an error.
type sharedListener struct {
	net.Listener
	closeOnce func() error
}

func (l sharedListener) Close() error { return l.closeOnce() }
