package download

import (
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/wire"
)

// offerLargeReads starts count whole reads, one per interval. Each takes 6 ms of all uplinks.
func (c *testCluster) offerLargeReads(waitGroup *sync.WaitGroup, count int, interval time.Duration) (longest *time.Duration) {
	var mutex sync.Mutex
	longest = new(time.Duration)
	for range count {
		waitGroup.Go(func() {
			duration := c.measureRange(wire.MaxReadStripes)
			mutex.Lock()
			defer mutex.Unlock()
			*longest = max(*longest, duration)
		})
		time.Sleep(interval)
	}
	return longest
}

func (c *testCluster) measureRange(stripeCount int) time.Duration {
	start := time.Now()
	require.NoError(c.t, c.fetchRange(Request{StripeCount: stripeCount}))
	return time.Since(start)
}

func TestBacklogOfLargeReadsDoesNotDelayASmallOne(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		require.Zero(t, testutil.ToFloat64(c.downloader.metrics.deferrals))
		var waitGroup sync.WaitGroup
		longest := c.offerLargeReads(&waitGroup, 50, time.Millisecond)
		require.Less(t, c.measureRange(2), 100*time.Millisecond, "the backlog is 250 ms")
		waitGroup.Wait()
		require.Less(t, *longest, 400*time.Millisecond, "the uplinks stay busy, so no deferral lasts its 500 ms")
	})
}

func TestDeferralEndsInLastingOverloadAndResumesAfterIt(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		var waitGroup sync.WaitGroup
		longest := c.offerLargeReads(&waitGroup, 250, 3*time.Millisecond)
		c.offerLargeReads(&waitGroup, 100, 6*time.Millisecond)
		deferralCount := testutil.ToFloat64(c.downloader.metrics.deferrals)
		c.offerLargeReads(&waitGroup, 20, 6*time.Millisecond)
		assert.Equal(t, deferralCount, testutil.ToFloat64(c.downloader.metrics.deferrals))
		waitGroup.Wait()
		require.Less(t, *longest, 1100*time.Millisecond, "the backlog is 750 ms plus hedges")

		c.offerLargeReads(&waitGroup, 20, time.Millisecond)
		waitGroup.Wait()
		require.Greater(t, testutil.ToFloat64(c.downloader.metrics.deferrals), deferralCount)
	})
}

func TestOverloadedGatewayDefersNothing(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		var waitGroup sync.WaitGroup
		defer waitGroup.Wait()
		c.offerLargeReads(&waitGroup, 50, time.Millisecond)
		time.Sleep(20 * time.Millisecond)
		deferralCount := testutil.ToFloat64(c.downloader.metrics.deferrals)
		require.Positive(t, deferralCount)
		require.NoError(t, c.fetchRange(Request{StripeCount: wire.MaxReadStripes, IsOverloaded: true}))
		require.Equal(t, deferralCount, testutil.ToFloat64(c.downloader.metrics.deferrals))
	})
}

func TestQueueTrendRisesOnlyInABurst(t *testing.T) {
	const queueDelay = 10 * time.Millisecond
	trend, now := queueTrend{}, time.Unix(0, 0)
	addSamples := func(count int, interval, delay time.Duration) time.Duration {
		for range count {
			now = now.Add(interval)
			trend = trend.addSample(now, delay)
		}
		return trend.getRise()
	}
	require.Less(t, addSamples(10, time.Second, queueDelay), queueDelay/5, "single large fetches")
	require.Greater(t, addSamples(30, probeScanInterval, queueDelay), queueDelay*4/5, "a burst")
	require.Zero(t, addSamples(1, time.Second, 0), "the first sample after an idle second")
	require.Less(t, addSamples(2000, probeScanInterval, queueDelay), queueDelay/100, "steady load")
}

func TestQueueBelowTheLimitDefersOnlyWhileItRises(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		const queueDelay = minQueueLimit / 2
		f := newFetch(t.Context(), c.downloader, Request{ID: c.record.ID}, nil)
		defer f.close()
		s := &selector{estimates: slices.Repeat([]estimate{{linkRate: policyLinkRate, queueSeconds: queueDelay.Seconds()}}, len(c.nodes))}
		c.downloader.conditions.Store(&conditions{queueTrend: queueTrend{shortMean: queueDelay, longMean: queueDelay}})
		require.True(t, math.IsInf(f.getStripeLimit(s), 1))
		c.downloader.conditions.Store(&conditions{queueTrend: queueTrend{shortMean: queueDelay}})
		require.Less(t, f.getStripeLimit(s), float64(policyStripeCount))
	})
}
