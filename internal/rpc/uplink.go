package rpc

import (
	"sync"
	"sync/atomic"
	"time"
)

// journal/bandwidth.md has the measurements behind these values.
const (
	// quantumTime is the link time of one write.
	quantumTime = 2 * time.Millisecond
	// minQuantum bounds the writes per byte on a slow link.
	minQuantum = 8 << 10
	// The CPU time of repair and handover is mostly per write, so a paced write grows to bulkQuantum
	// if the link carries that in maxBulkTime. With its frame headers it fits one TLS record.
	bulkQuantum = 16_000
	maxBulkTime = 8 * time.Millisecond
	// minReadQuantum lets a whole sliver of a default stripe leave in one write.
	minReadQuantum = 13 << 10
	// unsaturatedQuantum applies to reads while the link is not the bottleneck.
	unsaturatedQuantum = 64 << 10
	// maxQuantumTime overrides the minimum sizes on a very slow link.
	maxQuantumTime = 25 * time.Millisecond
	// maxUnscheduledSize is the most that a connection may write without asking: requests, mostly.
	maxUnscheduledSize = 1 << 10
	minTimerDelay      = 500 * time.Microsecond
	// reservationTime is how long a write in progress counts as backlog. A longer one is blocked by its peer.
	reservationTime = time.Millisecond
)

// getQuantum returns the bytes that a link of bytesPerSecond carries in duration, or about minSize if that is more.
func getQuantum(bytesPerSecond float64, duration time.Duration, minSize int) int {
	return int(max(bytesPerSecond*duration.Seconds(), min(float64(minSize), bytesPerSecond*maxQuantumTime.Seconds()), 2*maxUnscheduledSize))
}

// uplinkState is the scheduler's state for one connection. The uplink's mutex guards it.
type uplinkState struct {
	backlog  socketBacklog
	isChosen bool // the timer has taken the connection from the queue
}

// uplink decides which connection writes next. It lets a connection write only when little is queued
// below the process, so that the real queue stays where it can be reordered and cancelled.
// Its mutex may be taken while a connection's mutex is held.
type uplink struct {
	queuedReadSize atomic.Int64 // of reply parts, on all connections
	reportedRate   atomic.Int64

	mutex        sync.Mutex
	meter        backlogMeter
	pacer        burstPacer
	queue        waitQueue
	timer        *time.Timer
	reservedSize int // granted and not yet written
	reservedAt   time.Time
}

// grant permits one write.
type grant struct {
	size int
	// localDelay is the expected time until the write has left this host.
	localDelay time.Duration
}

// getLimits returns the size of one write of class, and the backlog below which it may start.
func (u *uplink) getLimits(class Class, now time.Time) (quantum, threshold int) {
	if class > ClassRead {
		quantum = getQuantum(u.meter.rate, quantumTime, minQuantum)
		threshold = quantum / 4
		// Without pacing, reads would wait for the larger write too.
		if class >= ClassRepair && u.pacer.isEnabled {
			quantum = max(quantum, int(min(u.meter.rate*maxBulkTime.Seconds(), bulkQuantum)))
		}
		return quantum, threshold
	}
	quantum = getQuantum(u.meter.rate, quantumTime, minReadQuantum)
	if !u.meter.isSaturated(now) {
		quantum = max(quantum, unsaturatedQuantum)
	}
	return quantum, quantum
}

// getBacklog includes the writes in progress only on a saturated link. Elsewhere they run in parallel.
func (u *uplink) getBacklog(now time.Time) int {
	if u.meter.isSaturated(now) && now.Sub(u.reservedAt) < reservationTime {
		return u.meter.size + u.reservedSize
	}
	return u.meter.size
}

// getNext returns the waiter to serve and the bytes that must drain first. The queue is not empty.
func (u *uplink) getNext(now time.Time) (next *connection, excessSize int) {
	quantum, _ := u.getLimits(ClassHandover, now)
	w := u.queue.getNext(quantum, func(*connection) bool { return true })
	_, threshold := u.getLimits(w.urgency.class, now)
	excessSize = u.getBacklog(now) - threshold
	// A class that is behind its floor is not paced: it would hold up the reads behind it.
	if class := w.urgency.class; !u.queue.isBehindFloor(class, quantum) {
		excessSize = max(excessSize, u.pacer.getExcessSize(&u.meter, class, now))
	}
	return w.connection, excessSize
}

func (u *uplink) measureBacklog(now time.Time) {
	u.meter.measureBacklog(now)
	rate := 0.0
	if u.meter.isSaturated(now) {
		rate = u.meter.rate
	}
	u.reportedRate.Store(int64(rate))
}

// requestWrite lets c write up to size bytes, after which it calls finishWrite. Or it returns an
// empty grant, and restarts the writer of c when its turn comes.
func (u *uplink) requestWrite(c *connection, head urgency, size int) grant {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	now := time.Now()
	if !c.uplink.isChosen {
		u.queue.putWaiter(c, head)
		u.measureBacklog(now)
		if next, excessSize := u.getNext(now); next != c || excessSize > 0 {
			u.setTimer(now, 0)
			return grant{}
		}
		u.queue.removeWaiter(c)
	}
	isBusy := c.uplink.isChosen || u.meter.size > 0
	c.uplink.isChosen = false
	quantum, _ := u.getLimits(head.class, now)
	size = min(size, quantum, maxBatchSize)
	u.queue.chargeBytes(head.class, size)
	u.pacer.addWrite(&u.meter, head.class, size, now)
	u.reservedSize, u.reservedAt = u.reservedSize+size, now
	u.setTimer(now, reservationTime)
	if !isBusy {
		return grant{size: size}
	}
	return grant{size, u.meter.getDrainTime(u.meter.size + u.reservedSize)}
}

// finishWrite reports that c used permit to write writtenSize bytes. If willRequest is set,
// requestWrite follows at once and serves the other waiters.
func (u *uplink) finishWrite(c *connection, permit grant, writtenSize int, willRequest bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	now := time.Now()
	u.reservedSize -= permit.size
	c.uplink.backlog.conn = c.conn
	u.meter.addWrite(&c.uplink.backlog, writtenSize, now)
	if !willRequest && len(u.queue.waiters) > 0 {
		u.measureBacklog(now)
		u.setTimer(now, 0)
	}
}

// withdrawRequest reports that c has nothing left to write.
func (u *uplink) withdrawRequest(c *connection) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	c.uplink.isChosen = false
	u.queue.removeWaiter(c)
	u.setTimer(time.Now(), 0)
}

// setTimer schedules wakeWaiter for when the next waiter may write, but not before minDelay.
func (u *uplink) setTimer(now time.Time, minDelay time.Duration) {
	if len(u.queue.waiters) == 0 {
		u.timer.Stop()
		return
	}
	if _, excessSize := u.getNext(now); excessSize > 0 {
		minDelay = max(minDelay, minTimerDelay, min(u.meter.getDrainTime(excessSize), maxQuantumTime))
	}
	u.timer.Reset(minDelay)
}

// wakeWaiter runs on the timer's goroutine, which then does the write.
func (u *uplink) wakeWaiter() {
	u.mutex.Lock()
	var chosen *connection
	if now := time.Now(); len(u.queue.waiters) > 0 {
		u.measureBacklog(now)
		if next, excessSize := u.getNext(now); excessSize <= 0 {
			chosen, next.uplink.isChosen = next, true
			u.queue.removeWaiter(next)
		}
		// The timer also covers a chosen connection that is closed or blocked.
		u.setTimer(now, minTimerDelay)
	}
	u.mutex.Unlock()
	if chosen != nil {
		growStack()
		chosen.writeOnCaller()
	}
}

// GetUplinkRate returns the BytesPerSecond of this endpoint's QueueReport.
func (e *Endpoint) GetUplinkRate() int { return int(e.uplink.reportedRate.Load()) }
