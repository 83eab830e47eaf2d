package presence

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/transport/http2frame"
)

const (
	// maxPingTime limits the wait for a PING that is queued behind the data of other streams. It is below the 30 s
	// for which nodes keep their pairs for a write without content.
	maxPingTime           = 25 * time.Second
	progressCheckInterval = 250 * time.Millisecond
)

// HTTP2Conn is a server's HTTP/2 connection. It inserts PING frames between the server's frames, which net/http gives a
// handler no way to do. Their payload is a sequence number. net/http ignores the acknowledgements.
type HTTP2Conn struct {
	net.Conn
	getUnacknowledgedSize func() int
	transferredSize       atomic.Int64
	input                 http2frame.Scanner

	// writeMutex guards output, and is acquired before mutex.
	writeMutex sync.Mutex
	output     http2frame.Scanner

	mutex                              sync.Mutex // guards the fields below
	isPingRequested                    bool
	sentSequence, acknowledgedSequence uint64
	acknowledged                       chan struct{} // closed and replaced when acknowledgedSequence increases
}

// NewHTTP2Conn wraps stream, on which no byte of HTTP/2 has been transferred. getUnacknowledgedSize returns the size of
// its socket's send queue.
func NewHTTP2Conn(stream net.Conn, getUnacknowledgedSize func() int) *HTTP2Conn {
	return &HTTP2Conn{
		Conn: stream, getUnacknowledgedSize: getUnacknowledgedSize,
		input: http2frame.NewClientScanner(), acknowledged: make(chan struct{}),
	}
}

// NetConn returns the wrapped connection.
func (c *HTTP2Conn) NetConn() net.Conn { return c.Conn }

func (c *HTTP2Conn) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	c.transferredSize.Add(int64(count))
	for offset := 0; offset < count; {
		offset += c.input.ScanFrame(data[offset:count])
		if sequence, isAcknowledgement := c.input.GetPingAcknowledgement(); isAcknowledgement {
			c.recordAcknowledgement(sequence)
		}
	}
	return count, err
}

func (c *HTTP2Conn) recordAcknowledgement(sequence uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.acknowledgedSequence < sequence && sequence <= c.sentSequence {
		close(c.acknowledged)
		c.acknowledgedSequence, c.acknowledged = sequence, make(chan struct{})
	}
}

// Write sends a requested PING at the last frame boundary in data that allows one.
func (c *HTTP2Conn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	defer c.transferredSize.Add(int64(len(data)))
	boundary := 0
	for offset := 0; offset < len(data); {
		if offset += c.output.ScanFrame(data[offset:]); c.output.AllowsInsertion() {
			boundary = offset
		}
	}
	if boundary > 0 {
		if ping := c.takeRequestedPing(); ping != nil {
			if _, err := c.Conn.Write(slices.Concat(data[:boundary], ping, data[boundary:])); err != nil {
				return 0, err
			}
			return len(data), nil
		}
	}
	return c.Conn.Write(data)
}

// takeRequestedPing returns the frame that the caller must send, or nil.
func (c *HTTP2Conn) takeRequestedPing() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isPingRequested {
		return nil
	}
	c.isPingRequested = false
	c.sentSequence++
	return http2frame.EncodePing(c.sentSequence)
}

// sendRequestedPing leaves the PING to Write if a frame or a header block is incomplete.
func (c *HTTP2Conn) sendRequestedPing() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if !c.output.AllowsInsertion() {
		return
	}
	if ping := c.takeRequestedPing(); ping != nil {
		_ = c.SetWriteDeadline(time.Now().Add(maxPingTime)) // An error recurs in Write.
		if _, err := c.Conn.Write(ping); err != nil {
			c.Close()
		}
	}
}

// ConfirmPeer returns nil only if the client has acknowledged a PING that was sent during the call, and otherwise
// ErrUnconfirmed. net/http reads a frame only after it has processed the previous one. So the context of a request that
// the client had reset by then is canceled, which the caller must check.
func (c *HTTP2Conn) ConfirmPeer(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, maxPingTime)
	defer cancel()
	sequence := c.requestPing()
	deliveredSize, progressTime := c.getDeliveredSize(), time.Now()
	for {
		c.mutex.Lock()
		isAcknowledged, acknowledged := c.acknowledgedSequence >= sequence, c.acknowledged
		c.mutex.Unlock()
		if isAcknowledged {
			return nil
		}
		if size := c.getDeliveredSize(); size != deliveredSize {
			deliveredSize, progressTime = size, time.Now()
		} else if time.Since(progressTime) >= acknowledgementTimeout {
			return fmt.Errorf("%w: a PING is unacknowledged, and the connection was idle for %v", ErrUnconfirmed, acknowledgementTimeout)
		}
		select {
		case <-acknowledged:
		case <-time.After(progressCheckInterval):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrUnconfirmed, ctx.Err())
		}
	}
}

// requestPing returns the sequence number of the next PING. Concurrent requests share one.
func (c *HTTP2Conn) requestPing() (sequence uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isPingRequested {
		c.isPingRequested = true
		go c.sendRequestedPing()
	}
	return c.sentSequence + 1
}

// getDeliveredSize returns a value that changes while bytes arrive at either end.
func (c *HTTP2Conn) getDeliveredSize() int64 {
	return c.transferredSize.Load() - int64(c.getUnacknowledgedSize())
}
