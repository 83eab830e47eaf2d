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
	// A sender is throttled for penaltyDuration after an invalid token. Addresses share bucketCount buckets, which
	// bounds the failures outside the throttle to one per bucket and penaltyDuration.
	penaltyDuration = 30 * time.Second
	bucketCount     = 1 << 16
	// failureInterval is the time per core between two failures in one queue. A verification takes 30 to 200 µs.
	failureInterval = 10 * time.Millisecond
	// burstDuration is how far the schedule of a queue may lag behind the present.
	burstDuration = time.Second
	// maxDelay keeps a refusal within the promised second.
	maxDelay = 500 * time.Millisecond
)

// Sender is the origin of a token.
type Sender struct {
	// Address is the same for all addresses that one client controls.
	Address netip.Addr
	// Connection distinguishes the connections from Address.
	Connection string
}

// throttle paces the verifications of the addresses that have recently sent an invalid token. The connections that have
// sent one wait in a queue of their own, so they do not delay the other clients behind the same NAT or proxy.
type throttle struct {
	creationTime           time.Time
	seed                   maphash.Seed
	addresses, connections failureQueue
}

// failureQueue has a budget that only failures use up. Its times are durations since throttle.creationTime.
type failureQueue struct {
	interval  time.Duration
	penalties [bucketCount]atomic.Pointer[penalty]

	mutex     sync.Mutex
	nextStart time.Duration
}

// penalty is the latest in its bucket. It applies to every address of the bucket, but to no other connection.
type penalty struct {
	sender  Sender
	endTime time.Duration
}

func (p *penalty) isActive(now time.Duration) bool { return p != nil && now < p.endTime }

func newThrottle() *throttle {
	t := &throttle{creationTime: time.Now(), seed: maphash.MakeSeed()}
	for _, queue := range []*failureQueue{&t.addresses, &t.connections} {
		queue.interval, queue.nextStart = failureInterval/time.Duration(runtime.GOMAXPROCS(0)), -burstDuration
	}
	return t
}

// beginAttempt returns once sender may have a token verified. The caller must then call finishAttempt.
func (t *throttle) beginAttempt(ctx context.Context, sender Sender) (finishAttempt func(hasFailed bool), _ error) {
	addressPenalty, connectionPenalty := t.getPenalties(sender)
	now := time.Since(t.creationTime)
	var queue *failureQueue
	if addressPenalty.Load().isActive(now) {
		queue = &t.addresses
		if last := connectionPenalty.Load(); last.isActive(now) && last.sender == sender {
			queue = &t.connections
		}
		delay, isReserved := queue.reserveStart(now)
		// A refusal waits too, which paces a client that repeats it at once.
		if delay > 0 && !wait.Sleep(ctx, delay) || !isReserved {
			return nil, ErrThrottled
		}
	}
	return func(hasFailed bool) {
		if hasFailed {
			added := &penalty{sender, now + penaltyDuration}
			addressPenalty.Store(added)
			connectionPenalty.Store(added)
		} else if queue != nil {
			queue.releaseStart()
		}
	}, nil
}

func (t *throttle) getPenalties(sender Sender) (ofAddress, ofConnection *atomic.Pointer[penalty]) {
	return &t.addresses.penalties[maphash.Comparable(t.seed, sender.Address)%bucketCount],
		&t.connections.penalties[maphash.Comparable(t.seed, sender)%bucketCount]
}

func (q *failureQueue) reserveStart(now time.Duration) (delay time.Duration, isReserved bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	start := max(q.nextStart, now-burstDuration)
	if start-now > maxDelay {
		return maxDelay, false
	}
	q.nextStart = start + q.interval
	return start - now, true
}

func (q *failureQueue) releaseStart() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.nextStart -= q.interval
}
