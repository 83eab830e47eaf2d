package download

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestCopyTimeComesFromCopiesUnlessLinksAreLimited(t *testing.T) {
	const copySize = 200_000
	var d Downloader
	now, holder, typical := time.Now(), new(node), initialStats
	holder.busyTime = now.Add(-5 * time.Millisecond)
	holder.addSample(now, 10_000)
	getSeconds := func(now time.Time) float64 {
		mean := d.copyRate.addSample(now, 0, 0, copyRateTimeConstant)
		return copySize * holder.getCopyEstimate(now, rpc.ClassRead, &typical, mean).secondsPerByte
	}
	require.Less(t, getSeconds(now), 0.001, "a sliver's wait for a core is not multiplied")

	d.addCopySample(holder, 40*time.Millisecond, copySize)
	require.InEpsilon(t, 0.04, getSeconds(now), 0.01, "a limit that the node cannot see")
	require.Less(t, getSeconds(now.Add(10*copyRateTimeConstant)), 0.001)

	typical.linkRate = 2e6
	require.InEpsilon(t, 0.1, getSeconds(now), 0.01)
}

// On a faster link the copy is one indivisible write, which only the kernel lets other connections overtake.
// TestSliverWaitsForAtMostOneCopyOnItsConnection bounds that wait.
func TestLaterSliverOvertakesACopyOnALimitedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const copySize, linkRate, copyTime = 120_000, 12_000_000, 10 * time.Millisecond
		params := blob.Params{ShardCount: 64, PartitionCount: 1, StripeSize: blob.DefaultStripeSize}
		c := newTestCluster(t, params, params.ShardCount, copySize)
		c.downloader.stats.Store(&clusterStats{linkRate: linkRate})
		request := Request{ID: c.record.ID, Record: &c.record, StripeCount: 1, Class: rpc.ClassRead}
		holder, isFaster := c.downloader.SelectCopyHolder(request, copyTime)
		require.True(t, isFaster)
		c.network.SetUplinkRate(string(holder.GetMember().ID), linkRate)
		readCopy := func() {
			request.StartTime = time.Now()
			_, err := c.downloader.ReadCopy(t.Context(), holder, request, time.Second)
			assert.NoError(t, err)
		}
		for range 20 { // The holder learns its rate.
			readCopy()
		}
		var copies sync.WaitGroup
		defer copies.Wait()
		copies.Go(readCopy)
		time.Sleep(time.Millisecond)
		startTime := time.Now()
		_, err := c.downloader.config.Client.Endpoint.Call(t.Context(), wire.GetTarget(holder.GetMember()), rpc.Request{
			Method: wire.MethodRead, Class: rpc.ClassRead, Priority: startTime.UnixNano(),
			Header: codec.Marshal(wire.ReadRequest{
				ID: c.record.ID, StripeCount: 1, Masks: []wire.StripeMask{{Shard: wire.GetCopyShard(params, c.record.ID), Stripes: 1}},
			}),
		})
		require.ErrorContains(t, err, "more than one part")
		require.Less(t, time.Since(startTime), copyTime*2/3)
	})
}

func TestHolderIsAskedUnlessItsRateIsFarBelowTheTypicalOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.DefaultStripeSize}, 4, 200_000)
		c.downloader.stats.Store(&clusterStats{linkRate: 20e6})
		request := Request{ID: c.record.ID, Record: &c.record, StripeCount: 1, Class: rpc.ClassRead}
		holder, _ := c.downloader.SelectCopyHolder(request, 0)
		require.Equal(t, 320_000, holder.maxSize)
		holder, _ = c.downloader.SelectCopyHolder(request, 12*time.Millisecond)
		require.Equal(t, 480_000, holder.maxSize, "slow slivers justify a longer queue")
		for reportedRate, isExpected := range map[int]bool{9e6: true, 2e6: false} {
			holder.peer.node.report.BytesPerSecond = reportedRate
			_, isFaster := c.downloader.SelectCopyHolder(request, 0)
			require.Equal(t, isExpected, isFaster, reportedRate)
		}
	})
}

// Bugs 6061 and 7840.
func TestGatewayThatIsShortOfCPUTimeKeepsAskingForCopies(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip, replyDelay time.Duration
		isExpected            bool
	}{
		"short path":                      {2 * time.Millisecond, 0, true},
		"short path, starved since start": {2 * time.Millisecond, 20 * time.Millisecond, true},
		"long path":                       {20 * time.Millisecond, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.DefaultStripeSize}, 4, 200_000)
				c.network.SetDelay(test.roundTrip/2, test.roundTrip/2)
				c.editAllNodes(func(b *behavior) { b.statusDelay = test.replyDelay })
				request := Request{ID: c.record.ID, StripeCount: 1, Class: rpc.ClassRead}
				for range 12 {
					for range 10 {
						c.requireOutcome(nil)
					}
					_, isFaster := c.downloader.SelectCopyHolder(request, 4*(test.roundTrip+test.replyDelay)+20*time.Millisecond)
					require.Equal(t, test.isExpected, isFaster)
					time.Sleep(time.Minute)
				}
			})
		})
	}
}

func TestGatewayFollowsAChangeOfThePathToTheCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.DefaultStripeSize}, 4, 200_000)
		request := Request{ID: c.record.ID, StripeCount: 1, Class: rpc.ClassRead}
		selectAfterReads := func(roundTrip, replyDelay time.Duration) bool {
			c.network.SetDelay(roundTrip/2, roundTrip/2)
			c.editAllNodes(func(b *behavior) { b.statusDelay = replyDelay })
			for range 10 {
				c.requireOutcome(nil)
				time.Sleep(time.Second)
			}
			_, isFaster := c.downloader.SelectCopyHolder(request, 4*(roundTrip+replyDelay)+20*time.Millisecond)
			return isFaster
		}
		require.False(t, selectAfterReads(20*time.Millisecond, 0), "a long path")
		require.True(t, selectAfterReads(2*time.Millisecond, 0), "the path has become short")
		require.True(t, selectAfterReads(2*time.Millisecond, 20*time.Millisecond), "slivers would take even more CPU time")
		require.False(t, selectAfterReads(20*time.Millisecond, 0), "the path has changed")
	})
}
