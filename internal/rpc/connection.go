package rpc

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// Timeouts count ticks instead of elapsed time, so a process that was paused does not blame its peers.
const (
	tickInterval = time.Second
	// silenceTicks is how long a connection with open calls may receive nothing.
	silenceTicks = 10
	// stallTicks is how long one write may block.
	stallTicks = 60
	// clientIdleTicks is how long a connection stays open without calls. The server waits longer, so
	// that its close does not race with a new call.
	clientIdleTicks = 300
	serverIdleTicks = 2 * clientIdleTicks
)

const (
	// maxBatchSize limits one write.
	maxBatchSize = 256 << 10
	// maxControlSize limits the control frames that a peer can provoke without reading them.
	maxControlSize = 1 << 20
)

var errIdle = errors.New("connection is idle")

// side is the client's or the server's half of the protocol.
type side interface {
	// handleFrame consumes the body of f. It runs on the reader, without the connection's mutex.
	handleFrame(reader *frameReader, f *frame) error
	// getCallCount and onSent run with the connection's mutex held.
	getCallCount() int
	onSent(callID uint32, kind frameKind)
}

// connection is the state that both sides share. One goroutine reads; a writer exists only while
// there is something to write.
type connection struct {
	endpoint     *Endpoint
	side         side
	maxIdleTicks int
	hasReceived  atomic.Bool // since the last tick

	mutex      sync.Mutex
	conn       Conn  // nil while dialing
	err        error // why the connection was closed
	control    []byte
	queue      []*outbox // calls with unsent messages, oldest first
	copiedSize int       // bytes of queued messages that are copies
	isWriting  bool
	flushTimer *time.Timer
	isDelayed  bool // flushTimer is running
	hasSent    bool // since the last tick
	isAwaited  bool // a call was cancelled, perhaps because the peer is dead, and nothing has arrived since

	silentTicks, stalledTicks, idleTicks int
}

// Read records progress, so that a large frame on a slow link does not count as silence.
func (c *connection) Read(data []byte) (int, error) {
	count, err := c.conn.Read(data)
	if !c.hasReceived.Load() {
		c.hasReceived.Store(true)
	}
	return count, err
}

// run serves conn until it fails, and returns the first cause.
func (c *connection) run(conn Conn) error {
	c.mutex.Lock()
	c.conn, c.control = conn, []byte(preface)
	if !c.endpoint.addConnection(c) {
		c.closeLocked(ErrClosed)
	}
	c.startWriter()
	c.mutex.Unlock()

	err := c.readFrames(&frameReader{input: c})
	c.endpoint.removeConnection(c)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(err)
	return c.err
}

func (c *connection) readFrames(reader *frameReader) error {
	err := reader.readPreface()
	var f frame
	for err == nil {
		if f, err = reader.readFrame(); err != nil {
			break
		}
		c.endpoint.receivedBytes[f.class].Add(float64(f.getWireSize()))
		switch f.kind {
		case frameKeepalive:
		case framePing:
			c.mutex.Lock()
			c.sendControl(frame{kind: frameKeepalive})
			c.mutex.Unlock()
		default:
			err = c.side.handleFrame(reader, &f)
		}
	}
	return err
}

// closeLocked stops the connection. Its reader then ends the open calls.
func (c *connection) closeLocked(cause error) {
	if c.err != nil {
		return
	}
	c.err = cause
	c.stopFlushTimer()
	for len(c.queue) > 0 {
		c.dropMessages(c.queue[len(c.queue)-1])
	}
	if c.conn != nil {
		c.conn.Close()
	}
}

// sendControl queues a frame without a body, ahead of all messages. The caller holds the mutex.
func (c *connection) sendControl(f frame) {
	if len(c.control) > maxControlSize {
		c.closeLocked(fmt.Errorf("peer left %d bytes of control frames unread", len(c.control)))
		return
	}
	c.control = f.appendTo(c.control)
	c.startWriter()
}

// claimWriter reports whether the caller, which holds the mutex, must call writeFrames.
func (c *connection) claimWriter() bool {
	if c.isWriting || c.conn == nil || c.err != nil {
		return false
	}
	c.isWriting = true
	return true
}

func (c *connection) startWriter() {
	if c.claimWriter() {
		// The reader is still counted in the wait group, because it sets err before it ends.
		c.endpoint.goroutines.Go(c.writeFrames)
	}
}

// flushAfter starts the writer within delay. The caller holds the mutex.
func (c *connection) flushAfter(delay time.Duration) {
	if c.isWriting || c.isDelayed {
		return
	}
	c.isDelayed = true
	if c.flushTimer == nil {
		c.flushTimer = time.AfterFunc(delay, c.flush)
	} else {
		c.flushTimer.Reset(delay)
	}
}

func (c *connection) stopFlushTimer() {
	if c.isDelayed {
		c.isDelayed = false
		c.flushTimer.Stop()
	}
}

func (c *connection) flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startWriter()
}

// writeFrames writes batches until nothing is queued.
func (c *connection) writeFrames() {
	buffer := getBuffer(maxBatchSize)
	defer putBuffer(buffer)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stopFlushTimer()
	for c.err == nil && (len(c.control) > 0 || len(c.queue) > 0) {
		batch := c.appendBatch((*buffer)[:0])
		c.mutex.Unlock()
		_, err := c.conn.Write(batch)
		c.mutex.Lock()
		c.hasSent, c.stalledTicks = true, 0
		if err != nil {
			c.closeLocked(err)
		}
	}
	c.isWriting = false
}

// appendBatch copies frames while the mutex is held, so a cancelled message is never read again.
func (c *connection) appendBatch(batch []byte) []byte {
	sentBytes := &c.endpoint.sentBytes
	if len(c.control) > 0 {
		sentBytes[ClassControl].Add(float64(len(c.control)))
		batch, c.control = append(batch, c.control...), nil
	}
	const reserve = frameHeaderSize + maxFieldsSize + maxErrorSize
	for len(c.queue) > 0 && len(batch) < maxBatchSize-reserve {
		box := c.queue[0]
		message := &box.messages[0]
		kind, start := message.next.kind, len(batch)
		batch = message.appendFrame(batch, maxBatchSize-start-frameHeaderSize-maxFieldsSize)
		sentBytes[box.class].Add(float64(len(batch) - start))
		box.hasStarted = true
		if message.remainingSize == 0 {
			c.popMessage(box)
			c.side.onSent(box.callID, kind)
		}
	}
	return batch
}

// checkTimeouts runs once per tick. While calls are open, each side sends at least every other tick.
func (c *connection) checkTimeouts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isBusy := c.side.getCallCount() > 0
	c.idleTicks++
	if c.hasReceived.Swap(false) {
		c.silentTicks, c.idleTicks = 0, 0
		c.isAwaited = false
	} else if isBusy || c.isAwaited {
		c.silentTicks++
	}
	if c.isWriting {
		c.stalledTicks++
	}
	switch {
	case c.silentTicks > silenceTicks:
		c.closeLocked(fmt.Errorf("received nothing for %v", silenceTicks*tickInterval))
	case c.stalledTicks > stallTicks:
		c.closeLocked(fmt.Errorf("a write blocked for %v", stallTicks*tickInterval))
	case c.idleTicks > c.maxIdleTicks:
		c.closeLocked(errIdle)
	case c.isAwaited && c.silentTicks > 1 && !c.isWriting:
		c.sendControl(frame{kind: framePing})
	case isBusy && !c.hasSent && !c.isWriting:
		c.sendControl(frame{kind: frameKeepalive})
	}
	c.hasSent = false
}

func isOrderlyClose(err error) bool {
	return errors.Is(err, errIdle) || errors.Is(err, ErrClosed) || errors.Is(err, io.EOF)
}
