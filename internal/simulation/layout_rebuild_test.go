package simulation

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/membership"
)

// The uploads on unlimited links raise each node's credit rate far above the rate of its link during the rebuild.
func TestLeanRebuildBuildsNoQueueOnTheDownlinks(t *testing.T) {
	t.Parallel()
	const linkRate = 2_000_000
	config := newScriptConfig(blob.DefaultStripeSize)
	config.nodeCount, config.standbyCount, config.layout = 4, 0, membership.LayoutLean
	runWorld(t, config, func(w *world) {
		s := newScript(w)
		w.network.SetDelay(100*time.Microsecond, 200*time.Microsecond)
		s.storeLargeBlobs(4, s.params.GetGroupSize()+1)
		small := s.storeBlob(0)
		for _, n := range w.nodes {
			w.network.SetDownlinkRate(n.peer.ID, linkRate)
		}
		s.getNode('A').stop()
		s.advanceTime(10 * time.Second)
		requestCount := s.countMessages(message.isPrimaryRequest)
		s.applyChange(control.Change{DeclareLost: getNodeIDs("A"), IsForced: true})
		// Unlike a read, an extension needs all three nodes, so it waits for the longest downlink queue.
		var longest time.Duration
		for range 100 {
			startTime := time.Now()
			require.Equal(s.t, http.StatusOK, s.writer.extendBlob(small, time.Hour))
			longest = max(longest, time.Since(startTime))
			time.Sleep(50 * time.Millisecond)
		}
		require.Positive(s.t, requestCount.Load())
		require.Less(s.t, longest, 200*time.Millisecond)
	})
}

// At bandwidth.MinBackgroundRate one decode would take longer than repair.ClaimTimeout.
func TestLeanRebuildEndsOnSaturatedCores(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.DefaultStripeSize)
	config.params.ShardCount, config.nodeCount, config.layout = 10, 10, membership.LayoutLean
	runWorld(t, config, func(w *world) {
		const blobCount, groupCount = 6, 3
		s := newScript(w)
		s.storeLargeBlobs(blobCount, (groupCount-1)*s.params.GetGroupSize()+1000)
		s.refuseMessages(message.isTransfer)
		s.wipeNode('A')
		s.wipeNode('B')
		s.advanceTime(time.Second)
		ctx, cancel := context.WithCancel(s.t.Context())
		defer cancel()
		for _, name := range "AB" {
			pacer := s.getNode(name).process.Load().endpoint.GetBackgroundPacer()
			go func() {
				for wait.Sleep(ctx, 20*time.Millisecond) {
					pacer.AddReport(time.Second)
				}
			}()
		}
		s.advanceTime(2 * time.Second)
		requestCount := s.countMessages(func(m message) bool { return m.isPrimaryRequest() && !m.isTo("AB") })
		s.requireConverged(2 * time.Minute)
		require.EqualValues(s.t, blobCount*groupCount*s.params.GetDecodeThreshold(), requestCount.Load())
	})
}
