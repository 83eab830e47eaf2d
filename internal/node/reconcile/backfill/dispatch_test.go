package backfill

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
)

func TestDispatchGivesThePacerTheRequiredRateAndThePendingPairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newTestBackfiller(t, assignmenttest.OpenStore(t, testParams))
		current, pair := b.GetRoles(), &missingPair{layout: blob.Layout{Params: testParams, Size: blob.MaxSize}}
		for shard := range current.Partitions[0].Owned.All() {
			pair.slot = assignment.Slot{Shard: shard}
		}
		b.queue.addPair(pair)
		b.queue.repairCount = 1
		b.dispatchWork(t.Context(), current)
		require.Positive(t, b.Pacer.GetOptionalAdmissionDelay(), "a repair is running")

		b.queue.repairCount = 0
		time.Sleep(current.View.Committee.Deadline.Sub(current.View.Committee.StartTime))
		b.dispatchWork(t.Context(), current)
		b.Pacer.AddReport(time.Second)
		b.Pacer.AddWork(1<<30, 0)
		require.Zero(t, b.Pacer.GetOptionalAdmissionDelay(), "the pair is overdue")
	})
}
