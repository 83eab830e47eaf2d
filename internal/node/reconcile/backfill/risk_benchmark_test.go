package backfill

import (
	"testing"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
)

// BenchmarkRepairSelection takes batches from a full queue, and returns them to its end.
func BenchmarkRepairSelection(b *testing.B) {
	params := blob.Params{ShardCount: 10, PartitionCount: 256, StripeSize: 16 << 10}
	for name, selectBatch := range map[string]func(*pairQueue) []queuedGroup{
		"riskiest": (*pairQueue).takeRepairBatch, "urgent": (*pairQueue).takeUrgentBatch,
	} {
		b.Run(name, func(b *testing.B) {
			queue := newPairQueue()
			queue.risk.absentCounts = make([]int, params.PartitionCount)
			for index := range maxUntriedPairs {
				slot := assignment.Slot{Partition: index * params.PartitionCount / maxUntriedPairs}
				queue.pushPairs([]*missingPair{{slot: slot, layout: blob.Layout{Params: params, Size: 1000}}}, nil, false)
			}
			for b.Loop() {
				queue.pushRepairs(selectBatch(queue), false)
				queue.repairCount = 0
			}
		})
	}
}
