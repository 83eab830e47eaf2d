package backfill

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
)

func TestRequiredRateFinishesBeforeTheDeadline(t *testing.T) {
	require.InEpsilon(t, 4.5e12/2700, computeRequiredRate(4.5e12, 0, time.Hour), 1e-9)
	require.InEpsilon(t, 1e9/900, computeRequiredRate(1e9, 30*time.Minute, time.Hour), 1e-9)
	require.Equal(t, math.Inf(1), computeRequiredRate(1, 45*time.Minute, time.Hour))
	require.Equal(t, math.Inf(1), computeRequiredRate(1, 0, -time.Minute), "the epoch has inherited a passed deadline")
	require.Zero(t, computeRequiredRate(0, 2*time.Hour, time.Hour))
}

// Bug 6181: the pacer's limit on saturated cores did not depend on the remaining bytes.
func TestPacerLimitFollowsTheRemainingBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blobSize, queuedCount, unscannedCount = 1 << 30, 10, 990
		b := newTestBackfiller(t, assignmenttest.OpenStore(t, testParams))
		current, layout := b.GetRoles(), blob.Layout{Params: testParams, Size: blobSize}.WithLean(true)
		addPairs := func(isOwned bool, sources []committee.NodeID) {
			shard := 0
			for current.Partitions[0].Owned.Has(shard) != isOwned {
				shard++
			}
			b.queue = newPairQueue()
			for index := range queuedCount {
				b.queue.addPair(&missingPair{id: blob.ID{byte(index)}, slot: assignment.Slot{Shard: shard}, layout: layout, sources: sources})
			}
		}
		// getPlannedSize returns the bytes that the pacer admits in the remaining time.
		getPlannedSize := func() float64 {
			time.Sleep(rateWindow)
			b.updateRequiredRate(current, time.Now())
			b.Pacer.AddReport(time.Second)
			b.Pacer.AddWork(blobSize, 0)
			b.Pacer.GetAdmissionDelay()
			c := current.View.Committee
			return b.Pacer.GetLimit() * (targetTimeShare*c.Deadline.Sub(c.StartTime).Seconds() - b.GetEpochAge(current).Seconds())
		}
		pairSize := float64(blobSize / testParams.GetDecodeThreshold())

		addPairs(true, []committee.NodeID{"n1"})
		require.InEpsilon(t, queuedCount*pairSize, getPlannedSize(), 0.01)
		b.partitions[0].unscannedCount = unscannedCount
		require.InEpsilon(t, (queuedCount+unscannedCount)*pairSize, getPlannedSize(), 0.01)

		addPairs(true, nil)
		require.InEpsilon(t, (queuedCount+unscannedCount)*blobSize, getPlannedSize(), 0.01, "a decode fetches the whole blob")

		addPairs(false, []committee.NodeID{"n1"})
		require.Less(t, getPlannedSize(), pairSize, "a copy for the next epoch has no deadline")
	})
}

func TestOnlyASlowSourceLeavesTheDownlinkToOptionalWork(t *testing.T) {
	q, pair := newPairQueue(), &missingPair{}
	require.False(t, q.hasPendingPairs())
	q.pushPairs([]*missingPair{pair}, []committee.NodeID{"n1"}, false)
	require.True(t, q.hasPendingPairs())
	q.setLinkRates(q.sources["n1"], 600_000, 6_000_000)
	require.False(t, q.hasPendingPairs())
	q.setLinkRates(q.sources["n1"], 600_000, 0) // The usual rate is now that of this source.
	require.False(t, q.hasPendingPairs())
	q.pushPairs([]*missingPair{pair}, nil, false)
	require.True(t, q.hasPendingPairs())
}
