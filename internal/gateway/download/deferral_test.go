package download

import (
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/wire"
)

func TestBacklogOfLargeReadsDoesNotDelayASmallOne(t *testing.T) {
	for _, test := range []struct{ mayDefer, hasRecord bool }{{true, false}, {true, true}, {false, false}} {
		runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
			measureRange := func(stripeCount int) time.Duration {
				startTime := time.Now()
				request := Request{StripeCount: stripeCount, MayDefer: test.mayDefer, Deadline: startTime.Add(time.Second)}
				if test.hasRecord {
					request.Record = &c.record
				}
				assert.NoError(t, c.fetchRange(request))
				return time.Since(startTime)
			}
			var waitGroup sync.WaitGroup
			defer waitGroup.Wait()
			for range 50 { // Each takes 6 ms of all uplinks.
				waitGroup.Go(func() { assert.Less(t, measureRange(wire.MaxReadStripes), 400*time.Millisecond) })
				time.Sleep(time.Millisecond)
			}
			require.Equal(t, test.mayDefer, measureRange(2) < 100*time.Millisecond, "the backlog is 250 ms")
			waitGroup.Wait()
			require.Zero(t, c.downloader.deferredCount.Load())
		})
	}
}

// Bug 5740: in a backlog, a read of unknown size asked for one stripe and then for the rest, and was deferred from three.
func TestBacklogDefersNoSmallReadAndAddsNoRequests(t *testing.T) {
	for stripeCount, roundCount := range map[int]float64{2: 1, 4: 2} {
		runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
			typical := *c.downloader.stats.Load()
			typical.linkRate, typical.requestCost = policyLinkRate, limitedRequestCost
			typical.queueTrend.shortMean.SetValue(time.Now(), 1)
			c.downloader.stats.Store(&typical)
			initialCount := testutil.ToFloat64(c.downloader.metrics.requests)
			require.NoError(t, c.fetchRange(Request{
				FirstStripe: policyStripeCount - stripeCount, StripeCount: wire.MaxReadStripes,
				MayDefer: true, Deadline: time.Now().Add(time.Second),
			}))
			require.LessOrEqual(t, testutil.ToFloat64(c.downloader.metrics.requests)-initialCount, roundCount*(testMaxFaulty+1))
			require.Zero(t, testutil.ToFloat64(c.downloader.metrics.deferrals))
		})
	}
}

func TestBacklogFromFailedNodesDefersNothing(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		c.editNodes(0, 2*len(c.nodes)/5, func(b *behavior) { b.isFailing = true })
		require.NoError(t, c.fetchRange(Request{StripeCount: wire.MaxReadStripes}))
		var waitGroup sync.WaitGroup
		for range 50 {
			request := Request{StripeCount: wire.MaxReadStripes, MayDefer: true, Deadline: time.Now().Add(time.Second)}
			waitGroup.Go(func() { assert.NoError(t, c.fetchRange(request)) })
			time.Sleep(time.Millisecond)
		}
		waitGroup.Wait()
		require.Zero(t, testutil.ToFloat64(c.downloader.metrics.deferrals))
	})
}

func TestRisingResponseTimeDefersLargeReadsOnlyUntilItIsSteady(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		countDeferrals := func(duration time.Duration) float64 {
			initialCount := testutil.ToFloat64(c.downloader.metrics.deferrals)
			var waitGroup sync.WaitGroup
			for index := range duration / (10 * time.Millisecond) {
				request := Request{StripeCount: 1, MayDefer: true, Deadline: time.Now().Add(time.Second)}
				if index%20 == 0 {
					request.StripeCount = wire.MaxReadStripes
				}
				waitGroup.Go(func() { assert.NoError(t, c.fetchRange(request)) })
				time.Sleep(10 * time.Millisecond)
			}
			waitGroup.Wait()
			return testutil.ToFloat64(c.downloader.metrics.deferrals) - initialCount
		}
		require.Zero(t, countDeferrals(time.Second))
		c.editNodes(0, len(c.nodes), func(b *behavior) { b.statusDelay = 30 * time.Millisecond })
		require.Positive(t, countDeferrals(6*time.Second))
		require.Zero(t, countDeferrals(time.Second))
	})
}
