package rpc

import (
	"fmt"
	"math"
	"runtime"
	"time"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/transport/bandwidth"
)

// maxControlSize limits the control frames that a peer can provoke without reading them.
const maxControlSize = 1 << 20

// maxOffloadSize is the largest packet that the kernel builds from a write.
const maxOffloadSize = 64 << 10

// sendControl queues a frame without a body, ahead of all messages. The caller holds the mutex.
func (c *connection) sendControl(f frame) {
	if len(c.control) > maxControlSize {
		c.closeLocked(fmt.Errorf("peer left %d bytes of control frames unread", len(c.control)))
		return
	}
	c.control = f.appendTo(c.control)
	c.startWriter()
}

func (c *connection) sendCredit(offset int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendControl(frame{kind: frameCredit, offset: offset})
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
	growStack()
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
	if !c.lane.UsesCredits() {
		return c.queuedSize
	}
	return int(min(int64(c.queuedSize), max(c.creditOffset+bandwidth.StandingCredit-c.sentOffset, 0)))
}

// waitForSendableSize is getSendableSize, but for the requests of uploads it returns only bytes that the UploadPacer has
// admitted. The writer holds the mutex, which it releases meanwhile.
func (c *connection) waitForSendableSize() int {
	size := c.getSendableSize()
	if size <= bandwidth.MaxUnscheduledSize || c.lane != ClassWrite || c.queue[0].isReply {
		return size
	}
	// A write that waits for the uplink has been admitted, and must not miss its turn there.
	if size = min(size, bandwidth.MaxWriteSize); size > c.admittedSize && !c.isWaiting {
		missingSize := size - c.admittedSize
		c.mutex.Unlock()
		c.endpoint.uploadPacer.WaitForWrite(c.endpoint.ctx, missingSize)
		c.mutex.Lock()
		c.admittedSize = size
	}
	return min(c.getSendableSize(), c.admittedSize)
}

// limitToGrant keeps an upload from merging several grants into one write. That could exceed the burst of a shaper, which
// then delivers single segments, each of which wakes the receiver. The last grant of a message is a short one.
// Tiny grants still fill one TLS record together.
func (c *connection) limitToGrant(size int) int {
	grantSize := max(c.grantSizes[0], c.grantSizes[1], maxRecordContentSize)
	if c.lane != ClassWrite || grantSize >= maxOffloadSize {
		return size
	}
	return min(size, int(grantSize)+bandwidth.StandingCredit)
}

// writeFrames writes batches until the rest must wait for the uplink or for credit.
func (c *connection) writeFrames() {
	uplink := c.endpoint.uplink
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stopFlushTimer()
	for c.err == nil {
		size, permit := c.limitToGrant(c.waitForSendableSize()), bandwidth.Grant{}
		switch {
		case size > bandwidth.MaxUnscheduledSize:
			permit = uplink.RequestWrite(&c.sender, c.queue[0].urgency, size)
			size, c.isWaiting = permit.Size, permit.Size == 0
		case c.isWaiting:
			c.isWaiting = false
			uplink.WithdrawRequest(&c.sender)
		}
		if size == 0 && len(c.control) == 0 && !c.hasEmptyMessage() && !c.hasUnannouncedBytes() {
			break
		}
		batch := c.buildBatch(size, permit.LocalDelay)
		c.admittedSize = max(c.admittedSize-size, 0)
		c.mutex.Unlock()
		err := c.writeBatch(batch, permit.IsIndivisible)
		c.mutex.Lock()
		c.hasSent, c.stalledTicks = true, 0
		if err != nil {
			c.closeLocked(err)
		}
		if permit.Size > 0 {
			uplink.FinishWrite(&c.sender, permit, len(batch), c.getSendableSize() > bandwidth.MaxUnscheduledSize)
		}
		bufferpool.Put(batch)
	}
	c.isWriting = false
}

// writeBatch lifts the socket's limit of unsent bytes for an indivisible write, which would otherwise block and resume.
func (c *connection) writeBatch(batch []byte, isIndivisible bool) error {
	if secure, isTLS := c.conn.(*tlsConn); isTLS && isIndivisible {
		secure.socket.SetMaxUnsentSize(maxUnsentSize + len(batch))
		defer secure.socket.SetMaxUnsentSize(maxUnsentSize)
	}
	_, err := c.conn.Write(batch)
	return err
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

// hasUnannouncedBytes reports whether the receiver would otherwise grant no more credit, or grant it as late as for a
// less urgent class.
func (c *connection) hasUnannouncedBytes() bool {
	return c.lane.UsesCredits() && c.getSendableSize() < c.queuedSize &&
		(c.announcedOffset < min(c.sentOffset+int64(c.queuedSize), c.creditOffset+bandwidth.StandingCredit+1) ||
			c.queue[0].urgency.Class < c.announcedClass)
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
	hasProgress := c.lane.UsesCredits() && (size > 0 || c.hasUnannouncedBytes())
	if hasProgress && size > 0 {
		c.sendTime = time.Now()
	}
	if hasProgress {
		progress.class = c.queue[0].urgency.Class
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
		sentBytes[box.urgency.Class].Add(float64(len(batch) - start))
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
		progress.sentAt, progress.offset = time.Since(c.endpoint.creationTime), c.sentOffset
		progress.queuedSize = min(c.queuedSize, math.MaxInt32)
		progress.coreDelay = c.endpoint.recordWrite(progress.class, len(batch)-messagesStart)
		progress.appendTo(batch[:messagesStart])
		c.announcedOffset, c.announcedClass = c.sentOffset+int64(progress.queuedSize), progress.class
	}
	return batch
}

func (c *connection) getQueueReport() QueueReport {
	return QueueReport{
		QueuedBytes:    int(c.endpoint.queuedReadSize.Load()) - c.queuedReadSize,
		BytesPerSecond: c.endpoint.uplink.GetRate(),
	}
}
