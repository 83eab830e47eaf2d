package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/vanterra/gimbal/internal/bufferpool"
	"github.com/vanterra/gimbal/internal/identity"
)

type tlsNetwork struct{ identity *identity.Identity }

// NewTLSNetwork returns the production Network: TCP with mutual TLS 1.3.
func NewTLSNetwork(self *identity.Identity) Network { return tlsNetwork{self} }

func (n tlsNetwork) Dial(ctx context.Context, address string, expected identity.Peer) (Conn, error) {
	// TCP keepalives are off at both ends: the protocol has its own timeouts.
	dialer := net.Dialer{KeepAlive: -1}
	tcp, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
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
	listener, err := config.Listen(context.Background(), "tcp", address)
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
	*tls.Conn
	socket *socket
	self   *identity.Identity
	// peer is set by Authenticate.
	peer identity.Credential
}

func newTLSConn(self *identity.Identity, tcp net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (Conn, error) {
	raw, err := tcp.(*net.TCPConn).SyscallConn()
	var optionErr error
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { optionErr = configureSocket(int(descriptor)) })
	}
	if err := errors.Join(err, optionErr); err != nil {
		tcp.Close()
		return nil, err
	}
	s := &socket{Conn: tcp, raw: raw}
	s.readAhead, s.writeBehind = s.fillInput, s.drainOutput
	return &tlsConn{Conn: wrap(s, config), socket: s, self: self}, nil
}

func (c *tlsConn) Authenticate(ctx context.Context) (identity.Peer, error) {
	if err := c.HandshakeContext(ctx); err != nil {
		return identity.Peer{}, err
	}
	var err error
	if c.peer, err = identity.GetCredential(c.ConnectionState()); err != nil {
		return identity.Peer{}, err
	}
	return c.peer.Peer, c.self.CheckPeer(c.peer)
}

// Read fails once the peer is revoked, which ends a connection that was open at the revocation.
func (c *tlsConn) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	if err := c.self.CheckPeer(c.peer); err != nil {
		return 0, err
	}
	return count, err
}

// Write sends all the records of data in one system call; crypto/tls makes one per 16 KiB.
func (c *tlsConn) Write(data []byte) (int, error) {
	if len(data) <= 16<<10 {
		return c.Conn.Write(data)
	}
	s, output := c.socket, bufferpool.Get(len(data)+len(data)/256)
	defer bufferpool.Put(output)
	s.writeMutex.Lock()
	s.output = output[:0]
	s.writeMutex.Unlock()

	count, err := c.Conn.Write(data)

	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err == nil {
		err = s.writeAll(s.output)
	}
	s.output = nil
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

// Close skips the TLS close alert, whose write could block. Frames make truncation detectable.
func (c *tlsConn) Close() error { return c.socket.Close() }
