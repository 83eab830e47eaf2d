package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusalIsDelayedWithinItsBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(1<<30, nil)
		for _, expected := range []time.Duration{OverloadTimeout, maxRefusalDelay} {
			startTime := time.Now()
			l.DelayRefusal(t.Context(), startTime)
			require.Equal(t, expected, time.Since(startTime))
			for len(l.refusalSlots) < cap(l.refusalSlots) {
				l.refusalSlots <- struct{}{}
			}
		}
	})
}

// The goroutine of the test stands for a fetch, which waits for the only core several times.
func TestRefusalsDoNotQueueBeforeAFetch(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const refusalCount, wakeCount = 5000, 10
		l, arrivalTime := New(1<<30, nil), time.Now()
		var sentCount atomic.Int64
		var refusals sync.WaitGroup
		for range refusalCount {
			refusals.Go(func() {
				l.DelayRefusal(t.Context(), arrivalTime)
				sentCount.Add(1)
			})
		}
		time.Sleep(OverloadTimeout)
		for range wakeCount {
			runtime.Gosched()
		}
		earlierCount := sentCount.Load()
		refusals.Wait()
		require.Less(t, earlierCount, int64(refusalCount/5), "refusals that were sent before the fetch ended")
	})
}
