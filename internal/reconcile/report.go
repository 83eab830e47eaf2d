package reconcile

import (
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/wire"
)

// getProgress returns the authoritative shards of partition whose missing pairs have all been
// tried (settled), and those that lack no pair that still exists (whole). The caller holds r.mutex.
func (r *Reconciler) getProgress(current *roles, partition int) (settled, whole committee.ShardSet) {
	scan := r.partitions[partition].scan
	if !scan.isComplete || scan.key.epoch != current.getEpoch() {
		return settled, whole
	}
	for shard := range scan.key.authoritative.All() {
		counts := r.queue.slotCounts[slotKey{partition, shard}]
		if counts[stateUntried] == 0 {
			settled = settled.With(shard)
		}
		if counts[stateUntried]+counts[stateFailed] == 0 {
			whole = whole.With(shard)
		}
	}
	return settled, whole
}

// GetSettledSlots returns the slots in partitions that their sources can start to release.
func (r *Reconciler) GetSettledSlots(partitions committee.ShardSet) wire.ProgressReply {
	current := r.getRoles()
	reply := wire.ProgressReply{Stamp: wire.Stamp{Epoch: current.getEpoch()}, Settled: map[int]committee.ShardSet{}}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for partition := range partitions.All() {
		if settled, _ := r.getProgress(current, partition); !settled.IsEmpty() {
			reply.Settled[partition] = settled
		}
	}
	return reply
}

// GetReport describes the node's progress to the controller.
func (r *Reconciler) GetReport() membership.NodeReport {
	current, usage := r.getRoles(), r.config.Store.GetUsage()
	report := membership.NodeReport{
		Epoch:           current.getEpoch(),
		IncompleteSlots: map[int]committee.ShardSet{}, HeldSlots: map[int]committee.ShardSet{},
		CopiedBytes: r.metrics.restoredTotal.Load(),
		StoredBytes: usage.StoredBytes, FreeBytes: usage.FreeBytes, Writable: usage.Writable,
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for partition := range r.partitions {
		own := &current.partitions[partition]
		if r.partitions[partition].reportedEpoch == report.Epoch {
			report.SyncedPartitions = report.SyncedPartitions.With(partition)
		}
		if _, whole := r.getProgress(current, partition); whole != own.owned {
			report.IncompleteSlots[partition] = own.owned.Subtract(whole)
		}
		preCopies := own.announced.Subtract(own.sourced).Subtract(own.voted)
		if held := r.getUnreleasedShards(current, partition).Subtract(preCopies); !held.IsEmpty() {
			report.HeldSlots[partition] = held
		}
	}
	for _, counts := range r.queue.slotCounts {
		report.MissingPairs += counts[stateUntried] + counts[stateFailed]
		report.LostBlobs += counts[stateLost]
	}
	r.metrics.missingPairs.Set(float64(report.MissingPairs))
	r.metrics.lostPairs.Set(float64(report.LostBlobs))
	return report
}
