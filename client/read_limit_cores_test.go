package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// delayedContext stands for a wait in the run queue, since a queued read calls Done after it has started its timer.
type delayedContext struct {
	context.Context //nolint:containedctx // It is a context.
	delay           time.Duration
}

func (c delayedContext) Done() <-chan struct{} {
	time.Sleep(c.delay)
	return c.Context.Done()
}

// Bug 6320.
func TestExcessReadsSkipTheQueueOnlyWhileCoresAreShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, attemptCount = time.Hour, 64
		l := &readLimiter{timeout: timeout, callerTimeout: timeout, limit: minReadLimit, waitingCount: minReadLimit}
		requireRefusal := func(ctx context.Context) {
			l.endTime, l.admissionTime = time.Now().Add(readLimitDuration), time.Now() // The limit is full, and no probe is due.
			_, err := l.acquirePermit(ctx, timeout)
			require.True(t, isOverloadRefusal(err), "the error is %v", err)
		}
		measureAttempts := func() time.Duration {
			startTime := time.Now()
			for range attemptCount {
				requireRefusal(t.Context())
			}
			return time.Since(startTime)
		}
		require.Equal(t, attemptCount*maxQueueTime, measureAttempts(), "with punctual timers")
		for range minLateWakeCount {
			requireRefusal(delayedContext{t.Context(), 4 * maxQueueTime})
		}
		require.Equal(t, attemptCount/queuedDivisor*sampledQueueTime, measureAttempts(), "after late timers")
		time.Sleep(readLimitDuration)
		require.Equal(t, attemptCount*maxQueueTime, measureAttempts(), "readLimitDuration after the late timers")
	})
}

// Bug 8580.
func TestRefusalsStayRetryableAfterIsolatedStallsOfTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, stallCount, workerCount = time.Hour, 8, 64
		l := &readLimiter{timeout: timeout, callerTimeout: timeout, limit: minReadLimit, waitingCount: minReadLimit}
		for stallIndex := range stallCount {
			for range workerCount {
				l.endTime, l.admissionTime = time.Now().Add(readLimitDuration), time.Now() // The limit is full, and no probe is due.
				_, err := l.acquirePermit(delayedContext{t.Context(), 2 * maxQueueTime}, timeout)
				var refusal *StatusError
				require.ErrorAs(t, err, &refusal)
				require.False(t, refusal.isFinal, "stallIndex=%d", stallIndex)
			}
			time.Sleep(readLimitDuration)
		}
	})
}
