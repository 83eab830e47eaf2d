package verifier

import (
	"context"
	"hash/maphash"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	// An address is throttled for penaltyDuration after an invalid token. Addresses share bucketCount buckets, which
	// bounds the failures outside the throttle to one per bucket and penaltyDuration.
	penaltyDuration = 30 * time.Second
	bucketCount     = 1 << 16
	// failureInterval is the time per core between two failures of throttled addresses. A verification takes 30 to 200 µs.
	failureInterval = 4 * time.Millisecond
	// burstDuration is how far the schedule of failures may lag behind the present.
	burstDuration = 200 * time.Millisecond
	// maxDelay keeps a refusal within the promised second.
	maxDelay = 500 * time.Millisecond
)

// throttle paces the verifications of the addresses that have recently sent an invalid token. They share one budget,
// which only failures use up, so one invalid token does not limit the other clients of a proxy.
type throttle struct {
	creationTime time.Time
	seed         maphash.Seed
	interval     time.Duration
	// penaltyEnds and nextStart are durations since creationTime.
	penaltyEnds [bucketCount]atomic.Int64

	mutex     sync.Mutex
	nextStart time.Duration
}

func newThrottle() *throttle {
	return &throttle{
		creationTime: time.Now(), seed: maphash.MakeSeed(), nextStart: -burstDuration,
		interval: failureInterval / time.Duration(runtime.GOMAXPROCS(0)),
	}
}

// beginAttempt returns once client may have a token verified. The caller must then call finishAttempt.
func (t *throttle) beginAttempt(ctx context.Context, client netip.Addr) (finishAttempt func(hasFailed bool), _ error) {
	penaltyEnd := t.getPenaltyEnd(client)
	now := time.Since(t.creationTime)
	isThrottled := now < time.Duration(penaltyEnd.Load())
	if isThrottled {
		delay, isReserved := t.reserveStart(now)
		// A refusal waits too, which paces a client that repeats it at once.
		if delay > 0 && !wait.Sleep(ctx, delay) || !isReserved {
			return nil, ErrThrottled
		}
	}
	return func(hasFailed bool) {
		if hasFailed {
			penaltyEnd.Store(int64(now + penaltyDuration))
		} else if isThrottled {
			t.releaseStart()
		}
	}, nil
}

func (t *throttle) getPenaltyEnd(client netip.Addr) *atomic.Int64 {
	return &t.penaltyEnds[maphash.Comparable(t.seed, client)%bucketCount]
}

func (t *throttle) reserveStart(now time.Duration) (delay time.Duration, isReserved bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	start := max(t.nextStart, now-burstDuration)
	if start-now > maxDelay {
		return maxDelay, false
	}
	t.nextStart = start + t.interval
	return start - now, true
}

func (t *throttle) releaseStart() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.nextStart -= t.interval
}
