package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/vanterra/gimbal/internal/bufferpool"
	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/tlsrecord"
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
	conn, err := newTLSConn(n.identity, tcp, true, tuneTLSConfig(n.identity.GetClientTLSConfig(expected)))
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
	// tlsrecord requires that crypto/tls sends nothing after the handshake.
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
	return newTLSConn(l.self, tcp, false, l.config)
}

// tlsConn uses crypto/tls for the handshake, and tlsrecord for everything after it.
type tlsConn struct {
	socket   *socket
	self     *identity.Identity
	isClient bool
	config   *tls.Config

	// Authenticate sets these fields.
	peer                    identity.Credential
	readCipher, writeCipher *tlsrecord.Cipher

	plaintext []byte // what Read has not returned of the last record
}

func newTLSConn(self *identity.Identity, tcp net.Conn, isClient bool, config *tls.Config) (Conn, error) {
	s, err := newSocket(tcp)
	if err != nil {
		return nil, err
	}
	return &tlsConn{socket: s, self: self, isClient: isClient, config: config}, nil
}

func (c *tlsConn) Authenticate(ctx context.Context) (identity.Peer, error) {
	if c.readCipher == nil {
		if err := c.performHandshake(ctx); err != nil {
			return identity.Peer{}, err
		}
	}
	return c.peer.Peer, c.self.CheckPeer(c.peer)
}

func (c *tlsConn) performHandshake(ctx context.Context) (err error) {
	secrets, config, newConn := new(tlsrecord.Secrets), c.config.Clone(), tls.Server
	if config.KeyLogWriter = secrets; c.isClient {
		newConn = tls.Client
	}
	conn := newConn(c.socket, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
	}
	state := conn.ConnectionState()
	if c.peer, err = identity.GetCredential(state); err != nil {
		return err
	}
	client, server, err := secrets.TakeCiphers(state.CipherSuite)
	if err != nil {
		return err
	}
	if c.readCipher, c.writeCipher = client, server; c.isClient {
		c.readCipher, c.writeCipher = server, client
	}
	return nil
}

// Read fails once the peer is revoked, which ends a connection that was open at the revocation.
func (c *tlsConn) Read(data []byte) (int, error) {
	for len(c.plaintext) == 0 {
		c.plaintext = nil // It would keep the socket's buffer alive while the connection is idle.
		record, err := c.socket.readRecord()
		if err == nil {
			err = c.self.CheckPeer(c.peer)
		}
		if err == nil {
			c.plaintext, err = c.readCipher.Open(record)
		}
		if err != nil {
			return 0, err
		}
	}
	count := copy(data, c.plaintext)
	c.plaintext = c.plaintext[count:]
	return count, nil
}

// Write sends all the records of data in one system call.
func (c *tlsConn) Write(data []byte) (int, error) {
	records, err := c.writeCipher.Seal(bufferpool.Get(tlsrecord.GetMaxSealedSize(len(data)))[:0], data)
	if err == nil {
		_, err = c.socket.Write(records)
	}
	bufferpool.Put(records)
	if err != nil {
		return 0, err
	}
	return len(data), nil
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
