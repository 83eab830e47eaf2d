package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/tcp"
)

// protocolFormats holds the ALPN names by which a program states the formats that it supports. A connection has the
// highest one of both ends.
var protocolFormats = map[string]int{"gimbal/3": 3, "gimbal/2": 2}

type tlsNetwork struct{ identity *identity.Identity }

// NewTLSNetwork returns the production Network: TCP with mutual TLS 1.3.
func NewTLSNetwork(self *identity.Identity) Network { return tlsNetwork{self} }

func (n tlsNetwork) Dial(ctx context.Context, address string, expected identity.Peer) (Conn, error) {
	connection, err := tcp.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := newTLSConn(n.identity, connection, tls.Client, tuneTLSConfig(n.identity.GetClientTLSConfig(expected)))
	if _, err := conn.Authenticate(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (n tlsNetwork) Listen(address string) (Listener, error) {
	listener, err := tcp.Listen(address)
	if err != nil {
		return nil, err
	}
	return &tlsListener{listener, n.identity, tuneTLSConfig(n.identity.GetServerTLSConfig())}, nil
}

func tuneTLSConfig(config *tls.Config) *tls.Config {
	// Small first records only help a reader that can use part of a message.
	config.DynamicRecordSizingDisabled = true
	config.SessionTicketsDisabled = true
	config.NextProtos = slices.SortedFunc(maps.Keys(protocolFormats), func(a, b string) int {
		return protocolFormats[b] - protocolFormats[a]
	})
	return config
}

type tlsListener struct {
	*tcp.Listener
	self   *identity.Identity
	config *tls.Config
}

func (l *tlsListener) Accept() (Conn, error) {
	connection, err := l.AcceptConn()
	if err != nil {
		return nil, err
	}
	return newTLSConn(l.self, connection, tls.Server, l.config), nil
}

type tlsConn struct {
	conn   *tls.Conn
	socket *socket
	self   *identity.Identity
	// Authenticate sets these fields.
	peer            identity.Credential
	peerFormat      int
	isAuthenticated bool
}

func newTLSConn(
	self *identity.Identity, connection *tcp.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config,
) Conn {
	s := newSocket(connection)
	return &tlsConn{conn: wrap(s, config), socket: s, self: self}
}

func (c *tlsConn) Authenticate(ctx context.Context) (_ identity.Peer, err error) {
	if !c.isAuthenticated {
		if err := c.conn.HandshakeContext(ctx); err != nil {
			return identity.Peer{}, err
		}
		if c.peer, err = identity.GetCredential(c.conn.ConnectionState()); err != nil {
			return identity.Peer{}, err
		}
		c.peerFormat, c.isAuthenticated = max(protocolFormats[c.conn.ConnectionState().NegotiatedProtocol], 1), true
	}
	return c.peer.Peer, c.checkPeer()
}

// checkPeer fails once the peer is revoked or its format is outdated. Read and Write call it too, which
// ends a connection that was open at that time.
func (c *tlsConn) checkPeer() error {
	if err := c.self.CheckPeer(c.peer); err != nil {
		return err
	}
	return c.self.CheckPeerFormat(c.peerFormat)
}

func (c *tlsConn) Read(data []byte) (int, error) {
	count, err := c.conn.Read(data)
	if refusal := c.checkPeer(); refusal != nil {
		return 0, refusal
	}
	return count, err
}

// Write sends all the records of data in one system call; crypto/tls makes one per record.
func (c *tlsConn) Write(data []byte) (count int, err error) {
	if err := c.checkPeer(); err != nil {
		return 0, err
	}
	if c.socket.isPolled {
		count, err = c.conn.Write(data)
		return count, errors.Join(err, c.socket.sendKeptOutput())
	}
	if len(data) <= maxRecordContentSize {
		return c.conn.Write(data)
	}
	c.socket.BeginBatch(len(data) + len(data)/256)
	count, err = c.conn.Write(data)
	return count, errors.Join(err, c.socket.Flush())
}

// tryWrite is Write without blocking. Unless isComplete, the next Write sends the rest first.
func (c *tlsConn) tryWrite(data []byte) (isComplete bool, err error) {
	if err := c.checkPeer(); err != nil {
		return false, err
	}
	c.socket.BeginBatch(len(data))
	if _, err = c.conn.Write(data); c.socket.isPolled {
		err = errors.Join(err, c.socket.sendKeptOutput())
	}
	isComplete, flushErr := c.socket.TryFlush()
	return isComplete, errors.Join(err, flushErr)
}

// enablePolling returns tcp.Conn.RunPolledReader. It follows the handshake, and precedes any Read or Write.
func (c *tlsConn) enablePolling() (runReader func(read func())) {
	c.socket.isPolled = true
	return c.socket.RunPolledReader
}

func (c *tlsConn) GetBacklog() int { return c.socket.GetBacklog() }

func (c *tlsConn) GetRoundTrip() time.Duration { return c.socket.GetRoundTrip() }

func (c *tlsConn) GetReadDelay() time.Duration { return c.socket.GetReadDelay() }

// Close skips the TLS close alert, whose write could block. Frames make truncation detectable.
func (c *tlsConn) Close() error { return c.socket.Close() }
