package httpserver

import (
	"time"

	"github.com/vanterra/gimbal/internal/transport/http2frame"
)

// net/http resets a stream whose response ends before its request, and discards the remaining DATA. That is valid, but
// curl, Java and Node.js mishandle it while they have unsent bytes. So the client first gets a window to send them.

const (
	resetDelay = 500 * time.Millisecond
	// discardWindowSize costs no memory, and keeps the stream's window below the limit of 2^31 - 1.
	discardWindowSize = 1 << 30
)

// delayReset returns the window increment to send instead of the RST_STREAM frame that has just ended, or 0 to send that
// frame. isSplit means that a part of it is already sent.
func (c *inputLimitedConn) delayReset(streamID uint32, isSplit bool) (increment uint32) {
	switch _, isDelayed := c.delayedResets[streamID]; {
	case isSplit:
	case isDelayed:
		return 1 // net/http repeats the reset for each frame that it discards.
	case c.streams[streamID] != nil && c.output.IsResetWithoutError() && len(c.delayedResets) < maxOpenBodyCount:
		c.delayedResets[streamID] = true
		time.AfterFunc(resetDelay, func() { c.sendDelayedReset(streamID) })
		return discardWindowSize
	}
	return 0
}

func (c *inputLimitedConn) sendDelayedReset(streamID uint32) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	isOpen := c.delayedResets[streamID] && !c.isClosed
	delete(c.delayedResets, streamID)
	c.mutex.Unlock()
	if isOpen {
		c.dueResets = append(c.dueResets, http2frame.EncodeResetWithoutError(streamID)...)
		c.flushDueResets()
	}
}

// flushDueResets does nothing within a frame or a header block. The caller holds writeMutex.
func (c *inputLimitedConn) flushDueResets() {
	if len(c.dueResets) == 0 || !c.output.AllowsInsertion() {
		return
	}
	_ = c.SetWriteDeadline(time.Now().Add(writeTimeout)) // An error recurs in Write.
	if _, err := c.Conn.Write(c.dueResets); err != nil {
		c.Close()
	}
	c.dueResets = nil
}
