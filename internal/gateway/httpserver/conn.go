package httpserver

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/transport/tcp"
)

const (
	// maxUnsentSize bounds what the kernel holds for a slow client. It has room for drainedSize and a stripe.
	maxUnsentSize = 384 << 10
	// drainedSize, with its own receive buffer, is what a client takes while its next stripe is fetched.
	drainedSize = 64 << 10
	// discardInput ends after discardIdleTimeout without input, and after discardTimeout in any case.
	discardIdleTimeout, discardTimeout = 2 * time.Second, 30 * time.Second
	discardBufferSize                  = 16 << 10
	// The values of Conn.idleTime that are no time.
	stateBusy, stateEvicted = -1, -2
)

// Conn is the socket of one client.
type Conn struct {
	*tcp.Conn
	set       *connectionSet
	isRefused bool
	// clientAddress is from a PROXY header, or nil. unread is the input that was read together with that.
	clientAddress *net.TCPAddr
	unread        []byte
	// confirmPeer is set once net/http serves the connection.
	confirmPeer  func(context.Context) error
	limitedInput *inputLimitedConn // nil without HTTP/2
	// idleTime is when the last request ended or else the connection began, as a time of set.
	idleTime  atomic.Int64
	hasServed atomic.Bool
	// mayHaveUnreadBody holds during an HTTP/1 request with a body, and after it unless the connection is reused.
	mayHaveUnreadBody atomic.Bool
	// requestAge is that of the request that serveReads is answering.
	requestAge time.Duration
	// endComputing, unless nil, returns the handshake's slot. It is called before the handshake waits for the network.
	endComputing func()
	http2        atomic.Pointer[http2State] // nil for HTTP/1
}

type connKey struct{}

// GetConn returns the connection of a request's context, or nil if the request did not come through a Server.
func GetConn(ctx context.Context) *Conn {
	c, _ := ctx.Value(connKey{}).(*Conn)
	return c
}

func findConn(stream net.Conn) *Conn {
	for {
		if c, isFound := stream.(*Conn); isFound {
			return c
		}
		stream = stream.(interface{ NetConn() net.Conn }).NetConn()
	}
}

// beginRequest returns false if the connection has been evicted.
func (c *Conn) beginRequest() bool {
	c.hasServed.Store(true)
	return c.idleTime.Swap(stateBusy) != stateEvicted
}

func (c *Conn) endRequest() { c.idleTime.Store(int64(c.set.getTime())) }

func (c *Conn) Read(data []byte) (int, error) {
	c.releaseHandshakeSlot()
	if state := c.http2.Load(); state != nil && state.isLingering.Load() {
		return 0, net.ErrClosed
	}
	if len(c.unread) > 0 {
		count := copy(data, c.unread)
		if c.unread = c.unread[count:]; len(c.unread) == 0 {
			c.unread = nil
		}
		return count, nil
	}
	return c.Conn.Read(data)
}

func (c *Conn) Write(data []byte) (int, error) {
	c.releaseHandshakeSlot()
	if state := c.http2.Load(); state != nil && state.writeCount.Load() > 0 {
		return c.coalesceWrite(data)
	}
	return c.Conn.Write(data)
}

// WaitUntilDrained blocks while the client has much left to accept, at most until the write deadline.
func (c *Conn) WaitUntilDrained() error { return c.WaitUntilSent(drainedSize) }

// ConfirmRequest returns nil only if the client of r, which is neither GET nor HEAD, was waiting for the response at some
// time during the call; see package presence. If r did not come through a Server, it only checks r's context.
func ConfirmRequest(ctx context.Context, r *http.Request) error {
	if c := GetConn(r.Context()); c != nil {
		// In HTTP/1, a client that closes only its sending side cancels r's context too.
		if err := c.confirmPeer(ctx); err != nil || r.ProtoMajor == 1 {
			return err
		}
	}
	return r.Context().Err()
}

// Close is idempotent. The socket of HTTP/2 stays open in the background until its responses are delivered.
func (c *Conn) Close() error {
	if state := c.http2.Load(); state == nil {
		c.closeSocket()
	} else if !state.isLingering.Swap(true) {
		go c.closeAfterDelivery(state.getDeadline())
	}
	return nil
}

// discardInput reads the socket until its input ends or times out.
func (c *Conn) discardInput() {
	socket, buffer := c.NetConn(), make([]byte, discardBufferSize)
	for endTime := time.Now().Add(discardTimeout); time.Now().Before(endTime); {
		_ = socket.SetReadDeadline(time.Now().Add(discardIdleTimeout)) // An error recurs in Read.
		if _, err := socket.Read(buffer); err != nil {
			return
		}
	}
}

func (c *Conn) closeSocket() {
	c.set.removeConnection(c)
	_ = c.Conn.Close() // It fails only if it is repeated.
}

// Reset closes the connection so that the client sees an error, and discards the data that it has not sent.
func (c *Conn) Reset() {
	_ = c.NetConn().(*net.TCPConn).SetLinger(0) // After an error, the short body still shows the failure.
	c.closeSocket()
}
