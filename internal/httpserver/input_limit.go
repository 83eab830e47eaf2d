package httpserver

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/http2frame"
)

const (
	// maxBufferedBodySize is the receive window of an HTTP/2 connection without a grant from the windowBudget.
	maxBufferedBodySize = 192 << 10
	windowBudgetSize    = 32 << 20
	// grantInterval is the consumed body bytes after which a connection asks for a larger window.
	grantInterval = 1 << 20
	// These are fixed by RFC 9113.
	initialWindowSize, incrementSize = 1<<16 - 1, 4
)

// windowBudget limits the sum of the grants of open connections to windowBudgetSize.
type windowBudget struct {
	mutex       sync.Mutex
	grantedSize int
}

// inputLimitedConn is an HTTP/2 connection that advertises less than net/http's window of uploadWindowSize, all of which
// net/http would buffer on the heap. It rewrites the increments of the connection's WINDOW_UPDATE frames.
type inputLimitedConn struct {
	net.Conn
	budget        *windowBudget
	input, output http2frame.Scanner
	// unreturnedSize is the received DATA bytes that no increment has returned yet.
	unreturnedSize atomic.Int64
	// hasSentWindow follows the first WINDOW_UPDATE, which opens the window. Each later one returns consumed bytes.
	hasSentWindow bool
	consumedSize  atomic.Int64 // by handlers, since the last call of growWindow

	// budget.mutex guards these fields.
	grantedSize int
	isClosed    bool
}

func (c *inputLimitedConn) NetConn() net.Conn { return c.Conn }

// growWindow raises the grant to half of what other connections leave, and returns the increase.
func (c *inputLimitedConn) growWindow() int {
	c.budget.mutex.Lock()
	defer c.budget.mutex.Unlock()
	limit := min((windowBudgetSize-c.budget.grantedSize+c.grantedSize)/2, uploadWindowSize-maxBufferedBodySize)
	if c.isClosed || limit <= c.grantedSize {
		return 0
	}
	increase := limit - c.grantedSize
	c.grantedSize, c.budget.grantedSize = limit, c.budget.grantedSize+increase
	return increase
}

func (c *inputLimitedConn) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	for offset := 0; offset < count; {
		offset += c.input.ScanFrame(data[offset:count])
		c.unreturnedSize.Add(int64(c.input.GetDataSize()))
	}
	return count, err
}

func (c *inputLimitedConn) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); {
		offset += c.output.ScanFrame(data[offset:])
		increment := int(c.output.GetConnectionWindowIncrement())
		if increment == 0 || offset < incrementSize { // The first one is within the first write, so it is never split.
			c.unreturnedSize.Add(-int64(increment))
		} else if adjusted := c.adjustIncrement(increment); adjusted != increment {
			data = slices.Clone(data)
			binary.BigEndian.PutUint32(data[offset-incrementSize:], uint32(adjusted))
		}
	}
	return c.Conn.Write(data)
}

// adjustIncrement returns the increment to send instead of net/http's.
func (c *inputLimitedConn) adjustIncrement(increment int) int {
	if !c.hasSentWindow {
		c.hasSentWindow = true
		return maxBufferedBodySize - initialWindowSize
	}
	// net/http returns bytes twice if a handler reads them while their stream is reset. An increment of 0 is invalid.
	increment = max(min(increment, int(c.unreturnedSize.Load())), 1)
	c.unreturnedSize.Add(-int64(increment))
	if c.consumedSize.Load() >= grantInterval {
		c.consumedSize.Store(0)
		increment += c.growWindow()
	}
	return increment
}

func (c *inputLimitedConn) Close() error {
	c.budget.mutex.Lock()
	c.budget.grantedSize -= c.grantedSize
	c.grantedSize, c.isClosed = 0, true
	c.budget.mutex.Unlock()
	return c.Conn.Close()
}

// countedBody adds what a handler reads to conn.consumedSize. A discarded body thus obtains no grant.
type countedBody struct {
	io.ReadCloser
	conn          *inputLimitedConn
	streamContext context.Context
}

func (b countedBody) Read(data []byte) (int, error) {
	if err := b.streamContext.Err(); err != nil { // net/http has already returned the buffered bytes to the window.
		return 0, err
	}
	count, err := b.ReadCloser.Read(data)
	b.conn.consumedSize.Add(int64(count))
	return count, err
}
