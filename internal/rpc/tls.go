package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/vanterra/gimbal/internal/identity"
)

type tlsNetwork struct{ identity *identity.Identity }

// NewTLSNetwork returns the production Network: TCP with mutual TLS 1.3.
func NewTLSNetwork(self *identity.Identity) Network { return tlsNetwork{self} }

func (n tlsNetwork) Dial(ctx context.Context, address string, expected identity.Peer) (Conn, error) {
	// TCP keepalives are off at both ends: the protocol has its own timeouts.
	dialer := net.Dialer{KeepAlive: -1, Control: disablePacing}
	tcp, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	restorePacing(tcp, maxUnpacedRoundTrip)
	conn, err := newTLSConn(n.identity, tcp, tls.Client, tuneTLSConfig(n.identity.GetClientTLSConfig(expected)))
	if err != nil {
		return nil, err
	}
	if _, err := conn.Authenticate(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (n tlsNetwork) Listen(address string) (Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	listener, err := ListenTCP(config, address)
	if err != nil {
		return nil, err
	}
	return &tlsListener{listener, n.identity, tuneTLSConfig(n.identity.GetServerTLSConfig())}, nil
}

func tuneTLSConfig(config *tls.Config) *tls.Config {
	// Small first records only help a reader that can use part of a message.
	config.DynamicRecordSizingDisabled = true
	config.SessionTicketsDisabled = true
	return config
}

type tlsListener struct {
	net.Listener
	self   *identity.Identity
	config *tls.Config
}

func (l *tlsListener) Accept() (Conn, error) {
	tcp, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newTLSConn(l.self, tcp, tls.Server, l.config)
}

type tlsConn struct {
	conn   *tls.Conn
	socket *socket
	self   *identity.Identity
	// Authenticate sets these fields.
	peer            identity.Credential
	isAuthenticated bool
}

func newTLSConn(self *identity.Identity, tcp net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (Conn, error) {
	s, err := newSocket(tcp)
	if err != nil {
		return nil, err
	}
	return &tlsConn{conn: wrap(s, config), socket: s, self: self}, nil
}

func (c *tlsConn) Authenticate(ctx context.Context) (_ identity.Peer, err error) {
	if !c.isAuthenticated {
		if err := c.conn.HandshakeContext(ctx); err != nil {
			return identity.Peer{}, err
		}
		if c.peer, err = identity.GetCredential(c.conn.ConnectionState()); err != nil {
			return identity.Peer{}, err
		}
		c.isAuthenticated = true
	}
	return c.peer.Peer, c.self.CheckPeer(c.peer)
}

// Read fails once the peer is revoked, which ends a connection that was open at the revocation.
func (c *tlsConn) Read(data []byte) (int, error) {
	count, err := c.conn.Read(data)
	if revocationErr := c.self.CheckPeer(c.peer); revocationErr != nil {
		return 0, revocationErr
	}
	return count, err
}

// Write sends all the records of data in one system call; crypto/tls makes one per record.
func (c *tlsConn) Write(data []byte) (count int, err error) {
	if len(data) <= maxRecordContentSize {
		return c.conn.Write(data)
	}
	err = c.socket.batchWrites(len(data)+len(data)/256, func() (err error) {
		count, err = c.conn.Write(data)
		return err
	})
	return count, err
}

func (c *tlsConn) GetBacklog() (size int) {
	// A closed socket has no backlog.
	_ = c.socket.raw.Control(func(descriptor uintptr) { size = getSocketBacklog(int(descriptor)) })
	return size
}

func (c *tlsConn) GetRoundTrip() (roundTrip time.Duration) {
	_ = c.socket.raw.Control(func(descriptor uintptr) { roundTrip = getSocketRoundTrip(int(descriptor)) })
	return roundTrip
}

// GetReadDelay turns timestamps on at its first call, so connections without credits do not pay for them.
func (c *tlsConn) GetReadDelay() time.Duration {
	s := c.socket
	if !s.hasTimestamps {
		s.hasTimestamps = true
		_ = s.raw.Control(func(descriptor uintptr) { enableTimestamps(int(descriptor)) })
	}
	if s.arrivedAt.IsZero() {
		return 0
	}
	return max(time.Since(s.arrivedAt), 0)
}

// Close skips the TLS close alert, whose write could block. Frames make truncation detectable.
func (c *tlsConn) Close() error { return c.socket.Close() }
