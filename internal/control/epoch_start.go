package control

import (
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/health"
	"github.com/vanterra/gimbal/internal/membership"
)

// epochStart is what this leader knew of the slots when it started an epoch, and no report can show later. It is
// immutable. The zero value knows nothing, which makes the health verdict cautious.
type epochStart struct {
	epoch uint64
	// intactSlots had all their data. A node whose incarnation has changed since may have lost pairs.
	intactSlots  health.SlotSet
	incarnations map[committee.NodeID]uint64
	// moveEpochs has the epoch in which a slot with sources got its owner.
	moveEpochs map[slotIndex]uint64
}

type slotIndex struct{ partition, shard int }

// recordEpochStart observes the committee of s for the last time before next replaces it.
func (t *term) recordEpochStart(s *snapshot, next *committee.Committee) {
	observed := t.observeNodes(s)
	start := epochStart{
		epoch: next.Epoch, intactSlots: health.SlotSet{}, incarnations: map[committee.NodeID]uint64{}, moveEpochs: map[slotIndex]uint64{},
	}
	for index, partition := range health.Evaluate(t.buildHealthInput(observed)).Partitions {
		start.intactSlots[index] = partition.Intact
	}
	for id, node := range observed.nodes {
		start.incarnations[id] = node.incarnation
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.getEpochStartLocked(s.getEpoch())
	for partition := range next.Params.PartitionCount {
		for shard := range next.Params.ShardCount {
			index, slot := slotIndex{partition, shard}, next.GetSlot(partition, shard)
			if slot.Owner != s.committee.GetSlot(partition, shard).Owner {
				start.moveEpochs[index] = next.Epoch
			} else if epoch, isKnown := previous.moveEpochs[index]; isKnown && len(slot.Sources) > 0 {
				start.moveEpochs[index] = epoch
			}
		}
	}
	t.epochStarts = [2]epochStart{start, previous}
}

func (t *term) getEpochStartLocked(epoch uint64) epochStart {
	for _, start := range t.epochStarts {
		if start.epoch == epoch {
			return start
		}
	}
	return epochStart{}
}

// selectIntactSlots returns health.Input.IntactSlots for observed.
func (e epochStart) selectIntactSlots(observed observation) health.SlotSet {
	intact := health.SlotSet{}
	hasRestarted := func(id committee.NodeID) bool { return observed.nodes[id].incarnation != e.incarnations[id] }
	for partition, shards := range e.intactSlots {
		for shard := range shards.All() {
			if slot := observed.committee.GetSlot(partition, shard); !hasRestarted(slot.Owner) && !slices.ContainsFunc(slot.Sources, hasRestarted) {
				intact[partition] = intact[partition].With(shard)
			}
		}
	}
	return intact
}

// selectPartialSlots returns the PartialSlots in the report of source, except those that lack only pairs that were
// written to their current owner.
func (e epochStart) selectPartialSlots(current *committee.Committee, source committee.NodeID, report membership.NodeReport) health.SlotSet {
	if len(report.FirstGapEpochs) == 0 || report.Epoch != current.Epoch {
		return report.PartialSlots
	}
	partial := health.SlotSet{}
	for partition, shards := range report.PartialSlots {
		for shard := range shards.All() {
			moveEpoch, isKnown := e.moveEpochs[slotIndex{partition, shard}]
			if !isKnown || report.FirstGapEpochs[partition] < moveEpoch || !slices.Contains(current.GetSlot(partition, shard).Sources, source) {
				partial[partition] = partial[partition].With(shard)
			}
		}
	}
	return partial
}
