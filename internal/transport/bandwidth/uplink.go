package bandwidth

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

// journal/design/bandwidth.md has the measurements behind these values.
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
	// minReadBacklog is the backlog up to which reads write without waiting. One that waits resumes only at a backlog of
	// one quantum, so that each timer wake-up serves several writes.
	minReadBacklog = 2 * minReadQuantum
	// unlimitedQuantum applies to reads while the link is not limited. The backlog is measured only between writes, so
	// a reply must be split in order to find a limit.
	unlimitedQuantum = 64 << 10
	// MaxWriteSize limits the message bytes of one write. Reads use it on a link that took unlimitedQuantum at once.
	MaxWriteSize = 256 << 10
	// maxQuantumTime overrides the minimum sizes on a very slow link.
	maxQuantumTime = 25 * time.Millisecond
	// MaxUnscheduledSize is the most that a connection may write without asking: requests, mostly.
	MaxUnscheduledSize = 1 << 10
	minTimerDelay      = 500 * time.Microsecond
	// reservationTime is how long a write in progress counts as backlog. A longer one is blocked by its peer.
	reservationTime = time.Millisecond
	// On busy cores the timer is late, and the link would run idle meanwhile. So reads may also queue latenessFactor times
	// its mean lateness beyond normalLateness, which is the resolution of the runtime's timers. See
	// journal/design/overload.md.
	latenessFactor              = 6
	normalLateness, maxLateness = time.Millisecond, 8 * time.Millisecond
	latenessWeight              = 1.0 / 8
	latenessTimeConstant        = time.Second
)

// getQuantum returns the bytes that a link of bytesPerSecond carries in duration, or about minSize if that is more.
func getQuantum(bytesPerSecond float64, duration time.Duration, minSize int) int {
	minSize = min(minSize, int(bytesPerSecond*maxQuantumTime.Seconds()))
	return max(int(bytesPerSecond*duration.Seconds()), minSize, 2*MaxUnscheduledSize)
}

// Sender is the sending half of one connection.
type Sender struct {
	// Socket and Resume must be set before the first RequestWrite. Resume runs on a goroutine of its own, and may
	// block.
	Socket Socket
	Resume func()

	// The uplink's mutex guards the fields below.
	backlog  socketBacklog
	isChosen bool // the timer has taken the sender from the queue
}

// Uplink decides which connection writes next. It lets a connection write only when little is queued below the process,
// so that the real queue stays where it can be reordered and cancelled. It holds its mutex during no callback but
// Socket's.
type Uplink struct {
	reportedRate atomic.Int64

	mutex        sync.Mutex
	meter        backlogMeter
	pacer        burstPacer
	overtaking   overtakingDetector
	queue        waitQueue[Sender]
	timer        *time.Timer
	reservedSize int // granted and not yet written
	reservedAt   time.Time
	// timerDueAt is when the timer should fire, and lateness the mean seconds by which it misses that.
	timerDueAt time.Time
	lateness   ewma.DecayingValue
}

// Grant permits one write.
type Grant struct {
	Size int
	// LocalDelay is the expected time until the write has left this host.
	LocalDelay time.Duration
	// IsIndivisible means that Size exceeds the link's quantum. The socket should take all of it without blocking.
	IsIndivisible bool

	lane Class
	// probeTime is the start of an upload's write beside a backlog, and otherwise zero.
	probeTime time.Time
}

// NewUplink returns an Uplink, which the caller must close.
func NewUplink() *Uplink {
	u := &Uplink{meter: backlogMeter{rate: initialUplinkRate}, queue: waitQueue[Sender]{floors: defaultFloors}}
	u.timer = newStoppedTimer(u.resumeWaiter)
	return u
}

// Close stops the timer.
func (u *Uplink) Close() { u.timer.Stop() }

// GetRate returns the inferred bytes per second, or 0 unless the link is limited.
func (u *Uplink) GetRate() int { return int(u.reportedRate.Load()) }

// SetHandoverFloor sets the share that handover gets even when more urgent classes could use it, from 0.02 to 0.5.
func (u *Uplink) SetHandoverFloor(share float64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.queue.setHandoverFloor(share)
}

// getLimits returns the size of one write of class, and the backlog below which it may start.
func (u *Uplink) getLimits(class Class, now time.Time) (quantum, threshold int) {
	if class > ClassRead {
		quantum = getQuantum(u.meter.rate, quantumTime, minQuantum)
		threshold = quantum / 4
		// Without pacing, reads would wait for the larger write too.
		if u.pacer.isPaced(&u.meter, class, now) {
			quantum = max(quantum, int(min(u.meter.rate*maxBulkTime.Seconds(), bulkQuantum)))
		}
		return quantum, threshold
	}
	quantum = getQuantum(u.meter.rate, quantumTime, minReadQuantum)
	switch {
	case u.meter.isLimited(now):
	case u.meter.isInstant:
		quantum = max(quantum, MaxWriteSize)
	default:
		quantum = max(quantum, unlimitedQuantum)
	}
	return quantum, quantum
}

// getHysteresis returns the bytes by which the backlog may exceed the threshold of class before a writer must wait.
func (u *Uplink) getHysteresis(class Class, now time.Time) int {
	if class > ClassRead {
		return 0
	}
	_, threshold := u.getLimits(class, now)
	lateSeconds := max(u.lateness.GetValue(now, latenessTimeConstant)-normalLateness.Seconds(), 0)
	return max(getQuantum(u.meter.rate, quantumTime, minReadBacklog)-threshold, 0) + int(latenessFactor*lateSeconds*u.meter.rate)
}

// getBacklog returns the bytes that class waits for. Those of less urgent lanes do not count: they are at most one
// write per lane, and may be waiting for one slow peer instead of the link. Writes in progress count only on a limited
// link, and elsewhere run in parallel.
func (u *Uplink) getBacklog(s *Sender, class Class, now time.Time) (size int) {
	for _, laneSize := range u.meter.laneSizes[:class.GetLane()+1] {
		size += laneSize
	}
	if u.overtaking.mayOvertake(class, now) {
		return size - u.meter.laneSizes[class] + s.backlog.size
	}
	if u.meter.isLimited(now) && now.Sub(u.reservedAt) < reservationTime {
		size += u.reservedSize
	}
	return size
}

// getNext returns the waiter to serve and the bytes that must drain first. The queue is not empty.
func (u *Uplink) getNext(now time.Time) (next *Sender, excessSize int) {
	quantum, threshold := u.getLimits(ClassHandover, now)
	// A floor holds up more urgent classes only while it is their bytes that it waits for.
	first := u.queue.waiters[0]
	w := u.queue.getNext(quantum, func(w waiter[Sender]) bool {
		if u.overtaking.mayOvertake(w.urgency.Class, now) {
			return w.flow.backlog.size <= threshold
		}
		return w == first || u.meter.laneSizes[w.urgency.Class.GetLane()] <= threshold
	})
	if w.flow == nil {
		w = first
	}
	class := w.urgency.Class
	_, threshold = u.getLimits(class, now)
	excessSize = u.getBacklog(w.flow, class, now) - u.getOvertakenSize(w.flow, w.urgency) - threshold
	// A class that is behind its floor is not paced: it would hold up the reads behind it.
	if !u.queue.isBehindFloor(class, quantum) {
		excessSize = max(excessSize, u.pacer.getExcessSize(&u.meter, class, now))
	}
	return w.flow, excessSize
}

func (u *Uplink) measureBacklog(now time.Time) {
	u.meter.measureBacklog(now)
	rate := 0.0
	if u.meter.isLimited(now) {
		rate = u.meter.getReportedRate()
	}
	u.reportedRate.Store(int64(rate))
}

// RequestWrite lets s write up to size bytes, after which it calls FinishWrite. Or it returns an empty Grant, and calls
// s.Resume when the turn of s has come.
func (u *Uplink) RequestWrite(s *Sender, head Urgency, size int) Grant {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	now := time.Now()
	if !s.isChosen {
		u.queue.putWaiter(s, head)
		// Beside separate queues, a connection without a backlog does not depend on the measurement, which visits every socket.
		if s.backlog.size > 0 || !u.overtaking.hasSeparateQueues(head.Class, now) || now.Sub(u.meter.measuredAt) >= quantumTime {
			u.measureBacklog(now)
		}
		if next, excessSize := u.getNext(now); next != s || excessSize > u.getHysteresis(head.Class, now) {
			u.setTimer(now, 0)
			return Grant{}
		}
		u.queue.removeWaiter(s)
	}
	isBusy := s.isChosen || u.meter.size > 0
	s.isChosen = false
	quantum, _ := u.getLimits(head.Class, now)
	grant := Grant{Size: min(size, quantum, MaxWriteSize), lane: head.Class.GetLane()}
	if indivisibleSize := min(size, head.IndivisibleSize, MaxWriteSize); grant.Size < indivisibleSize && u.isIndivisible(head, now) {
		grant.Size, grant.IsIndivisible = indivisibleSize, true
	}
	if head.Class == ClassWrite && u.meter.size > 0 && now.Sub(u.overtaking.overtakingTime) >= probeInterval {
		grant.probeTime, u.overtaking.probeTime = now, now
	}
	u.queue.chargeBytes(head.Class, grant.Size)
	u.pacer.addWrite(&u.meter, head.Class, grant.Size, now)
	u.reservedSize, u.reservedAt = u.reservedSize+grant.Size, now
	u.setTimer(now, reservationTime)
	if u.overtaking.hasSeparateQueues(head.Class, now) {
		// The other connections' bytes do not delay this write, and the receiver would discount a queue of its own.
		grant.LocalDelay = u.meter.getDrainTime(s.backlog.size)
	} else if isBusy {
		grant.LocalDelay = u.meter.getDrainTime(u.meter.size + u.reservedSize)
	}
	return grant
}

// FinishWrite reports that s used grant to write writtenSize bytes. If willRequest is set, RequestWrite follows at once
// and serves the other waiters.
func (u *Uplink) FinishWrite(s *Sender, grant Grant, writtenSize int, willRequest bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	now := time.Now()
	u.reservedSize -= grant.Size
	s.backlog.socket, s.backlog.lane, s.backlog.isIndivisible = s.Socket, grant.lane, grant.IsIndivisible
	u.meter.addWrite(&s.backlog, writtenSize, now)
	if isProbe := !grant.probeTime.IsZero(); isProbe || !willRequest && len(u.queue.waiters) > 0 {
		if u.measureBacklog(now); isProbe {
			u.overtaking.checkWrite(&u.meter, &s.backlog, grant.probeTime, now)
		}
		u.setTimer(now, 0)
	}
}

// WithdrawRequest reports that s has nothing left to write.
func (u *Uplink) WithdrawRequest(s *Sender) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	s.isChosen = false
	u.queue.removeWaiter(s)
	u.setTimer(time.Now(), 0)
}

// setTimer schedules resumeWaiter for when the next waiter may write, but not before minDelay.
func (u *Uplink) setTimer(now time.Time, minDelay time.Duration) {
	if len(u.queue.waiters) == 0 {
		u.timer.Stop()
		return
	}
	if _, excessSize := u.getNext(now); excessSize > 0 {
		minDelay = max(minDelay, minTimerDelay, min(u.meter.getDrainTime(excessSize), maxQuantumTime))
	}
	u.timerDueAt = now.Add(minDelay)
	u.timer.Reset(minDelay)
}

// resumeWaiter runs on the timer's goroutine, which then does the write.
func (u *Uplink) resumeWaiter() {
	u.mutex.Lock()
	var chosen *Sender
	if now := time.Now(); len(u.queue.waiters) > 0 {
		u.lateness.AddSample(now, latenessTimeConstant, min(max(now.Sub(u.timerDueAt), 0), maxLateness).Seconds(), latenessWeight)
		u.measureBacklog(now)
		if next, excessSize := u.getNext(now); excessSize <= 0 {
			chosen, next.isChosen = next, true
			u.queue.removeWaiter(next)
		}
		// The timer also covers a chosen connection that is closed or blocked.
		u.setTimer(now, minTimerDelay)
	}
	u.mutex.Unlock()
	if chosen != nil {
		chosen.Resume()
	}
}
