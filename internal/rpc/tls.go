package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"github.com/vanterra/gimbal/internal/identity"
)

// readAheadSize is the most that one read system call returns.
const readAheadSize = 128 << 10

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
	conn, err := newTLSConn(tcp, tls.Client, tuneTLSConfig(n.identity.GetClientTLSConfig(expected)))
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
	return &tlsListener{listener, tuneTLSConfig(n.identity.GetServerTLSConfig())}, nil
}

func tuneTLSConfig(config *tls.Config) *tls.Config {
	// Small first records only help a reader that can use part of a message.
	config.DynamicRecordSizingDisabled = true
	config.SessionTicketsDisabled = true
	return config
}

type tlsListener struct {
	net.Listener
	config *tls.Config
}

func (l *tlsListener) Accept() (Conn, error) {
	tcp, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newTLSConn(tcp, tls.Server, l.config)
}

type tlsConn struct {
	*tls.Conn
	socket *socket
}

func newTLSConn(tcp net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (Conn, error) {
	raw, err := tcp.(*net.TCPConn).SyscallConn()
	if err != nil {
		tcp.Close()
		return nil, err
	}
	s := &socket{Conn: tcp, raw: raw}
	s.readAhead = s.fillInput
	return &tlsConn{wrap(s, config), s}, nil
}

func (c *tlsConn) Authenticate(ctx context.Context) (identity.Peer, error) {
	if err := c.HandshakeContext(ctx); err != nil {
		return identity.Peer{}, err
	}
	return identity.GetPeer(c.ConnectionState())
}

// Write sends all the records of data in one system call; crypto/tls makes one per 16 KiB.
func (c *tlsConn) Write(data []byte) (int, error) {
	if len(data) <= 16<<10 {
		return c.Conn.Write(data)
	}
	s, output := c.socket, getBuffer(len(data)+len(data)/256)
	defer putBuffer(output)
	s.writeMutex.Lock()
	s.output = (*output)[:0]
	s.writeMutex.Unlock()

	count, err := c.Conn.Write(data)

	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err == nil {
		_, err = s.Conn.Write(s.output)
	}
	s.output = nil
	return count, err
}

// Close skips the TLS close alert, whose write could block. Frames make truncation detectable.
func (c *tlsConn) Close() error { return c.socket.Close() }

// socket batches the system calls below crypto/tls. It holds no buffer while it is idle.
type socket struct {
	net.Conn
	raw       syscall.RawConn
	readAhead func(descriptor uintptr) bool // fillInput, bound once to save an allocation per read
	input     *[]byte
	unread    []byte // the unconsumed end of input
	readErr   error

	writeMutex sync.Mutex // the reader also writes: alerts and key updates
	output     []byte     // if not nil, collects writes
}

func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.output == nil {
		return s.Conn.Write(data)
	}
	s.output = append(s.output, data...)
	return len(data), nil
}

func (s *socket) Read(data []byte) (int, error) {
	if s.input == nil {
		if err := s.raw.Read(s.readAhead); err != nil {
			return 0, err
		}
		if s.readErr != nil {
			return 0, s.readErr
		}
	}
	count := copy(data, s.unread)
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		putBuffer(s.input)
		s.input, s.unread = nil, nil
	}
	return count, nil
}

// fillInput returns false if the socket has no data yet.
func (s *socket) fillInput(descriptor uintptr) bool {
	input := getBuffer(readAheadSize)
	count, err := syscall.Read(int(descriptor), *input)
	for errors.Is(err, syscall.EINTR) {
		count, err = syscall.Read(int(descriptor), *input)
	}
	if count > 0 {
		s.input, s.unread = input, (*input)[:count]
		return true
	}
	putBuffer(input)
	if errors.Is(err, syscall.EAGAIN) {
		return false
	}
	if s.readErr = err; err == nil {
		s.readErr = io.EOF
	}
	return true
}
