package httpserver

import (
	"net"
	"sync"

	"github.com/vanterra/gimbal/internal/transport/tcp"
)

// ConnectionLimit bounds the connections of another HTTP/1 server by the rules of a Server.
type ConnectionLimit struct {
	set *connectionSet
	// acceptMutex allows several listeners.
	acceptMutex sync.Mutex
}

// NewConnectionLimit returns a limit of maxCount connections.
func NewConnectionLimit(maxCount int) *ConnectionLimit {
	return &ConnectionLimit{set: newConnectionSet(func() int { return maxCount }, nil)}
}

// AddConnection may evict idle connections. It closes socket and returns nil if there is no room even for a refusal.
func (l *ConnectionLimit) AddConnection(socket *net.TCPConn) *LimitedConn {
	wrapped, err := tcp.WrapConn(socket)
	if err != nil {
		return nil
	}
	l.acceptMutex.Lock()
	defer l.acceptMutex.Unlock()
	if c := l.set.addConnection(wrapped); c != nil {
		return &LimitedConn{socket, c}
	}
	return nil
}

// LimitedConn is a connection that counts against a ConnectionLimit until Close.
type LimitedConn struct {
	net.Conn
	state *Conn
}

// NetConn returns the socket.
func (c *LimitedConn) NetConn() net.Conn { return c.Conn }

// Close is idempotent.
func (c *LimitedConn) Close() error { return c.state.Close() }

// IsRefused reports whether the server must answer the first request with a refusal, and then close the connection.
func (c *LimitedConn) IsRefused() bool { return c.state.isRefused }

// MarkBusy protects the connection from eviction. It returns false if that has already happened.
func (c *LimitedConn) MarkBusy() bool { return c.state.beginRequest() }

// MarkIdle allows the eviction of the connection.
func (c *LimitedConn) MarkIdle() { c.state.endRequest() }

// HasReceivedClose is that of tcp.Conn.
func (c *LimitedConn) HasReceivedClose() bool { return c.state.HasReceivedClose() }
