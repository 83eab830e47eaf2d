package backfill

import (
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/wire"
)

// progress classifies the authoritative shards of a partition.
type progress struct {
	// countedShards is those for which the queue and the hints hold all that is missing.
	countedShards committee.ShardSet
	// handedOverShards lack at most missed writes. Under steady uploads a slow node always lacks some.
	handedOverShards committee.ShardSet
	// attemptedShards adds those whose missing pairs have all been tried.
	attemptedShards committee.ShardSet
	// completeShards lack no pair that can be rebuilt.
	completeShards committee.ShardSet
}

// getProgress requires b.mutex.
func (b *Backfiller) getProgress(current *assignment.Roles, partition int) (result progress) {
	state := &b.partitions[partition]
	scanned := state.scannedShards.Intersect(b.GetAuthoritativeShards(current, partition))
	if state.isOutdated && state.forgottenCount == 0 {
		return result
	}
	unqueued := state.getUnqueuedShards()
	for shard := range scanned.All() {
		counts := b.queue.slots[assignment.Slot{Partition: partition, Shard: shard}]
		if counts.byState[stateUntried] == 0 || counts.olderCount == 0 {
			result.attemptedShards = result.attemptedShards.With(shard)
		}
		if state.isOutdated {
			continue
		}
		if result.countedShards = result.countedShards.With(shard); counts.olderCount == 0 && !unqueued.older.Has(shard) {
			result.handedOverShards = result.handedOverShards.With(shard)
		}
		if counts.byState[stateUntried]+counts.byState[stateFailed] > 0 || unqueued.missing.Has(shard) {
			continue
		}
		result.completeShards = result.completeShards.With(shard)
	}
	return result
}

func (p *partitionState) getUnqueuedShards() (union unqueuedShards) {
	for _, shards := range p.unqueued {
		union = unqueuedShards{union.missing.Union(shards.missing), union.older.Union(shards.older)}
	}
	return union
}

// addLostPairs reports the lost pairs of partition, whatever else it lacks, and returns their number. It requires b.mutex.
func (b *Backfiller) addLostPairs(report *membership.NodeReport, own *assignment.PartitionRoles, partition int) (pairCount int) {
	state, blobCount := &b.partitions[partition], 0
	if state.scanningShards.IsEmpty() && b.queue.untriedCounts[partition] == 0 {
		state.previousLostCounts = nil
	}
	for shard := range own.GetDesired().All() {
		count := b.queue.slots[assignment.Slot{Partition: partition, Shard: shard}].byState[stateLost] +
			max(state.untrackedLostCounts[shard], state.previousLostCounts[shard])
		if count > 0 && own.Owned.Has(shard) {
			report.LostSlots[partition] = report.LostSlots[partition].With(shard)
		}
		// The slots of one partition lack the same blobs.
		pairCount, blobCount = pairCount+count, max(blobCount, count)
	}
	if blobCount > 0 {
		report.LostBlobCounts[partition] = blobCount
		report.LostBlobs += blobCount
	}
	return pairCount
}

// GetUncopiedShards returns the authoritative shards of missing whose handover is not
// over. The other shards no longer depend on their sources.
func (b *Backfiller) GetUncopiedShards(partition int, missing committee.ShardSet) committee.ShardSet {
	if missing.IsEmpty() {
		return missing
	}
	current := b.GetRoles()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return missing.Intersect(b.GetAuthoritativeShards(current, partition)).Subtract(b.getProgress(current, partition).handedOverShards)
}

// GetAttemptedSlots returns the slots in partitions that their sources can start to release.
func (b *Backfiller) GetAttemptedSlots(partitions committee.PartitionSet) wire.ProgressReply {
	current := b.GetRoles()
	reply := wire.ProgressReply{Stamp: wire.Stamp{Epoch: current.GetEpoch()}, Attempted: map[int]committee.ShardSet{}}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for partition := range partitions.All() {
		if shards := b.getProgress(current, partition).attemptedShards; !shards.IsEmpty() {
			reply.Attempted[partition] = shards
		}
	}
	return reply
}

// FillReport sets the fields of report that describe missing pairs.
func (b *Backfiller) FillReport(report *membership.NodeReport, current *assignment.Roles) {
	report.IncompleteSlots, report.BehindSlots = map[int]committee.ShardSet{}, map[int]committee.ShardSet{}
	report.MissingSlots, report.LostSlots = map[int]committee.ShardSet{}, map[int]committee.ShardSet{}
	report.UnscannedSlots = map[int]committee.ShardSet{}
	report.KnownPairCounts, report.LostBlobCounts = map[int]int{}, map[int]int{}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	lostPairCount := 0
	for partition := range b.partitions {
		b.addPartition(report, current, partition)
		lostPairCount += b.addLostPairs(report, &current.Partitions[partition], partition)
	}
	for _, counts := range b.queue.slots {
		report.MissingPairs += counts.byState[stateUntried] + counts.byState[stateFailed]
	}
	b.Metrics.MissingPairs.Set(float64(report.MissingPairs))
	b.Metrics.LostPairs.Set(float64(lostPairCount))
}

// addPartition requires b.mutex.
func (b *Backfiller) addPartition(report *membership.NodeReport, current *assignment.Roles, partition int) {
	own, state, shards := &current.Partitions[partition], &b.partitions[partition], b.getProgress(current, partition)
	incomplete, unqueuedCount := own.Owned.Subtract(shards.completeShards), state.unscannedCount+state.forgottenCount
	report.MissingPairs += unqueuedCount
	uncounted := incomplete.Subtract(shards.countedShards)
	missing, knownCount := state.missingShards.Intersect(uncounted), unqueuedCount
	missing = missing.Union(state.getUnqueuedShards().older.Intersect(incomplete))
	if !own.OwnerVoterShards.IsEmpty() && !b.Store.IsSynced(partition) {
		missing = missing.Union(own.OwnerVoterShards)
	}
	for shard := range incomplete.All() {
		counts, storedCount := b.queue.slots[assignment.Slot{Partition: partition, Shard: shard}], b.Store.GetPairCount(
			partition,
			shard,
		)
		// A scan that waits for room in the queue has not yet found the pairs of a new slot.
		isAwaitingScan := state.unscannedCount > 0 && storedCount == 0
		if counts.olderCount > 0 || state.forgottenCount > 0 || isAwaitingScan {
			missing = missing.With(shard)
		}
		knownCount += storedCount + counts.byState[stateUntried] + counts.byState[stateFailed]
	}
	if state.missingShards = missing; !uncounted.IsEmpty() {
		report.KnownPairCounts[partition] = knownCount
	}
	setShards := func(slots map[int]committee.ShardSet, shards committee.ShardSet) {
		if !shards.IsEmpty() {
			slots[partition] = shards
		}
	}
	setShards(report.IncompleteSlots, incomplete)
	setShards(report.BehindSlots, shards.handedOverShards.Subtract(shards.completeShards))
	setShards(report.MissingSlots, missing)
	state.reportedShards = state.reportedShards.Union(shards.countedShards).Intersect(own.Owned)
	setShards(report.UnscannedSlots, own.Accepted.Subtract(state.reportedShards))
}
