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

// saturateCores reports a core delay of 1 s to the pacers of nodes, until cancel is called.
func (s script) saturateCores(nodes string) (cancel func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	for _, name := range nodes {
		pacer := s.getNode(name).process.Load().endpoint.GetBackgroundPacer()
		go func() {
			for wait.Sleep(ctx, 20*time.Millisecond) {
				pacer.AddReport(time.Second)
			}
		}()
	}
	return cancel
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
		defer s.saturateCores("AB")()
		s.advanceTime(2 * time.Second)
		requestCount := s.countMessages(func(m message) bool { return m.isPrimaryRequest() && !m.isTo("AB") })
		s.requireConverged(2 * time.Minute)
		require.EqualValues(s.t, blobCount*groupCount*s.params.GetDecodeThreshold(), requestCount.Load())
	})
}

// Node A lacks 16 pairs of one blob. The pacer's minimum rate covers one decode in 28 to 33 s, depending on GOMAXPROCS,
// and 16 decodes in 48 s or more.
func TestPacerDelaysNoPairThatNeedsNoDecode(t *testing.T) {
	t.Parallel()
	for name, isDeleted := range map[string]bool{"supplied by a shared decode": false, "deleted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newScriptConfig(blob.DefaultStripeSize)
			config.params.ShardCount, config.standbyCount, config.layout = 64, 0, membership.LayoutLean
			runWorld(t, config, func(w *world) {
				s := newScript(w)
				stored := s.storeLargeBlobs(1, s.params.GetGroupSize()+1)[0]
				// Node A queues the pairs before the deletion, but otherwise learns of the blob only on saturated cores.
				s.refuseMessages(func(m message) bool { return m.isTransfer() || !isDeleted && m.isFrom("A") && m.isTo("BCD") })
				s.wipeNode('A')
				s.advanceTime(time.Second)
				defer s.saturateCores("A")()
				s.advanceTime(2 * time.Second)
				if isDeleted {
					require.Equal(s.t, http.StatusNoContent, s.writer.deleteBlob(stored))
				}
				s.clearFilter()
				s.requireConverged(42 * time.Second)
			})
		})
	}
}
