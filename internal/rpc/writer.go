package rpc

import (
	"fmt"
	"math"
	"runtime"
	"time"

	"github.com/vanterra/gimbal/internal/bufferpool"
)

const (
	// maxBatchSize limits the message bytes of one write.
	maxBatchSize = maxFragmentSize
	// maxControlSize limits the control frames that a peer can provoke without reading them.
	maxControlSize = 1 << 20
)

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
		c.endpoint.goroutines.Go(func() {
			growStack()
			c.writeFrames()
		})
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

// writeOnCaller is flush without a goroutine hand-off. It may block.
func (c *connection) writeOnCaller() {
	c.mutex.Lock()
	if !c.claimWriter() {
		c.mutex.Unlock()
		return
	}
	c.endpoint.goroutines.Add(1)
	defer c.endpoint.goroutines.Done()
	c.mutex.Unlock()
	c.writeFrames()
}

// getSendableSize returns the queued bytes that the receiver's credit covers.
func (c *connection) getSendableSize() int {
	if !usesCredits(c.lane) {
		return c.queuedSize
	}
	return int(min(int64(c.queuedSize), max(c.creditOffset+standingCredit-c.sentOffset, 0)))
}

// writeFrames writes batches until the rest must wait for the uplink or for credit.
func (c *connection) writeFrames() {
	uplink := &c.endpoint.uplink
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stopFlushTimer()
	for c.err == nil {
		size, permit := c.getSendableSize(), grant{}
		switch {
		case c.lane < c.endpoint.firstScheduledLane:
			size = min(size, maxBatchSize)
		case size > maxUnscheduledSize:
			permit = uplink.requestWrite(c, c.queue[0].urgency, size)
			size, c.isWaiting = permit.size, permit.size == 0
		case c.isWaiting:
			c.isWaiting = false
			uplink.withdrawRequest(c)
		}
		if size == 0 && len(c.control) == 0 && !c.hasEmptyMessage() && !c.hasNewDemand() {
			break
		}
		batch := c.buildBatch(size, permit.localDelay)
		c.mutex.Unlock()
		_, err := c.conn.Write(batch)
		c.mutex.Lock()
		c.hasSent, c.stalledTicks = true, 0
		if err != nil {
			c.closeLocked(err)
		}
		if permit.size > 0 {
			uplink.finishWrite(c, permit, len(batch), c.getSendableSize() > maxUnscheduledSize)
		}
		bufferpool.Put(batch)
	}
	c.isWriting = false
}

// growStack gives a new goroutine a 16 KiB stack in one step, while there are few frames to adjust.
//
//go:noinline
func growStack() {
	var padding [9 << 10]byte
	runtime.KeepAlive(&padding)
}

func (c *connection) hasEmptyMessage() bool {
	return len(c.queue) > 0 && c.queue[0].messages[0].remainingSize == 0
}

// hasNewDemand reports whether the receiver would otherwise grant no more credit.
func (c *connection) hasNewDemand() bool {
	return usesCredits(c.lane) && c.getSendableSize() < c.queuedSize &&
		c.announcedOffset < min(c.sentOffset+int64(c.queuedSize), c.creditOffset+standingCredit+1)
}

// buildBatch returns the control frames and size bytes of the most urgent messages. It copies while
// the mutex is held, so a cancelled message is never read again.
func (c *connection) buildBatch(size int, localDelay time.Duration) []byte {
	sentBytes := &c.endpoint.sentBytes
	batch := bufferpool.GetTransient(len(c.control) + size + maxErrorSize)[:0]
	if len(c.control) > 0 {
		sentBytes[ClassControl].Add(float64(len(c.control)))
		batch, c.control = append(batch, c.control...), nil
	}
	messagesStart := len(batch)
	// The progress frame goes first, so that the receiver renews the credit while the rest arrives.
	progress := frame{kind: frameProgress, localDelay: localDelay}
	hasProgress := usesCredits(c.lane) && (size > 0 || c.hasNewDemand())
	if hasProgress {
		progress.class = c.queue[0].urgency.class
		batch = progress.appendTo(batch)
		sentBytes[progress.class].Add(float64(len(batch) - messagesStart))
	}
	for size > 0 || c.hasEmptyMessage() {
		box := c.queue[0]
		message := &box.messages[0]
		kind, start := message.next.kind, len(batch)
		if kind == framePart {
			message.next.report = c.getQueueReport()
		}
		batch = message.appendFrame(batch, size)
		sentBytes[box.urgency.class].Add(float64(len(batch) - start))
		size -= message.next.bodySize
		c.sentOffset += int64(message.next.bodySize)
		c.addQueuedSize(box, -message.next.bodySize)
		box.hasStarted = true
		if message.remainingSize == 0 {
			c.popMessage(box)
			c.side.onSent(box.callID, kind)
		}
	}
	if hasProgress {
		progress.sentAt, progress.offset = time.Since(c.endpoint.downlink.epoch), c.sentOffset
		progress.queuedSize = min(c.queuedSize, math.MaxInt32)
		progress.appendTo(batch[:messagesStart])
		c.announcedOffset = c.sentOffset + int64(progress.queuedSize)
	}
	return batch
}

func (c *connection) getQueueReport() QueueReport {
	uplink := &c.endpoint.uplink
	return QueueReport{
		QueuedBytes:    int(uplink.queuedReadSize.Load()) - c.queuedReadSize,
		BytesPerSecond: int(uplink.reportedRate.Load()),
	}
}
