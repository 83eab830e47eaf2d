package control

import (
	"maps"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership"
)

// slotGaps holds the owned slots that have lacked a pair, other than of a missed write, in every report of epoch.
type slotGaps struct {
	epoch uint64
	slots health.SlotSet
}

// addReport returns g updated with report. It does not modify g.slots.
func (g slotGaps) addReport(report membership.NodeReport) slotGaps {
	if report.Epoch == 0 {
		return g
	}
	slots := mergeSlotSets(report.LostSlots, report.MissingSlots)
	for partition, shards := range report.IncompleteSlots {
		slots[partition] = slots[partition].Union(shards.Subtract(report.BehindSlots[partition]))
	}
	if report.Epoch == g.epoch {
		for partition, shards := range slots {
			slots[partition] = shards.Intersect(g.slots[partition])
		}
	}
	return slotGaps{report.Epoch, slots}
}

func mergeSlotSets(first, second health.SlotSet) health.SlotSet {
	merged := maps.Collect(maps.All(first))
	for partition, shards := range second {
		merged[partition] = merged[partition].Union(shards)
	}
	return merged
}

// isSlotConfirmed reports whether the slot's owner has held every pair since it gained the slot. Only that proves that
// no former owner is needed, because one that has restarted on an empty mount reports the same as after a release.
func (o observation) isSlotConfirmed(partition, shard int) bool {
	gaps := o.nodes[o.committee.GetSlot(partition, shard).Owner].gaps
	return o.History.ConfirmedSlots[partition].Has(shard) || gaps.epoch == o.committee.Epoch && !gaps.slots[partition].Has(shard)
}

// getConfirmedSlots returns the slots with a source that satisfy isSlotConfirmed.
func (o observation) getConfirmedSlots() health.SlotSet {
	confirmed := health.SlotSet{}
	for partition, shards := range o.committee.SelectSlots(func(slot committee.Slot) bool { return len(slot.Sources) > 0 }) {
		for shard := range shards.All() {
			if o.isSlotConfirmed(partition, shard) {
				confirmed[partition] = confirmed[partition].With(shard)
			}
		}
	}
	return confirmed
}

// formerSlots holds slots by former owner. No value is empty.
type formerSlots map[committee.NodeID]health.SlotSet

func (f *formerSlots) addSlot(node committee.NodeID, partition, shard int) {
	allocateMap(f)
	slots := (*f)[node]
	allocateMap(&slots)
	slots[partition], (*f)[node] = slots[partition].With(shard), slots
}

func (f *formerSlots) visitSlots(visit func(node committee.NodeID, partition, shard int)) {
	for node, slots := range *f {
		for partition, shards := range slots {
			for shard := range shards.All() {
				visit(node, partition, shard)
			}
		}
	}
}

// mayHoldMissingPairs reports whether a disk of node, a former owner of the slot, may have pairs that the owner lacks.
func (o observation) mayHoldMissingPairs(node committee.NodeID, partition, shard int) bool {
	member, isMember := o.findMember(node)
	return isMember && !member.Lost && !o.isSlotConfirmed(partition, shard)
}

// getUnconfirmedSlots returns the part of history.UnconfirmedSlots that satisfies mayHoldMissingPairs.
func (o observation) getUnconfirmedSlots() (unconfirmed formerSlots) {
	o.History.UnconfirmedSlots.visitSlots(func(node committee.NodeID, partition, shard int) {
		if o.mayHoldMissingPairs(node, partition, shard) {
			unconfirmed.addSlot(node, partition, shard)
		}
	})
	return unconfirmed
}

// findBlockedRemovals returns the nodes that are being removed but must stay members, with the slots that are the cause.
// A member offers its pairs when its real disk returns, even if it is no longer a source, but a removed node is revoked.
func (o observation) findBlockedRemovals() formerSlots {
	isRemoved := func(node committee.NodeID) bool { return o.DrainedNodes[node] }
	hasRemovedSource := func(slot committee.Slot) bool { return slices.ContainsFunc(slot.Sources, isRemoved) }
	blocked := o.getUnconfirmedSlots()
	for partition, shards := range o.committee.SelectSlots(hasRemovedSource) {
		for shard := range shards.All() {
			for _, source := range o.committee.GetSlot(partition, shard).Sources {
				if o.mayHoldMissingPairs(source, partition, shard) {
					blocked.addSlot(source, partition, shard)
				}
			}
		}
	}
	maps.DeleteFunc(blocked, func(node committee.NodeID, _ health.SlotSet) bool { return !isRemoved(node) })
	return blocked
}

// isRemovalDue reports whether the next committee omits node unless a slot names it.
func (o observation) isRemovalDue(node committee.NodeID, blockedRemovals formerSlots) bool {
	return o.DrainedNodes[node] && !o.Changes.Members[node].Lost && blockedRemovals[node] == nil && !o.awaitsImport(node)
}

// awaitsImport reports whether node is being removed, and runs with files in lost+found. They may have the only pairs of a
// blob, and only the flag of a member tells the operator.
func (o observation) awaitsImport(node committee.NodeID) bool {
	observed := o.nodes[node]
	return o.DrainedNodes[node] && observed != nil && !observed.isDown && observed.report.UnknownFileCount > 0
}

// findRetainedSources returns the sorted IDs of the nodes whose removal is blocked by a slot with a lost blob.
func (o observation) findRetainedSources() (ids []string) {
	blocked := o.findBlockedRemovals()
	blocked.visitSlots(func(node committee.NodeID, partition, shard int) {
		if o.nodes[o.committee.GetSlot(partition, shard).Owner].hasLostBlob(partition, shard) {
			ids = append(ids, string(node))
		}
	})
	slices.Sort(ids)
	return slices.Compact(ids)
}
