// Package wait holds the operations on times and channels that all packages share.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration or the end of ctx, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// SleepUntil is Sleep with a deadline.
func SleepUntil(ctx context.Context, deadline time.Time) bool {
	return Sleep(ctx, time.Until(deadline))
}

// GetLaterTime returns the later of two times.
func GetLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

// GetAge is time.Since for a value that must not outlive a limit. The monotonic clock stops while the machine is
// suspended, and the wall clock can step back, so it returns the greater of their results.
func GetAge(startTime time.Time) time.Duration {
	now := time.Now()
	return max(now.Sub(startTime), now.Sub(startTime.Round(0)))
}

// IsClosed reports whether signal, on which nothing is ever sent, is closed.
func IsClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// SendSignal wakes the receiver of signal, which must have capacity 1. Pending signals merge.
func SendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
