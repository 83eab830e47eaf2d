package reconcile

import (
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/wire"
)

// progress classifies the authoritative shards of a partition.
type progress struct {
	// settled is the shards whose missing pairs have all been tried.
	settled committee.ShardSet
	// restored is the shards that lack no pair that can be rebuilt; lost, those of them that lack another.
	restored, lost committee.ShardSet
}

// getProgress requires r.mutex.
func (r *Reconciler) getProgress(current *roles, partition int) (result progress) {
	state := &r.partitions[partition]
	if !state.scan.isComplete || state.scan.key.epoch != current.getEpoch() {
		return result
	}
	var unqueued committee.ShardSet
	for _, shards := range state.unqueued {
		unqueued = unqueued.Union(shards)
	}
	for shard := range state.scan.key.authoritative.All() {
		counts := r.queue.slotCounts[slotKey{partition, shard}]
		if counts[stateUntried] > 0 {
			continue
		}
		result.settled = result.settled.With(shard)
		if counts[stateFailed] > 0 || unqueued.Has(shard) || state.scan.isOutdated {
			continue
		}
		if result.restored = result.restored.With(shard); counts[stateLost] > 0 {
			result.lost = result.lost.With(shard)
		}
	}
	return result
}

// getMissingShards returns the owned shards for which blob id needs a pair and has none.
func (r *Reconciler) getMissingShards(id blob.ID) committee.ShardSet {
	current := r.getRoles()
	entry, err := r.config.Store.GetEntry(id)
	if err == nil && !r.getRetention(current).isRetained(entry.Record) {
		return committee.ShardSet{}
	}
	return current.partitions[r.params.GetPartition(id)].owned.Subtract(entry.GetShards())
}

// setUnqueuedShards makes the report count shards as incomplete before their pairs of blob id are
// queued. The caller holds r.mutex.
func (r *Reconciler) setUnqueuedShards(id blob.ID, shards committee.ShardSet) {
	state := &r.partitions[r.params.GetPartition(id)]
	wasEmpty := len(state.unqueued) == 0
	switch {
	case shards.IsEmpty():
		delete(state.unqueued, id)
	case wasEmpty:
		state.unqueued = map[blob.ID]committee.ShardSet{id: shards}
	default:
		state.unqueued[id] = shards
	}
	if isEmpty := len(state.unqueued) == 0; isEmpty != wasEmpty && state.scan.isComplete {
		r.config.Agent.ReportNow()
	}
}

// GetSettledSlots returns the slots in partitions that their sources can start to release.
func (r *Reconciler) GetSettledSlots(partitions committee.ShardSet) wire.ProgressReply {
	current := r.getRoles()
	reply := wire.ProgressReply{Stamp: wire.Stamp{Epoch: current.getEpoch()}, Settled: map[int]committee.ShardSet{}}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for partition := range partitions.All() {
		if settled := r.getProgress(current, partition).settled; !settled.IsEmpty() {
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
		LostSlots:   map[int]committee.ShardSet{},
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
		report.MissingPairs += r.partitions[partition].scan.unscannedCount
		shards := r.getProgress(current, partition)
		if shards.restored != own.owned {
			report.IncompleteSlots[partition] = own.owned.Subtract(shards.restored)
		}
		if !shards.lost.IsEmpty() {
			report.LostSlots[partition] = shards.lost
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
