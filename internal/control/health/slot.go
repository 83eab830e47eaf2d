package health

import "github.com/vanterra/gimbal/internal/committee"

// dataState says where the pairs of a slot are.
type dataState int

const (
	dataAtOwner dataState = iota
	// dataUncounted means that the owner has yet to count its pairs, and that nothing suggests a gap.
	dataUncounted
	// dataAtSource means that the owner lacks pairs, and that gateways reach a source with all of them.
	dataAtSource
	// dataAtFaultySource is dataAtSource with sources that are unreliable.
	dataAtFaultySource
	// dataMissing means that the owner lacks pairs that no source is known to hold.
	dataMissing
)

func (s dataState) isAtSource() bool { return s == dataAtSource || s == dataAtFaultySource }

// indexState says whether the owner of a slot has synced its index, which it needs to acknowledge commits.
type indexState int

const (
	indexSynced indexState = iota
	// indexAtVoter means that a new owner is syncing from the slot's voter.
	indexAtVoter
	indexAtFaultyVoter
	// indexResyncing means that the slot's voter itself must sync again, as after a restart.
	indexResyncing
)

// addSlot adds shard to the sets of partition that it belongs to. Awaiting a handover is not a failure.
func (i Input) addSlot(partition *Partition, partitionIndex, shard int) {
	slot := i.Committee.GetSlot(partitionIndex, shard)
	owner := i.getNode(slot.Owner)
	data, index := i.getDataState(slot, owner, partitionIndex, shard), i.getIndexState(slot, owner, partitionIndex, shard)
	wasIntact := i.IntactSlots[partitionIndex].Has(shard)
	refusesWrites := index == indexResyncing || i.isRefusingWrites(owner)
	hasFailed := owner.isFaulty() || refusesWrites || data == dataMissing || data == dataAtFaultySource || index == indexAtFaultyVoter
	hasFailed = hasFailed || owner.UnscannedSlots[partitionIndex].Has(shard) && !data.isAtSource() && !wasIntact

	addShardIf := func(shards *committee.ShardSet, condition bool) {
		if condition {
			*shards = shards.With(shard)
		}
	}
	addShardIf(&partition.Moving, data.isAtSource() || index == indexAtVoter || index == indexAtFaultyVoter)
	addShardIf(&partition.Missing, data == dataMissing)
	addShardIf(&partition.Readable, data.isAtSource() || owner.isServing() && data != dataMissing)
	addShardIf(&partition.Writable, !refusesWrites && (index == indexSynced || index == indexAtVoter && i.EpochAge <= epochGracePeriod))
	addShardIf(&partition.Failed, hasFailed)
	addShardIf(&partition.Intact, !hasFailed && (wasIntact || data != dataUncounted))
	if owner.LostSlots[partitionIndex].Has(shard) && !owner.IsDown {
		partition.LostBlobCount = max(partition.LostBlobCount, owner.LostBlobCounts[partitionIndex], 1)
	}
}

func (i Input) isRefusingWrites(node Node) bool {
	return !node.isServing() || node.IsReadOnly || i.isLagging(node.Epoch) || node.Disk.IsRecovering()
}

// isUnreported reports whether owner has gained slot since the epoch of its report, which then says nothing of it.
func (i Input) isUnreported(slot committee.Slot, owner Node) bool {
	return slot.Voter != slot.Owner && owner.Epoch != i.Committee.Epoch
}

func (i Input) getIndexState(slot committee.Slot, owner Node, partition, shard int) indexState {
	switch {
	case !i.isUnreported(slot, owner) && !owner.UnsyncedSlots[partition].Has(shard):
		return indexSynced
	case slot.Voter == slot.Owner:
		return indexResyncing
	case slot.Voter != "" && i.getNode(slot.Voter).isFaulty():
		return indexAtFaultyVoter
	}
	return indexAtVoter
}

func (i Input) getDataState(slot committee.Slot, owner Node, partition, shard int) dataState {
	if owner.LostSlots[partition].Has(shard) {
		return dataMissing
	}
	hasGap := owner.MissingSlots[partition].Has(shard) || owner.Disk.IsRecovering()
	if !hasGap && !i.isUnreported(slot, owner) && !owner.AwaitedSlots[partition].Has(shard) {
		return dataAtOwner
	}
	// Until the owner has counted its pairs, only sources that hold none show that the slot is empty.
	lacksSources := slot.Voter != slot.Owner && len(slot.Sources) == 0 && i.Committee.Epoch > 1 && !i.IntactSlots[partition].Has(shard)
	switch isAtSource, hasFaultySource := i.assessSources(slot, partition, shard); {
	case isAtSource && hasFaultySource:
		return dataAtFaultySource
	case isAtSource:
		return dataAtSource
	case hasGap || hasFaultySource || lacksSources:
		return dataMissing
	}
	return dataUncounted
}

// assessSources reports whether gateways reach a source that holds the complete slot, and whether the sources are
// unreliable: a faulty one may hold it, one has lost pairs of it, or all hold only a part.
func (i Input) assessSources(slot committee.Slot, partition, shard int) (isAtSource, hasFaultySource bool) {
	isHeld := false
	for _, id := range slot.Sources {
		source := i.getNode(id)
		if source.Disk.IsRecovering() || source.DamagedSlots[partition].Has(shard) {
			hasFaultySource = true
			continue
		}
		if source.Epoch == i.Committee.Epoch && !source.HeldSlots[partition].Has(shard) {
			continue
		}
		isHeld, hasFaultySource = true, hasFaultySource || source.isFaulty()
		// An intact slot that moved again during its handover is complete only in the union of its holders.
		isComplete := i.IntactSlots[partition].Has(shard) || !source.isSlotPartial(partition, shard)
		isAtSource = isAtSource || source.isServing() && isComplete
	}
	return isAtSource, hasFaultySource || isHeld && !isAtSource
}
