package httpserver

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/transport/http2frame"
)

const (
	// maxOpenBodyCount exceeds the streams that a client opens before it knows net/http's limit. After a GOAWAY, net/http
	// ignores new streams instead of resetting them.
	maxOpenBodyCount = 1024
	// These are fixed by RFC 9113.
	initialWindowSize, incrementSize = 1<<16 - 1, 4
)

var errInputLimit = errors.New("the HTTP/2 client has exceeded a flow-control window or the stream limit")

// inputLimitedConn is an HTTP/2 connection that advertises and enforces less than net/http's windows of uploadWindowSize,
// all of which net/http would buffer on the heap. It rewrites the initial window size and the WINDOW_UPDATE frames.
//
// The connection's window is maxBufferedBodySize until a handler reads a body. It cannot be withdrawn, so from then on
// the streams' windows bound the memory.
type inputLimitedConn struct {
	net.Conn
	budget            *windowBudget
	input, output     http2frame.Scanner
	hasAcceptedUpload atomic.Bool
	// continuation is inserted after the current input frame. unread precedes the next bytes of Conn.
	continuation, unread []byte

	// writeMutex guards output and dueResets, and is acquired before mutex.
	writeMutex sync.Mutex
	dueResets  []byte

	mutex sync.Mutex // guards the fields below
	// windowSize is 0 before the first WINDOW_UPDATE, which opens the window. Each later one returns consumed bytes.
	windowSize int
	// unreturnedSize is the received DATA bytes that no increment has returned yet.
	unreturnedSize int
	// streams has those on which the client may send DATA.
	streams      map[uint32]*streamWindow
	lastStreamID uint32
	// delayedResets has the streams whose reset is withheld. The value is false once the client has ended the stream.
	delayedResets map[uint32]bool
	// retainedGrantSize is the part of the ended streams' grants that may still be buffered.
	retainedGrantSize int
	hasSentSettings   bool
	isClosed          bool
}

func newInputLimitedConn(stream net.Conn, budget *windowBudget) *inputLimitedConn {
	return &inputLimitedConn{
		Conn: stream, budget: budget, input: http2frame.NewClientScanner(),
		streams: map[uint32]*streamWindow{}, delayedResets: map[uint32]bool{},
	}
}

func (c *inputLimitedConn) NetConn() net.Conn { return c.Conn }

func (c *inputLimitedConn) Read(data []byte) (count int, err error) {
	if len(c.unread) > 0 {
		count = copy(data, c.unread)
		c.unread = c.unread[count:]
	} else {
		count, err = c.Conn.Read(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for offset := 0; offset < count && !c.isClosed; {
		offset += c.input.ScanFrame(data[offset:count])
		// net/http would close the connection for the trailer of a stream that it has reset.
		if streamID := c.input.GetStreamID(); c.continuation == nil && streamID <= c.lastStreamID && c.streams[streamID] == nil {
			c.continuation = c.input.InvalidateHeaders(data[:offset])
		}
		if err := c.countInputFrame(); err != nil {
			return 0, err
		}
		if c.continuation != nil && c.input.IsFrameComplete() {
			c.continuation, c.unread = nil, slices.Concat(c.continuation, data[offset:count], c.unread)
			return offset, nil // An error recurs in the next read of Conn.
		}
	}
	return count, err
}

func (c *inputLimitedConn) countInputFrame() error {
	streamID, size := c.input.GetStreamID(), c.input.GetDataSize()
	if c.input.IsHeaders() && streamID > c.lastStreamID {
		c.streams[streamID], c.lastStreamID = &streamWindow{}, streamID
	}
	if c.unreturnedSize += size; c.unreturnedSize > max(c.windowSize, maxBufferedBodySize) || len(c.streams) > maxOpenBodyCount {
		return errInputLimit
	}
	if stream := c.streams[streamID]; stream != nil && !stream.admitData(size) {
		return errInputLimit
	}
	if c.input.IsEndOfStream() || c.input.IsReset() {
		if c.delayedResets[streamID] {
			c.delayedResets[streamID] = false
		}
		c.endStream(streamID)
	}
	return nil
}

func (c *inputLimitedConn) endStream(streamID uint32) {
	if stream := c.streams[streamID]; stream != nil {
		delete(c.streams, streamID)
		c.retainedGrantSize += stream.grantedSize
		c.releaseUnusedGrants()
	}
}

func (c *inputLimitedConn) releaseUnusedGrants() {
	if unusedSize := c.retainedGrantSize - max(c.unreturnedSize-maxBufferedBodySize, 0); unusedSize > 0 {
		c.retainedGrantSize -= unusedSize
		c.budget.releaseGrant(unusedSize)
	}
}

func (c *inputLimitedConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	defer c.flushDueResets()
	return c.Conn.Write(c.rewriteOutput(data))
}

// rewriteOutput returns the bytes to send instead of data, which it does not modify.
func (c *inputLimitedConn) rewriteOutput(data []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasSentSettings {
		c.hasSentSettings, data = true, http2frame.ReplaceInitialWindowSize(data, maxBufferedBodySize)
	}
	for offset := 0; offset < len(data); {
		offset += c.output.ScanFrame(data[offset:])
		streamID, increment := c.output.GetStreamID(), c.output.GetWindowIncrement()
		if c.output.IsReset() {
			frameOffset := offset - http2frame.ResetFrameSize
			if replacement := c.delayReset(streamID, frameOffset < 0); replacement > 0 {
				data = slices.Concat(data[:frameOffset], http2frame.EncodeWindowUpdate(streamID, replacement), data[offset:])
			}
			c.endStream(streamID)
		}
		if increment == 0 {
			continue
		}
		// The first increment is within the first write, so it is never split.
		adjusted, isSplit := increment, offset < incrementSize
		switch stream := c.streams[streamID]; {
		case streamID == 0 && isSplit:
			c.unreturnedSize -= increment
		case streamID == 0:
			adjusted = c.adjustIncrement(increment)
		case stream == nil:
		case isSplit || !c.hasAcceptedUpload.Load(): // net/http also returns padding, which no handler has read.
			stream.unreturnedSize -= increment
		default:
			adjusted = stream.adjustIncrement(increment, c.budget)
		}
		if c.releaseUnusedGrants(); adjusted != increment {
			data = slices.Clone(data)
			binary.BigEndian.PutUint32(data[offset-incrementSize:], uint32(adjusted))
		}
	}
	return data
}

// adjustIncrement returns the increment of the connection's window to send instead of net/http's.
func (c *inputLimitedConn) adjustIncrement(increment int) int {
	if c.windowSize == 0 {
		c.windowSize = maxBufferedBodySize
		return maxBufferedBodySize - initialWindowSize
	}
	// net/http returns bytes twice if a handler reads them while their stream is reset. An increment of 0 is invalid.
	increment = max(min(increment, c.unreturnedSize), 1)
	c.unreturnedSize -= increment
	if c.hasAcceptedUpload.Load() {
		increment, c.windowSize = increment+uploadWindowSize-c.windowSize, uploadWindowSize
	}
	return increment
}

func (c *inputLimitedConn) Close() error {
	c.mutex.Lock()
	c.isClosed, c.unreturnedSize = true, 0
	for streamID := range c.streams {
		c.endStream(streamID)
	}
	c.releaseUnusedGrants()
	c.mutex.Unlock()
	return c.Conn.Close()
}

// countedBody sets conn.hasAcceptedUpload when a handler reads it. A discarded body thus enlarges no window.
type countedBody struct {
	io.ReadCloser
	conn          *inputLimitedConn
	streamContext context.Context
}

func (b countedBody) Read(data []byte) (int, error) {
	if err := b.streamContext.Err(); err != nil { // net/http has already returned the buffered bytes to the window.
		return 0, err
	}
	b.conn.hasAcceptedUpload.Store(true)
	return b.ReadCloser.Read(data)
}
