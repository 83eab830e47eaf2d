package rpc

import (
	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/transport/bandwidth"
)

// StartInline is Start for a caller that waits for the reply next. It writes a small request on the caller's goroutine,
// which saves waking a thread. It never blocks either, but it makes a system call.
func (e *Endpoint) StartInline(target Target, request Request, receiver Receiver) *PendingCall {
	request.maxInlineCallCount = maxClientCalls
	return e.Start(target, request, receiver)
}

// StartInlineIfIdle is StartInline if the connection has no other call, and otherwise Start. It is for the many requests
// of a fan-out: on busy connections a writer goroutine merges them into fewer writes.
func (e *Endpoint) StartInlineIfIdle(target Target, request Request, receiver Receiver) *PendingCall {
	request.maxInlineCallCount = 1
	return e.Start(target, request, receiver)
}

// writeInline is startWriter without a goroutine, if the socket takes the queue at once. The caller holds the mutex,
// which it releases meanwhile.
func (c *connection) writeInline() {
	secure, isTLS := c.conn.(*tlsConn)
	if !isTLS || c.queuedSize > bandwidth.MaxUnscheduledSize || c.lane.UsesCredits() || c.isWaiting {
		c.startWriter()
		return
	}
	if !c.claimWriter() {
		return
	}
	batch := c.buildBatch(c.queuedSize, 0)
	c.mutex.Unlock()
	isComplete, err := secure.tryWrite(batch)
	bufferpool.Put(batch)
	c.mutex.Lock()
	c.isWriting, c.hasSent, c.stalledTicks = false, true, 0
	switch {
	case err != nil:
		c.closeLocked(err)
	case !isComplete:
		c.sendControl(frame{kind: frameKeepalive}) // Its write sends the rest first.
	case len(c.queue) > 0 || len(c.control) > 0:
		c.startWriter()
	}
}
