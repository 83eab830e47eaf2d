package client

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

// journal/design/overload.md has the reasons for these values.
const (
	// A read whose deadline passes before minReadTimeout says nothing of the load.
	minReadTimeout = 100 * time.Millisecond
	// The limit applies once maxTimeoutShare of the recent reads have timed out. Each has outcomeWeight in that share.
	maxTimeoutShare, outcomeWeight = 0.5, 1.0 / 32
	minReadLimit                   = 16
	// maxQueueTime also paces retries without backoff.
	maxQueueTime = 50 * time.Millisecond
	// While cores are short, only one in queuedDivisor excess reads queues. It waits for up to sampledQueueTime, which
	// paces an unbounded retry loop. A larger divisor makes such a loop saturate the cores.
	queuedDivisor, sampledQueueTime = 4, 100 * time.Millisecond
	// Cores are short from minLateWakeCount late wake-ups on. One stall of the process delays each queued read only once.
	minLateWakeCount = 256
	// probeDivisor reads per timeout are admitted beyond the limit, in case the admitted ones are stuck on a fault.
	probeDivisor = 8
	// The limit ends when no read has waited or timed out for readLimitDuration.
	readLimitDuration = 2 * time.Second
)

// readLimiter prevents the collapse of a client whose link or cores spend their time on reads that time out. It has no
// limit until most reads do. It then admits as many concurrent reads as end well within the callers' timeout, and
// refuses the others as an overloaded gateway would. It ignores cancellations, which need not mean that a read was slow, and
// never limits a read that has twice that timeout or none.
type readLimiter struct {
	mutex        sync.Mutex
	timeoutShare float64
	// timeout is the mean wait of the reads that timed out, and callerTimeout the mean of theirs, which includes earlier attempts.
	timeout, callerTimeout time.Duration
	// The limit applies until endTime.
	endTime time.Time
	limit   float64
	// meanTime is the recent wait of the reads that completed under the limit, and baseTime its value without a queue.
	meanTime, baseTime time.Duration
	// waitingCount counts the reads that were admitted under a limit, while they wait for the network.
	waitingCount  int
	admissionTime time.Time
	// lateWakeTime is when a queued read last resumed maxQueueTime after its timer. lateWakeCount counts such
	// wake-ups since the last gap of readLimitDuration.
	lateWakeTime  time.Time
	lateWakeCount uint
	// excessCount counts the reads that found no room.
	excessCount uint
	queue       list.List // of *readPermit, newest first
}

// readPermit follows one attempt of a read through its first maxBufferedSize bytes.
type readPermit struct {
	limiter       *readLimiter
	callerTimeout time.Duration
	isLimited     bool
	// waitTime sums the waits for the network, so it excludes a slow consumer. waitStartTime is zero between them.
	waitTime      time.Duration
	waitStartTime time.Time
	hasEnded      bool

	queueElement *list.Element // guarded by limiter.mutex
	admitted     chan struct{}
	// queueTime limits the wait for admitted.
	queueTime time.Duration
}

// acquirePermit returns a permit whose first wait has begun. callerTimeout is the time from the start of the read to the
// deadline of ctx, or 0 without one.
func (l *readLimiter) acquirePermit(ctx context.Context, callerTimeout time.Duration) (*readPermit, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	p := l.requestAdmission(callerTimeout)
	if p == nil || p.admitted != nil && !p.waitForAdmission(ctx) {
		return nil, l.newRefusal()
	}
	p.waitStartTime = time.Now()
	return p, nil
}

// requestAdmission returns a permit that is admitted or queued, or nil for an immediate refusal.
func (l *readLimiter) requestAdmission(callerTimeout time.Duration) *readPermit {
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case !now.Before(l.endTime) || callerTimeout <= 0 || callerTimeout >= 2*l.callerTimeout:
		return &readPermit{limiter: l, callerTimeout: callerTimeout}
	case l.hasRoom(), now.Sub(l.admissionTime) >= min(l.timeout, readLimitDuration)/probeDivisor:
		l.waitingCount, l.admissionTime = l.waitingCount+1, now
		return &readPermit{limiter: l, callerTimeout: callerTimeout, isLimited: true}
	}
	l.endTime, l.excessCount = now.Add(readLimitDuration), l.excessCount+1
	queueTime := maxQueueTime
	if l.isShortOfCores() {
		if l.excessCount%queuedDivisor != 0 {
			return nil
		}
		queueTime = min(callerTimeout/3, sampledQueueTime)
	}
	p := &readPermit{limiter: l, callerTimeout: callerTimeout, isLimited: true, admitted: make(chan struct{}), queueTime: queueTime}
	p.queueElement = l.queue.PushFront(p)
	return p
}

// isShortOfCores reports whether many queued reads have recently waited for a core for maxQueueTime. Each queued read then keeps
// its callers' goroutines and timers alive, which lengthens the run queue until the admitted reads time out.
func (l *readLimiter) isShortOfCores() bool {
	return l.lateWakeCount >= minLateWakeCount && time.Since(l.lateWakeTime) < readLimitDuration
}

// newRefusal returns an error that callers handle like a gateway's. It is final if the admitted reads already queue, or cores
// are short: a caller that abandons its attempts would otherwise multiply the demand.
func (l *readLimiter) newRefusal() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return &StatusError{
		StatusCode: http.StatusServiceUnavailable, Code: "overloaded", isLocal: true,
		Message: "the read was not sent, since most recent reads of this client timed out",
		isFinal: l.meanTime-l.baseTime > l.getTargetQueueTime()/4 || l.isShortOfCores(),
	}
}

func (l *readLimiter) getTargetQueueTime() time.Duration {
	return max((l.timeout-l.baseTime)/2, l.timeout/8)
}

func (l *readLimiter) hasRoom() bool { return float64(l.waitingCount) < l.limit }

func (p *readPermit) waitForAdmission(ctx context.Context) (isAdmitted bool) {
	startTime, timer := time.Now(), time.NewTimer(p.queueTime)
	defer timer.Stop()
	select {
	case <-p.admitted:
		return true
	case <-timer.C:
	case <-ctx.Done():
	}
	p.limiter.mutex.Lock()
	defer p.limiter.mutex.Unlock()
	if now := time.Now(); now.Sub(startTime) >= p.queueTime+maxQueueTime {
		if now.Sub(p.limiter.lateWakeTime) >= readLimitDuration {
			p.limiter.lateWakeCount = 0
		}
		p.limiter.lateWakeTime, p.limiter.lateWakeCount = now, p.limiter.lateWakeCount+1
	}
	if p.queueElement != nil {
		p.limiter.queue.Remove(p.queueElement)
	}
	return p.queueElement == nil
}

// beginWait precedes a read of the body, which is never delayed.
func (p *readPermit) beginWait(ctx context.Context) {
	if p.hasEnded || ctx.Err() != nil {
		return
	}
	if p.waitStartTime = time.Now(); p.isLimited {
		p.limiter.mutex.Lock()
		defer p.limiter.mutex.Unlock()
		p.limiter.waitingCount++
	}
}

// endWait follows acquirePermit or beginWait. An error or isComplete ends the permit.
func (p *readPermit) endWait(ctx context.Context, err error, isComplete bool) {
	if p.waitStartTime.IsZero() {
		return
	}
	l, now := p.limiter, time.Now()
	p.waitTime, p.waitStartTime = p.waitTime+now.Sub(p.waitStartTime), time.Time{}
	if p.hasEnded = err != nil || isComplete; !p.hasEnded && !p.isLimited {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A transfer that outlasts the timeout has a longer one, and must not keep others out.
	p.hasEnded = p.hasEnded || p.waitTime > 2*l.timeout
	switch isAbandoned := err != nil && (ctx.Err() != nil || isTimeout(err)); {
	case isAbandoned && errors.Is(ctx.Err(), context.DeadlineExceeded) && p.waitTime >= minReadTimeout:
		l.countTimeout(p, now)
	case !isAbandoned && p.hasEnded:
		l.countCompletion(p)
	}
	if p.isLimited {
		l.waitingCount--
	}
	for l.queue.Len() > 0 && l.hasRoom() {
		next := l.queue.Remove(l.queue.Front()).(*readPermit)
		next.queueElement, l.waitingCount, l.admissionTime = nil, l.waitingCount+1, now
		close(next.admitted)
	}
}

func (l *readLimiter) countTimeout(p *readPermit, now time.Time) {
	l.timeout = ewma.UpdateMean(cmp.Or(l.timeout, p.waitTime), p.waitTime, outcomeWeight)
	l.callerTimeout = ewma.UpdateMean(cmp.Or(l.callerTimeout, p.callerTimeout), p.callerTimeout, outcomeWeight)
	l.timeoutShare = ewma.UpdateMean(l.timeoutShare, 1, outcomeWeight)
	if p.isLimited {
		l.limit = max(l.limit-1, minReadLimit)
	}
	if l.timeoutShare >= maxTimeoutShare {
		if !now.Before(l.endTime) {
			l.limit, l.meanTime = minReadLimit, 0
		}
		l.endTime = now.Add(readLimitDuration)
	}
}

// countCompletion doubles the limit in each round trip while reads take baseTime, and keeps it while they take the mean of
// baseTime and the timeout.
func (l *readLimiter) countCompletion(p *readPermit) {
	if l.timeoutShare = ewma.UpdateMean(l.timeoutShare, 0, outcomeWeight); !p.isLimited {
		return
	}
	l.meanTime = ewma.UpdateMean(cmp.Or(l.meanTime, p.waitTime), p.waitTime, 1.0/minReadLimit)
	if l.meanTime < l.baseTime || l.limit == minReadLimit {
		l.baseTime = l.meanTime
	}
	step := min(max(1-float64(p.waitTime-l.baseTime)/float64(l.getTargetQueueTime()), -1), 1)
	if step < 0 || float64(2*l.waitingCount) >= l.limit {
		l.limit = max(l.limit+step, minReadLimit)
	}
}
