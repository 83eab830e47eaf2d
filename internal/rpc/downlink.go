package rpc

import (
	"slices"
	"sync"
	"time"
)

// journal/bandwidth.md has the measurements behind these values.
const (
	// creditTime is the link time of one grant.
	creditTime = 3 * time.Millisecond
	// windowGrants limits the unused credit of one connection.
	windowGrants = 2
	// totalGrants limits the unused credit of all connections. Senders that were busy with the same
	// reads become idle together, and then use their credit at once.
	totalGrants = 4
	// standingCredit is granted ahead of demand, so a small message needs no round trip. It is small
	// because 2f + 1 peers may use it at the same moment.
	standingCredit = 512
	// maxParallelCount limits the handover connections to one node.
	maxParallelCount = 4
	// creditTimeout is how long the unused credit of a grant counts against totalGrants.
	creditTimeout  = 40 * time.Millisecond
	slowSenderTime = 10 * time.Millisecond
	// ratePerConnection is the downlink rate, in bytes/s, that justifies one more parallel connection.
	ratePerConnection = 400e6
)

// downlinkState is the receiver's state for one connection. The downlink's mutex guards it.
// Offsets count the body bytes of messages since the connection began, as the sender reports them.
type downlinkState struct {
	receivedOffset int64
	demandOffset   int64
	grantedOffset  int64 // the sender may send up to this plus standingCredit
	baseline       delayBaseline
	grantedAt      time.Duration
	// isSlow means that the sender was slow to use its last grant. It then gets small ones.
	isSlow    bool
	roundTrip time.Duration
}

func (s *downlinkState) getUnusedCredit() int64 { return s.grantedOffset - s.receivedOffset }

// downlink hands out credit for the classes below reads, at the rate that its controller infers.
// No other mutex of this package is held together with its own.
type downlink struct {
	epoch time.Time // the origin of this process's timestamps

	mutex      sync.Mutex
	controller rateController
	queue      waitQueue
	timer      *time.Timer
	holders    []*downlinkState // the connections with recent unused credit
	tokens     float64
	refilledAt time.Duration
	callCount  int
}

func (d *downlink) getQuantum() int { return getQuantum(d.controller.rate, creditTime, minQuantum) }

func (d *downlink) getRate() float64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.controller.rate
}

func (d *downlink) getParallelIndex() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.callCount++
	return d.callCount % min(1+int(d.controller.rate/ratePerConnection), maxParallelCount)
}

// getWindow returns size plus what the path to one sender holds.
func (d *downlink) getWindow(state *downlinkState, size int) int64 {
	return int64(size) + int64(d.controller.rate*state.roundTrip.Seconds())
}

// getUnusedCredit sums recent grants. Slow senders are counted apart, so they cannot block the others.
func (d *downlink) getUnusedCredit(now time.Duration) (fastSize, slowSize int64) {
	d.holders = slices.DeleteFunc(d.holders, func(state *downlinkState) bool {
		size := min(state.grantedOffset, state.demandOffset) - state.receivedOffset
		switch {
		case size <= 0 || now-state.grantedAt > creditTimeout+state.roundTrip:
			return true
		case state.isSlow:
			slowSize += size
		default:
			fastSize += size
		}
		return false
	})
	return fastSize, slowSize
}

// getGrantSize returns the credit that the connection should get next, or 0.
func (d *downlink) getGrantSize(state *downlinkState) int {
	quantum := int64(d.getQuantum())
	if state.isSlow {
		quantum = int64(getQuantum(d.controller.rate, 0, minQuantum))
	}
	size := min(state.demandOffset-state.grantedOffset, quantum)
	if size < standingCredit/2 || state.getUnusedCredit()+size > d.getWindow(state, windowGrants*int(quantum)) {
		return 0
	}
	return int(size)
}

func (d *downlink) handleProgress(c *connection, f *frame) {
	d.mutex.Lock()
	// Time in the socket's buffer means that this process is busy, not its link.
	readDelay := c.conn.GetReadDelay()
	now, state := time.Since(d.epoch), &c.downlink
	// A longer path has more jitter, so one round trip of delay is not counted as a queue.
	delay := state.baseline.getQueueDelay(f.sentAt, now) - readDelay - f.localDelay - state.roundTrip
	size := min(max(f.offset-state.receivedOffset, 0), maxBatchSize)
	// A lone small message builds no queue, so its delay says nothing about the rate.
	if size+int64(f.queuedSize) > maxUnscheduledSize {
		if pause := d.controller.addSample(now, delay, int(size)); pause > 0 {
			d.tokens, d.refilledAt = -pause.Seconds()*d.controller.rate, now
		}
	}
	if size > 0 {
		state.isSlow = now-readDelay-state.grantedAt > slowSenderTime+state.roundTrip
	}
	if state.roundTrip == 0 || state.roundTrip > creditTime {
		state.roundTrip = c.conn.GetRoundTrip()
	}
	state.receivedOffset, state.demandOffset = f.offset, f.offset+int64(f.queuedSize)
	if d.getGrantSize(state) > 0 {
		d.queue.putWaiter(c, urgency{class: f.class})
	}
	d.grantAndUnlock(now)
}

func (d *downlink) removeConnection(c *connection) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queue.removeWaiter(c)
}

func (d *downlink) wakeWaiters() {
	d.mutex.Lock()
	d.grantAndUnlock(time.Since(d.epoch))
}

func (d *downlink) addCredit(state *downlinkState, size int, now time.Duration) {
	state.grantedOffset, state.grantedAt = state.grantedOffset+int64(size), now
	if !slices.Contains(d.holders, state) {
		d.holders = append(d.holders, state)
	}
}

type credit struct {
	connection *connection
	offset     int64
}

// takeCredits spends the available tokens, and sets the timer if connections still wait.
func (d *downlink) takeCredits(now time.Duration) (credits []credit) {
	quantum, rate := d.getQuantum(), d.controller.rate
	d.tokens, d.refilledAt = min(d.tokens+rate*(now-d.refilledAt).Seconds(), float64(quantum)), now
	fastSize, slowSize := d.getUnusedCredit(now)
	getUnusedSize := func(state *downlinkState) *int64 {
		if state.isSlow {
			return &slowSize
		}
		return &fastSize
	}
	hasRoom := func(c *connection) bool {
		return *getUnusedSize(&c.downlink) < d.getWindow(&c.downlink, totalGrants*quantum)
	}
	for len(d.queue.waiters) > 0 {
		next := d.queue.getNext(quantum, hasRoom)
		c := next.connection
		if c == nil {
			d.timer.Reset(creditTimeout / 2)
			break
		}
		if d.tokens < 0 {
			d.controller.wasLimiting = true
			d.timer.Reset(max(minTimerDelay, getTransferTime(int(-d.tokens), rate)))
			break
		}
		d.queue.removeWaiter(c)
		if size := d.getGrantSize(&c.downlink); size > 0 {
			d.tokens -= float64(size)
			*getUnusedSize(&c.downlink) += int64(size)
			d.queue.chargeBytes(next.urgency.class, size)
			d.addCredit(&c.downlink, size, now)
			credits = append(credits, credit{c, c.downlink.grantedOffset})
		}
		if d.getGrantSize(&c.downlink) > 0 {
			d.queue.putWaiter(c, next.urgency)
		}
	}
	return credits
}

func (d *downlink) grantAndUnlock(now time.Duration) {
	credits := d.takeCredits(now)
	d.mutex.Unlock()
	for _, granted := range credits {
		c := granted.connection
		c.mutex.Lock()
		c.sendControl(frame{kind: frameCredit, offset: granted.offset})
		c.mutex.Unlock()
	}
}
