package bandwidth

import (
	"slices"
	"sync"
	"time"
)

// journal/design/bandwidth.md has the measurements behind these values.
const (
	// creditTime is the link time of one grant.
	creditTime = 3 * time.Millisecond
	// windowGrants limits the unused credit of one connection.
	windowGrants = 2
	// totalGrants limits the unused credit of all connections. Senders that were busy with the same
	// reads become idle together, and then use their credit at once.
	totalGrants = 4
	// StandingCredit is granted ahead of demand, so a small message needs no round trip. It is small
	// because 2f + 1 peers may use it at the same moment.
	StandingCredit = 512
	// advanceBurstCount limits the credit that an idle upload connection holds, in multiples of its last burst.
	advanceBurstCount = 4
	// maxParallelCount limits the handover connections to one node.
	maxParallelCount = 8
	// creditTimeout is how long the unused credit of a grant counts against totalGrants.
	creditTimeout  = 40 * time.Millisecond
	slowSenderTime = 10 * time.Millisecond
	// ratePerConnection is the downlink rate, in bytes/s, that justifies one more parallel connection.
	ratePerConnection = 400e6
)

// Receiver is the receiving half of one connection. Offsets count the body bytes of messages since the connection
// began, as the sender reports them.
type Receiver struct {
	// Socket and SendCredit must be set before the first HandleProgress. SendCredit must not block.
	Socket     Socket
	SendCredit func(offset int64)

	// The downlink's mutex guards the fields below.
	receivedOffset int64
	queuedOffset   int64
	grantedOffset  int64 // the sender may send up to this plus StandingCredit
	burstOffset    int64 // where the sender's queue was last empty
	baseline       delayBaseline
	grantedAt      time.Duration
	// isSlow means that the sender was slow to use its last grant. It then gets small ones.
	isSlow    bool
	roundTrip time.Duration
}

func (s *Receiver) getUnusedCredit() int64 { return s.grantedOffset - s.receivedOffset }

// Progress is what a sender reports with each write of a class that uses credits.
type Progress struct {
	Class Class
	// Offset includes this write, and QueuedSize is what remains after it.
	Offset     int64
	QueuedSize int
	// SendTime is on the sender's monotonic clock. LocalDelay is that of the write's Grant.
	SendTime, LocalDelay time.Duration
	// ProxiedRoundTrip is the receiver's own measurement if a proxy ends its TCP connection, and otherwise 0.
	ProxiedRoundTrip time.Duration
}

// Downlink hands out credit for the classes below reads, at the rate that its controller infers. It holds its mutex
// during no callback but Socket's and GetUplinkRate.
type Downlink struct {
	// GetUplinkRate, unless nil, is Uplink.GetRate of the same process. It must be set before the first HandleProgress.
	GetUplinkRate func() int

	epoch time.Time // the origin of this process's timestamps

	mutex      sync.Mutex
	controller rateController
	jitter     jitterMeter
	queue      waitQueue[Receiver]
	timer      *time.Timer
	holders    []*Receiver // the connections with recent unused credit
	tokens     float64
	refilledAt time.Duration
	callCount  int
}

// NewDownlink returns a Downlink, which the caller must close.
func NewDownlink() *Downlink {
	d := &Downlink{
		epoch: time.Now(), controller: newRateController(),
		queue: waitQueue[Receiver]{floors: defaultFloors},
	}
	d.timer = newStoppedTimer(d.wakeWaiters)
	return d
}

// Close stops the timer.
func (d *Downlink) Close() { d.timer.Stop() }

// SetHandoverFloor is Uplink.SetHandoverFloor for the other direction.
func (d *Downlink) SetHandoverFloor(share float64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queue.setHandoverFloor(share)
}

// ResetRate infers the rate anew. Only traffic that reaches the rate corrects it, so it can be far too high after a pause.
func (d *Downlink) ResetRate() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.controller = newRateController()
}

func (d *Downlink) getQuantum() int { return getQuantum(d.controller.rate, creditTime, minQuantum) }

// GetRate returns the bytes per second of credit.
func (d *Downlink) GetRate() float64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.controller.rate
}

// SelectConnection returns the index of the connection for a call of ClassHandover. It is above 0 only once the link
// has proved faster than one core can encrypt and copy.
func (d *Downlink) SelectConnection() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.callCount++
	return d.callCount % min(1+int(d.controller.rate/ratePerConnection), maxParallelCount)
}

// getWindow returns size plus what the path to one sender holds.
func (d *Downlink) getWindow(state *Receiver, size int) int64 {
	return int64(size) + int64(d.controller.rate*d.getRoundTrip(state).Seconds())
}

func (d *Downlink) getRoundTrip(state *Receiver) time.Duration {
	return state.roundTrip + d.jitter.getJitter()
}

// getUnusedCredit sums recent grants. Slow senders are counted apart, so they cannot block the others.
func (d *Downlink) getUnusedCredit(now time.Duration) (fastSize, slowSize int64) {
	d.holders = slices.DeleteFunc(d.holders, func(state *Receiver) bool {
		size := min(state.grantedOffset, state.queuedOffset) - state.receivedOffset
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
func (d *Downlink) getGrantSize(state *Receiver) int {
	quantum := int64(d.getQuantum())
	if state.isSlow {
		quantum = int64(getQuantum(d.controller.rate, 0, minQuantum))
	}
	size := min(state.queuedOffset-state.grantedOffset, quantum)
	if size < StandingCredit/2 || state.getUnusedCredit()+size > d.getWindow(state, windowGrants*int(quantum)) {
		return 0
	}
	return int(size)
}

// HandleProgress runs on the reader of the connection.
func (d *Downlink) HandleProgress(state *Receiver, progress Progress) {
	d.mutex.Lock()
	if d.GetUplinkRate != nil {
		d.controller.followUplink(float64(d.GetUplinkRate()))
	}
	// Time in the socket's buffer means that this process is busy, not its link.
	readDelay := state.Socket.GetReadDelay()
	now := time.Since(d.epoch)
	delay := state.baseline.getQueueDelay(progress.SendTime, now) - readDelay - progress.LocalDelay
	size := min(max(progress.Offset-state.receivedOffset, 0), MaxWriteSize)
	// A longer path has more jitter, so one round trip of delay is not counted as a queue.
	delay = d.jitter.removeJitter(now-readDelay, delay, int(size), d.controller.rate) - state.roundTrip
	// A lone small message builds no queue, so its delay says nothing about the rate.
	if size+int64(progress.QueuedSize) > MaxUnscheduledSize {
		if pause := d.controller.addSample(now, delay, int(size)); pause > 0 {
			d.tokens, d.refilledAt = -pause.Seconds()*d.controller.rate, now
		}
	}
	wasIdle := state.queuedOffset <= state.receivedOffset
	if wasIdle {
		state.burstOffset = state.receivedOffset
	}
	if size > 0 {
		state.isSlow = (!wasIdle || progress.Class != ClassWrite) && now-readDelay-state.grantedAt > slowSenderTime+d.getRoundTrip(state)
	}
	if progress.ProxiedRoundTrip > 0 {
		state.roundTrip = progress.ProxiedRoundTrip
	} else if state.roundTrip == 0 || state.roundTrip > creditTime {
		state.roundTrip = state.Socket.GetRoundTrip()
	}
	state.receivedOffset, state.queuedOffset = progress.Offset, progress.Offset+int64(progress.QueuedSize)
	if d.getGrantSize(state) > 0 {
		d.queue.putWaiter(state, Urgency{Class: progress.Class})
	}
	credits := d.takeCredits(now)
	if progress.Class == ClassWrite && progress.QueuedSize == 0 && len(d.queue.waiters) == 0 {
		credits = d.appendAdvanceCredit(credits, state, now)
	}
	d.mutex.Unlock()
	sendCredits(credits)
}

// appendAdvanceCredit lets an upload's sender, which has nothing queued, begin its next burst without a round trip. Such
// bursts may coincide, so each is limited to the link time that it saves.
func (d *Downlink) appendAdvanceCredit(credits []credit, state *Receiver, now time.Duration) []credit {
	burstSize, window := state.receivedOffset-state.burstOffset, d.getWindow(state, 0)
	if burstSize <= MaxUnscheduledSize || window < minQuantum || state.getUnusedCredit() >= min(burstSize, window) ||
		d.tokens < -float64(window) {
		return credits
	}
	size := min(advanceBurstCount*burstSize, window) - state.getUnusedCredit()
	d.tokens -= float64(size)
	state.grantedOffset, state.grantedAt = state.grantedOffset+size, now
	return append(credits, credit{state, state.grantedOffset})
}

// RemoveReceiver reports that the connection has ended.
func (d *Downlink) RemoveReceiver(state *Receiver) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queue.removeWaiter(state)
}

func (d *Downlink) wakeWaiters() {
	d.mutex.Lock()
	credits := d.takeCredits(time.Since(d.epoch))
	d.mutex.Unlock()
	sendCredits(credits)
}

func (d *Downlink) addCredit(state *Receiver, size int, now time.Duration) {
	state.grantedOffset, state.grantedAt = state.grantedOffset+int64(size), now
	if !slices.Contains(d.holders, state) {
		d.holders = append(d.holders, state)
	}
}

type credit struct {
	receiver *Receiver
	offset   int64
}

// takeCredits spends the available tokens, and sets the timer if connections still wait.
func (d *Downlink) takeCredits(now time.Duration) (credits []credit) {
	quantum, rate := d.getQuantum(), d.controller.rate
	d.tokens, d.refilledAt = min(d.tokens+rate*(now-d.refilledAt).Seconds(), float64(quantum)), now
	fastSize, slowSize := d.getUnusedCredit(now)
	getUnusedSize := func(state *Receiver) *int64 {
		if state.isSlow {
			return &slowSize
		}
		return &fastSize
	}
	isEligible := func(w waiter[Receiver]) bool {
		return *getUnusedSize(w.flow) < d.getWindow(w.flow, totalGrants*quantum)
	}
	for len(d.queue.waiters) > 0 {
		next := d.queue.getNext(quantum, isEligible)
		state := next.flow
		if state == nil {
			d.timer.Reset(creditTimeout / 2)
			break
		}
		if d.tokens < 0 {
			d.controller.wasLimiting = true
			d.timer.Reset(max(minTimerDelay, getTransferTime(int(-d.tokens), rate)))
			break
		}
		d.queue.removeWaiter(state)
		if size := d.getGrantSize(state); size > 0 {
			d.tokens -= float64(size)
			*getUnusedSize(state) += int64(size)
			d.queue.chargeBytes(next.urgency.Class, size)
			d.addCredit(state, size, now)
			credits = append(credits, credit{state, state.grantedOffset})
		}
		if d.getGrantSize(state) > 0 {
			d.queue.putWaiter(state, next.urgency)
		}
	}
	return credits
}

func sendCredits(credits []credit) {
	for _, granted := range credits {
		granted.receiver.SendCredit(granted.offset)
	}
}
