package download

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// These tests measure the virtual time of a synctest bubble, which does not depend on the machine.

const (
	policyStripeCount = 8
	// policyLinkRate sends a sliver of 11 KB in 2 ms.
	policyLinkRate = 5_500_000
	// policySliverCount is the number of slivers that one read needs.
	policySliverCount = policyStripeCount * (testMaxFaulty + 1)
)

// runWithLinks runs test on 16 nodes whose uplinks have the given rate, after enough reads to measure them.
func runWithLinks(t *testing.T, bytesPerSecond int, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		params := blob.Params{ShardCount: 16, PartitionCount: 1, StripeSize: 64 << 10}
		c := newTestCluster(t, params, 16, policyStripeCount*params.StripeSize)
		for _, node := range c.nodes {
			c.network.SetUplinkRate(string(node.id), bytesPerSecond)
		}
		c.measureReads(10)
		c.countTraffic(16)
		test(t, c)
	})
}

// measureReads reads the blob readCount times, 50 ms apart, and returns the longest duration.
func (c *testCluster) measureReads(readCount int) (longest time.Duration) {
	for range readCount {
		start := time.Now()
		require.NoError(c.t, c.fetchRange(Request{StripeCount: wire.MaxReadStripes}))
		longest = max(longest, time.Since(start))
		time.Sleep(50 * time.Millisecond)
	}
	return longest
}

func TestSlowLinksSplitAReadOverAllNodesWithoutSpares(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		require.Less(t, c.measureReads(10), 9*time.Millisecond, "six nodes would take 16 ms")
		_, sliverCount := c.countTraffic(16)
		require.Equal(t, 10*policySliverCount, sliverCount)
	})
}

func TestFastLinksUseOneRequestPerShard(t *testing.T) {
	runWithLinks(t, 1000*policyLinkRate, func(t *testing.T, c *testCluster) {
		c.measureReads(10)
		readCount, _ := c.countTraffic(16)
		require.Equal(t, 10*(testMaxFaulty+1), readCount)
	})
}

func TestSlowNodeIsAvoidedUntilAProbeFindsItRecovered(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		// Only a queue lets the nodes measure their links. Until then they report a guess, which skews their shares.
		var group sync.WaitGroup
		for range 40 {
			group.Go(func() { assert.NoError(t, c.fetchRange(Request{StripeCount: wire.MaxReadStripes})) })
		}
		group.Wait()
		c.measureReads(40)

		c.network.SetUplinkRate("n0", policyLinkRate/20)
		require.Less(t, c.measureReads(5), 50*time.Millisecond, "its share would take 120 ms")
		require.Less(t, c.measureReads(100), 11*time.Millisecond)
		require.Equal(t, []committee.NodeID{"n0"}, c.downloader.getSlowNodes())

		c.network.SetUplinkRate("n0", policyLinkRate)
		c.measureReads(100)
		c.countTraffic(1)
		c.measureReads(10)
		_, sliverCount := c.countTraffic(1)
		require.GreaterOrEqual(t, sliverCount, 20)
		require.Empty(t, c.downloader.getSlowNodes())
	})
}

func TestStalledNodeDelaysOneReadByTheHedgeDelay(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		c.network.Pause("n0")
		require.Less(t, c.measureReads(1), 2*minHedgeDelay)
		require.Less(t, c.measureReads(50), 11*time.Millisecond)
	})
}

func TestSlowRepliesInThePastDoNotPostponeAHedge(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		c.editAllNodes(func(b *behavior) { b.statusDelay = requestTimeout / 3 })
		c.measureReads(60)
		require.Equal(t, requestTimeout, c.downloader.stats.Load().hedgeDelay)

		c.editAllNodes(func(b *behavior) { b.statusDelay = 0 })
		for _, node := range c.nodes[:testMaxFaulty] {
			c.network.Pause(string(node.id))
		}
		duration := c.measureReads(1)
		require.GreaterOrEqual(t, duration, maxHedgeDelay)
		require.Less(t, duration, requestTimeout)
	})
}

func TestNodeWithoutPairsIsAvoided(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		c.editNodes(0, 1, func(b *behavior) { b.held = committee.ShardSet{} })
		c.measureReads(40)
		readCount, _ := c.countTraffic(1)
		require.Less(t, readCount, 10)
	})
}

func TestShortFreezeOfAllNodesCausesNoHedges(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		c.editAllNodes(func(b *behavior) { b.statusDelay = requestTimeout / 2 })
		var reads sync.WaitGroup
		for range 20 {
			reads.Go(func() { require.NoError(t, c.fetchRange(Request{StripeCount: policyStripeCount, Record: &c.record})) })
		}
		time.Sleep(requestTimeout/2 - time.Millisecond)
		readCount, _ := c.countTraffic(16)
		require.LessOrEqual(t, readCount, 20*16)
		reads.Wait()
	})
}

func TestBudgetAllowsItsShareAndRecovers(t *testing.T) {
	var b budget
	now, spentBytes := time.Now(), 0
	b.addRequestedBytes(now, 100<<20)
	for b.trySpend(now, 1<<20) {
		spentBytes += 1 << 20
	}
	require.Equal(t, 10<<20+budgetFloorBytes, spentBytes)
	require.True(t, b.trySpend(now.Add(budgetTimeConstant), 1))
}

func TestEndedRequestsLeaveNoCharge(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		c.editNodes(0, 3, func(b *behavior) { b.isSilent = true })
		c.editNodes(3, 6, func(b *behavior) { b.isFailing = true })
		c.editNodes(6, 9, func(b *behavior) { b.editSliver = func(data []byte) []byte { return append(data, 0) } })
		c.measureReads(20)
		time.Sleep(2 * probeTimeout)
		for id, state := range c.downloader.routes.Load().nodes {
			state.mutex.Lock()
			require.Zero(t, [3]int{state.readBytes, state.streamBytes, state.transferCount}, id)
			state.mutex.Unlock()
		}
	})
}

func TestBlobsOfOneStripeCauseNoRequestsForOtherStripes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		params := blob.Params{ShardCount: 16, PartitionCount: 1, StripeSize: 64 << 10}
		c := newTestCluster(t, params, 16, params.StripeSize)
		for _, node := range c.nodes {
			c.network.SetUplinkRate(string(node.id), policyLinkRate/4)
		}
		c.downloader.stripeCounts.steps.Store((maxAssumedStripeCount - 1) * medianStepsPerStripe)
		c.measureReads(2 * medianStepsPerStripe)
		c.countTraffic(16)
		c.measureReads(10)
		readCount, _ := c.countTraffic(16)
		require.Equal(t, 10*(testMaxFaulty+1), readCount)
	})
}

func TestReportedLinkRateLimitsTheRateOfBursts(t *testing.T) {
	getRate := func(sampledRate, reportedRate int) float64 {
		n := &node{sampleBytes: float64(sampledRate), sampleSeconds: 1, report: rpc.QueueReport{BytesPerSecond: reportedRate}}
		return 1 / n.getEstimate(time.Now(), rpc.ClassRead, &clusterStats{linkRate: 1000}).secondsPerByte
	}
	require.InEpsilon(t, 2000, getRate(5000, 2000), 1e-9)
	require.InEpsilon(t, 1000, getRate(5000, 100), 1e-9, "a recovered node still reports its former rate")
	require.InEpsilon(t, 100, getRate(100, 1000), 1e-9, "a slow disk shows only in the samples")
	require.InEpsilon(t, 5000, getRate(5000, 0), 1e-9, "the link is not the bottleneck")
}

func TestCorrectedChargeEndsWithItsRequest(t *testing.T) {
	var m meter
	n, now := new(node), time.Now()
	m.startRequest(n, now, rpc.ClassRead, 1000)
	m.setExpectedBytes(5000)
	require.Equal(t, 5000, n.readBytes)
	m.finishRequest(now, false)
	m.setExpectedBytes(7000)
	require.Zero(t, n.readBytes)
}

func TestDistantNodesAnswerAWholeReadInOneRoundTrip(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	for _, stripeCount := range []int{1, 2, 4, 16} {
		synctest.Test(t, func(t *testing.T) {
			params := blob.Params{ShardCount: 16, PartitionCount: 1, StripeSize: 64 << 10}
			c := newTestCluster(t, params, 16, stripeCount*params.StripeSize)
			c.network.SetDelay(roundTrip/2, roundTrip/2)
			for _, node := range c.nodes {
				c.network.SetUplinkRate(string(node.id), policyLinkRate)
			}
			c.measureReads(30)
			c.countTraffic(16)
			c.downloader.stripeCounts.steps.Store(0) // as if most blobs had one stripe
			require.Less(t, c.measureReads(1), roundTrip+time.Duration(stripeCount+1)*2*time.Millisecond)
			readCount, _ := c.countTraffic(16)
			require.LessOrEqual(t, readCount, min(stripeCount+1, 3)*(testMaxFaulty+1))
		})
	}
}

func TestBacklogAtAllNodesCausesFewHedges(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		const readCount = 40
		downloaders := make([]*Downloader, 8)
		for index := range downloaders {
			config := c.downloader.config
			config.Seed, config.Registerer = uint64(index), nil
			c.downloader = New(config)
			c.measureReads(10)
			downloaders[index] = c.downloader
		}
		c.countTraffic(16)
		var group sync.WaitGroup
		for index := range readCount {
			group.Go(func() {
				request := Request{ID: c.record.ID, StripeCount: policyStripeCount, Class: rpc.ClassRead, StartTime: time.Now()}
				_, err := downloaders[index%len(downloaders)].Fetch(t.Context(), request, discardSink{})
				assert.NoError(t, err)
			})
			time.Sleep(3 * time.Millisecond)
		}
		group.Wait()
		_, sliverCount := c.countTraffic(16)
		require.Less(t, sliverCount, readCount*policySliverCount*11/10)
	})
}

func TestLastRequestOfAFetchIsHedgedBeforeTheHedgeDelay(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		c.network.Pause("n0")
		require.Less(t, c.measureReads(1), c.downloader.stats.Load().hedgeDelay)
	})
}

// Bug 508. The delay is that of busy cores, which no node reports, and it begins before any fetch has ended.
func TestSuddenDelayOfAllNodesCausesNoHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, blob.Params{ShardCount: 64, PartitionCount: 1, StripeSize: 64 << 10}, 64, 1000)
		c.editNodes(0, len(c.nodes), func(b *behavior) { b.statusDelay = 2 * time.Millisecond })
		c.measureReads(10)
		c.editNodes(0, len(c.nodes), func(b *behavior) { b.statusDelay = 14 * time.Millisecond })
		c.editNodes(0, 6, func(b *behavior) { b.statusDelay = 24 * time.Millisecond })
		var reads sync.WaitGroup
		for range 6 {
			reads.Go(func() { assert.NoError(t, c.fetchRange(Request{StripeCount: 1})) })
		}
		reads.Wait()
		require.Zero(t, testutil.ToFloat64(c.downloader.metrics.lateRequests))
	})
}
