package control

import (
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership"
)

// epochStart is what a leader knew of the slots when it started an epoch, and no report can show later. The zero
// value knows nothing, which makes the health verdict cautious.
type epochStart struct {
	Epoch uint64 `cbor:"1,keyasint"`
	// IntactSlots had all their data. A node whose incarnation has changed since may have lost pairs.
	IntactSlots  health.SlotSet              `cbor:"2,keyasint,omitempty"`
	Incarnations map[committee.NodeID]uint64 `cbor:"3,keyasint,omitempty"`
	// MovedSlots has the slots with sources, by the epoch in which they got their owner.
	MovedSlots map[uint64]health.SlotSet `cbor:"4,keyasint,omitempty"`
}

// recordEpochStart observes the committee of s for the last time before next replaces it.
func (e *epochStarter) recordEpochStart(s *snapshot, next *committee.Committee) {
	observed, previous := e.observeNodes(s), s.getEpochStart()
	start := epochStart{
		Epoch: next.Epoch, IntactSlots: health.SlotSet{}, Incarnations: map[committee.NodeID]uint64{}, MovedSlots: map[uint64]health.SlotSet{},
	}
	for index, partition := range health.Evaluate(e.buildHealthInput(observed)).Partitions {
		start.IntactSlots[index] = partition.Intact
	}
	for id, node := range observed.nodes {
		start.Incarnations[id] = node.incarnation
	}
	for partition := range next.Params.PartitionCount {
		for shard := range next.Params.ShardCount {
			slot := next.GetSlot(partition, shard)
			if slot.Owner != s.committee.GetSlot(partition, shard).Owner {
				start.addMove(next.Epoch, partition, shard)
			} else if epoch, isKnown := previous.findMoveEpoch(partition, shard); isKnown && len(slot.Sources) > 0 {
				start.addMove(epoch, partition, shard)
			}
		}
	}
	s.EpochStart = start
}

// getEpochStart returns the record of the current epoch, or the zero value.
func (s *snapshot) getEpochStart() epochStart {
	if s.EpochStart.Epoch != s.getEpoch() {
		return epochStart{}
	}
	return s.EpochStart
}

func (e epochStart) addMove(epoch uint64, partition, shard int) {
	slots := e.MovedSlots[epoch]
	allocateMap(&slots)
	e.MovedSlots[epoch], slots[partition] = slots, slots[partition].With(shard)
}

func (e epochStart) findMoveEpoch(partition, shard int) (epoch uint64, isKnown bool) {
	for epoch, slots := range e.MovedSlots {
		if slots[partition].Has(shard) {
			return epoch, true
		}
	}
	return 0, false
}

// selectIntactSlots returns health.Input.IntactSlots for observed.
func (e epochStart) selectIntactSlots(observed observation) health.SlotSet {
	intact, restarted := health.SlotSet{}, map[committee.NodeID]bool{}
	for id, node := range observed.nodes {
		if node.incarnation != e.Incarnations[id] {
			restarted[id] = true
		}
	}
	hasRestarted := func(id committee.NodeID) bool { return restarted[id] }
	for partition, shards := range observed.committee.SelectSlots(func(slot committee.Slot) bool {
		return hasRestarted(slot.Owner) || slices.ContainsFunc(slot.Sources, hasRestarted)
	}) {
		intact[partition] = e.IntactSlots[partition].Subtract(shards)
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
			moveEpoch, isKnown := e.findMoveEpoch(partition, shard)
			if !isKnown || report.FirstGapEpochs[partition] < moveEpoch || !slices.Contains(current.GetSlot(partition, shard).Sources, source) {
				partial[partition] = partial[partition].With(shard)
			}
		}
	}
	return partial
}
