// Package presence proves that a client is still waiting for its response. HTTP/2 has PING frames for that.
//
// In HTTP/1, the end of the input does not show that: a client may close only its sending side, and its close may be lost. So the
// server sends the first bytes of the status line early. The client's host acknowledges them if the socket is open, and
// resets the connection if it is closed. An interim response would do the same, but nginx takes it for the final one.
package presence

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	// statusLinePrefix starts every HTTP/1 response. Its length limits the confirmations of one request.
	statusLinePrefix       = "HTTP/1."
	acknowledgementTimeout = 5 * time.Second
)

// MaxConfirmationCount is how often a handler may call ConfirmPeer for one request.
const MaxConfirmationCount = len(statusLinePrefix) - 1

var pollBackoff = wait.Backoff{MinDelay: 50 * time.Microsecond, MaxDelay: 4 * time.Millisecond}

// ErrUnconfirmed means that the client may have abandoned its request.
var ErrUnconfirmed = errors.New("the client's presence is unconfirmed")

// IsPeerClosed reports whether err is an ErrUnconfirmed for a client that has closed its socket.
func IsPeerClosed(err error) bool {
	return errors.Is(err, ErrUnconfirmed) &&
		(errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.ENOTCONN))
}

// Conn is a server's HTTP/1 connection. Its Write omits the bytes of a response that ConfirmPeer has sent.
type Conn struct {
	net.Conn
	sentPrefixSize int
}

// NewConn wraps a plain or TLS connection. stream must implement syscall.Conn, or lead to a connection that does
// through methods NetConn() net.Conn.
func NewConn(stream net.Conn) *Conn { return &Conn{Conn: stream} }

// NetConn returns the wrapped connection.
func (c *Conn) NetConn() net.Conn { return c.Conn }

func (c *Conn) Write(data []byte) (int, error) {
	skippedSize := c.sentPrefixSize
	if !bytes.HasPrefix(data, []byte(statusLinePrefix[:skippedSize])) {
		return 0, fmt.Errorf("data does not start with the %d bytes of the status line that have been sent", skippedSize)
	}
	c.sentPrefixSize = 0
	count, err := c.Conn.Write(data[skippedSize:])
	return skippedSize + count, err
}

// ConfirmPeer returns nil only if the client's socket was open at some time during the call, and otherwise
// ErrUnconfirmed. A handler may call it six times per request, after the request body and before its response. The
// server must have flushed all earlier responses. It clears the write deadline.
func (c *Conn) ConfirmPeer(ctx context.Context) error {
	deadline := time.Now().Add(acknowledgementTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := errors.Join(c.SetWriteDeadline(deadline), c.sendProbe(), c.SetWriteDeadline(time.Time{}))
	if err == nil {
		err = waitForAcknowledgement(ctx, c.Conn)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	}
	return nil
}

// WaitForAcknowledgement replaces ConfirmPeer once the response has begun. It returns nil only if the client's socket
// was open at some time after the start of the last Write.
func (c *Conn) WaitForAcknowledgement(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, acknowledgementTimeout)
	defer cancel()
	return waitForAcknowledgement(ctx, c.Conn)
}

// sendProbe sends the next byte of statusLinePrefix. The first probe has two segments, since Linux would delay the
// acknowledgement of a single one by 40 ms.
func (c *Conn) sendProbe() error {
	if c.sentPrefixSize == len(statusLinePrefix) {
		return fmt.Errorf("all %d bytes of the status line's prefix have been sent", len(statusLinePrefix))
	}
	for end := max(c.sentPrefixSize+1, 2); c.sentPrefixSize < end; c.sentPrefixSize++ {
		if _, err := c.Conn.Write([]byte{statusLinePrefix[c.sentPrefixSize]}); err != nil {
			return err
		}
	}
	return nil
}

func waitForAcknowledgement(ctx context.Context, stream net.Conn) error {
	socket, err := findSocket(stream)
	if err != nil {
		return err
	}
	for delay := pollBackoff.MinDelay; ; delay = pollBackoff.GetNextDelay(delay) {
		var size int
		var sizeError, peerError error
		controlError := socket.Control(func(descriptor uintptr) {
			size, sizeError = getUnacknowledgedSize(int(descriptor))
			// A reset can empty the send queue, so it is checked second. It makes getpeername fail.
			_, peerError = syscall.Getpeername(int(descriptor))
		})
		if err := errors.Join(controlError, sizeError, peerError); err != nil || size == 0 {
			return err
		}
		if !wait.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
}

func findSocket(stream net.Conn) (syscall.RawConn, error) {
	switch stream := stream.(type) {
	case syscall.Conn:
		return stream.SyscallConn()
	case interface{ NetConn() net.Conn }:
		return findSocket(stream.NetConn())
	}
	return nil, fmt.Errorf("a connection of type %T has no socket", stream)
}
