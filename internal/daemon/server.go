package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"time"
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
