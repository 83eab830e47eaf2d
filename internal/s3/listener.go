package s3

import (
	"crypto/tls"
	"errors"
	"net"
	"time"
)

const (
	// clientTimeout is how long one read or write of a client's connection may wait.
	clientTimeout    = time.Minute
	acceptRetryDelay = 100 * time.Millisecond
)

func (b *backend) wrapListener(listener net.Listener) net.Listener {
	if b.TLS != nil {
		return tls.NewListener(timeoutListener{listener}, b.TLS)
	}
	return timeoutListener{listener}
}

// timeoutListener adds the timeouts that versitygw's server lacks.
type timeoutListener struct{ net.Listener }

// Accept outlasts a lack of descriptors, because versitygw stops serving at its first error.
func (l timeoutListener) Accept() (net.Conn, error) {
	for ; ; time.Sleep(acceptRetryDelay) {
		if connection, err := l.Listener.Accept(); err == nil {
			return &timeoutConnection{Conn: connection}, nil
		} else if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
	}
}

type timeoutConnection struct {
	net.Conn
	// hasReadDeadline is set while the server has a deadline of its own, as it does to discard a body.
	hasReadDeadline bool
}

func (c *timeoutConnection) SetReadDeadline(deadline time.Time) error {
	c.hasReadDeadline = !deadline.IsZero()
	return c.Conn.SetReadDeadline(deadline)
}

func (c *timeoutConnection) Read(buffer []byte) (int, error) {
	if !c.hasReadDeadline {
		_ = c.Conn.SetReadDeadline(time.Now().Add(clientTimeout)) // Read reports a closed connection.
	}
	return c.Conn.Read(buffer)
}

func (c *timeoutConnection) Write(content []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(clientTimeout)) // Write reports a closed connection.
	return c.Conn.Write(content)
}
