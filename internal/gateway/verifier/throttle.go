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
	// A sender is throttled for penaltyDuration after an invalid token, or until another takes its bucket.
	penaltyDuration = 30 * time.Second
	bucketCount     = 1 << 16
	// failureInterval is the time per core between two failures. A verification takes 30 to 200 µs.
	failureInterval = 10 * time.Millisecond
	// burstDuration is how far the schedule of the queue may lag behind the present.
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

// throttle is a queue whose budget only failures use up. A sender that has failed waits there before each verification.
// Any other waits only after a failure, so a valid token is never delayed by other connections, also from its own address.
// A flood can thus force one verification per connection, which costs about as much as accepting that.
// Its times are durations since creationTime.
type throttle struct {
	creationTime time.Time
	seed         maphash.Seed
	interval     time.Duration
	penalties    [bucketCount]atomic.Pointer[penalty]

	mutex     sync.Mutex
	nextStart time.Duration
}

// penalty is the latest in its bucket.
type penalty struct {
	sender  Sender
	endTime time.Duration
}

func newThrottle() *throttle {
	return &throttle{
		creationTime: time.Now(), seed: maphash.MakeSeed(),
		interval: failureInterval / time.Duration(runtime.GOMAXPROCS(0)), nextStart: -burstDuration,
	}
}

// beginAttempt returns once sender may have a token verified. The caller must then call finishAttempt, which may wait.
func (t *throttle) beginAttempt(ctx context.Context, sender Sender) (finishAttempt func(hasFailed bool), _ error) {
	bucket := t.getBucket(sender)
	last := bucket.Load()
	isThrottled := last != nil && last.sender == sender && time.Since(t.creationTime) < last.endTime
	if isThrottled && !t.waitForStart(ctx) {
		return nil, ErrThrottled
	}
	return func(hasFailed bool) {
		if hasFailed {
			bucket.Store(&penalty{sender, time.Since(t.creationTime) + penaltyDuration})
		}
		switch {
		case hasFailed && !isThrottled:
			t.waitForStart(ctx)
		case !hasFailed && isThrottled:
			t.releaseStart()
		}
	}, nil
}

func (t *throttle) getBucket(sender Sender) *atomic.Pointer[penalty] {
	return &t.penalties[maphash.Comparable(t.seed, sender)%bucketCount]
}

// waitForStart reports whether the queue had room. A refusal waits too, which paces a client that repeats it at once.
func (t *throttle) waitForStart(ctx context.Context) bool {
	delay, isReserved := t.reserveStart(time.Since(t.creationTime))
	return (delay <= 0 || wait.Sleep(ctx, delay)) && isReserved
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
