package wait

import (
	"math/rand/v2"
	"time"
)

// Backoff is the range of an exponential backoff.
type Backoff struct{ MinDelay, MaxDelay time.Duration }

// GetNextDelay returns the delay after a failure: twice previousDelay, which is 0 at the first failure, within the range.
func (b Backoff) GetNextDelay(previousDelay time.Duration) time.Duration {
	return min(max(2*previousDelay, b.MinDelay), b.MaxDelay)
}

// ApplyJitter returns a random duration from delay/2 to delay, so that processes do not retry at the same time.
func ApplyJitter(delay time.Duration) time.Duration { return delay - rand.N(delay/2+1) }
