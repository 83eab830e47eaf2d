package client

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// countSuccesses starts rate reads per second for duration, each with attemptCount attempts of modelTimeout. It returns
// the successful reads by the second of their start.
func countSuccesses(m *fleetModel, c *Client, rate int, duration time.Duration, attemptCount int) []int {
	counts := make([]int, duration/time.Second)
	var mutex sync.Mutex
	var reads sync.WaitGroup
	time.Sleep(time.Until(m.startTime))
	for number := range rate * len(counts) {
		id := m.addBlob(number)
		reads.Go(func() {
			for range attemptCount {
				ctx, cancel := context.WithTimeout(context.Background(), modelTimeout)
				_, err := c.Get(ctx, id)
				if cancel(); err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					counts[number/rate]++
					return
				}
			}
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	reads.Wait()
	time.Sleep(probeTimeout)
	return counts
}

// newLinkFault returns a client's link that serves capacity reads per second in order, abandoned ones too.
func newLinkFault(capacity time.Duration) modelFault {
	return func(m *fleetModel, response *modelResponse, elapsed time.Duration) {
		if response.body > 0 {
			m.busyTime = min(max(m.busyTime, elapsed)+time.Second/capacity, elapsed+2*modelTimeout)
		}
		response.link += max(m.busyTime-elapsed, 0)
	}
}

func TestClientKeepsItsGoodputAtTwiceItsCapacity(t *testing.T) {
	const capacity, duration, settleSeconds = 100, 40 * time.Second, 10
	for name, retryBudget := range map[string]time.Duration{"without retries": -1, "with retries": DefaultRetryBudget} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := &fleetModel{gatewayCount: 2, faultyCount: 2, fault: newLinkFault(capacity)}
				c := m.newClient(t)
				c.config.RetryBudget = retryBudget
				counts, total := countSuccesses(m, c, 2*capacity, duration, 3), 0
				for _, count := range counts[settleSeconds:] {
					total += count
				}
				t.Log(counts)
				require.Greater(t, total/len(counts[settleSeconds:]), capacity*8/10, "successes by second: %v", counts)
			})
		})
	}
}

func TestLimitEndsAfterAnOutage(t *testing.T) {
	const rate, outageDuration = 200, 5 * time.Second
	for _, test := range []struct {
		roundTrip       time.Duration
		recoverySeconds int
	}{{0, 2}, {300 * time.Millisecond, 4}, {modelTimeout * 6 / 10, 9}} {
		t.Run(test.roundTrip.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := &fleetModel{gatewayCount: 2, faultyCount: 2, fault: func(_ *fleetModel, response *modelResponse, elapsed time.Duration) {
					if response.nodes += test.roundTrip; elapsed < outageDuration {
						response.nodes = time.Hour
					}
				}}
				counts := countSuccesses(m, m.newClient(t), rate, outageDuration+time.Duration(test.recoverySeconds+2)*time.Second, 1)
				t.Log(counts)
				require.Equal(t, []int{rate, rate}, counts[len(counts)-2:], "successes by second: %v", counts)
			})
		})
	}
}

// No read times out, so the client has no limit, even though it does not retry.
func TestBurstOnASlowLinkIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &fleetModel{gatewayCount: 2, faultyCount: 2, fault: newLinkFault(100)}
		c := m.newClient(t)
		time.Sleep(modelWarmup)
		var reads sync.WaitGroup
		for number := range 1000 {
			id := m.addBlob(number)
			reads.Go(func() {
				_, err := c.Get(t.Context(), id)
				assert.NoError(t, err)
			})
		}
		reads.Wait()
		time.Sleep(probeTimeout)
	})
}

// Bug 6501. Without retries, any refusal is an error.
func TestAbandonedBatchDelaysNoUnrelatedRead(t *testing.T) {
	const roundTrip, batchTime = 800 * time.Millisecond, 600 * time.Millisecond
	type newContext func(context.Context) (context.Context, context.CancelFunc)
	withTimeout := func(timeout time.Duration) newContext {
		return func(parent context.Context) (context.Context, context.CancelFunc) {
			return context.WithTimeout(parent, timeout)
		}
	}
	withCancellation := func(parent context.Context) (context.Context, context.CancelFunc) {
		ctx, cancel := context.WithCancel(parent)
		time.AfterFunc(batchTime, cancel)
		return ctx, cancel
	}
	for name, test := range map[string]struct{ first, second newContext }{
		"cancelled, then a short deadline": {withCancellation, withTimeout(time.Second)},
		"timed out, then no deadline":      {withTimeout(batchTime), context.WithCancel},
		"timed out, then a long deadline":  {withTimeout(batchTime), withTimeout(10 * batchTime)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := &fleetModel{gatewayCount: 2, faultyCount: 2, fault: func(_ *fleetModel, response *modelResponse, _ time.Duration) {
					response.nodes += roundTrip
				}}
				c := m.newClient(t)
				time.Sleep(modelWarmup)
				countFailures := func(getContext newContext) int64 {
					ctx, cancel := getContext(t.Context())
					defer cancel()
					var reads sync.WaitGroup
					var failureCount atomic.Int64
					for number := range 200 {
						id := m.addBlob(number)
						reads.Go(func() {
							if _, err := c.Get(ctx, id); err != nil {
								failureCount.Add(1)
							}
						})
					}
					reads.Wait()
					return failureCount.Load()
				}
				require.EqualValues(t, 200, countFailures(test.first))
				assert.Zero(t, countFailures(test.second))
				time.Sleep(probeTimeout)
			})
		})
	}
}

func TestSlowConsumersAndStuckReadsDoNotFillTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStuck atomic.Bool
		m := &fleetModel{gatewayCount: 2, faultyCount: 2, fault: func(_ *fleetModel, response *modelResponse, _ time.Duration) {
			if isStuck.Load() {
				response.nodes = time.Hour
			}
		}}
		c, id := m.newClient(t), m.addBlob(1000)
		c.config.RetryBudget = DefaultRetryBudget
		time.Sleep(modelWarmup)
		isStuck.Store(true)
		var reads sync.WaitGroup
		startStuckReads := func(ctx context.Context) {
			for range 100 {
				reads.Go(func() { _, _ = c.Get(ctx, id) })
			}
		}
		const expiredTimeout = DefaultStallTimeout / 3
		ctx, cancel := context.WithTimeout(t.Context(), expiredTimeout)
		defer cancel()
		startStuckReads(ctx)
		reads.Wait()
		ctx, cancel = context.WithTimeout(t.Context(), 2*expiredTimeout-time.Millisecond) // The limit applies to no longer one.
		startStuckReads(ctx)
		synctest.Wait()
		require.Equal(t, minReadLimit, c.readLimiter.waitingCount)
		isStuck.Store(false)

		readers, startTime := make([]*RangeReader, 1000), time.Now()
		var opens sync.WaitGroup
		for index := range readers {
			opens.Go(func() {
				var err error
				readers[index], err = c.OpenRange(ctx, id, 0, ToEnd)
				assert.NoError(t, err)
			})
		}
		opens.Wait()
		require.Less(t, time.Since(startTime), DefaultStallTimeout/2)
		for _, reader := range readers {
			content, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.Equal(t, "1000", string(content))
		}
		cancel()
		reads.Wait()
		require.Zero(t, c.readLimiter.waitingCount)
		time.Sleep(probeTimeout)
	})
}
