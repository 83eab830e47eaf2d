package reconcile

import (
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

// roles is what one view asks of this node. It is immutable.
type roles struct {
	view       *membership.View
	partitions []partitionRoles
}

// partitionRoles lists this node's shards in one partition, by role.
type partitionRoles struct {
	owned committee.ShardSet
	// accepted is the owned shards for which the node is also the voter or holds an acceptance.
	accepted committee.ShardSet
	// announced is the shards that it will own next, and may copy early.
	announced committee.ShardSet
	// voted and sourced are shards of other owners for which it is the voter or a source.
	voted, sourced committee.ShardSet
}

func computeRoles(view *membership.View, self committee.NodeID) *roles {
	params := view.Committee.Params
	result := &roles{view: view, partitions: make([]partitionRoles, params.PartitionCount)}
	for partition := range result.partitions {
		own := &result.partitions[partition]
		hasAcceptance := view.AcceptedPartitions.Has(partition)
		for shard := range params.ShardCount {
			slot := view.Committee.GetSlot(partition, shard)
			if slot.Owner == self {
				own.owned = own.owned.With(shard)
				if slot.Voter == self || hasAcceptance {
					own.accepted = own.accepted.With(shard)
				}
				continue
			}
			if slot.Voter == self {
				own.voted = own.voted.With(shard)
			}
			if slices.Contains(slot.Sources, self) {
				own.sourced = own.sourced.With(shard)
			}
			if next, _ := view.Advice.GetNextOwner(partition, shard); next == self {
				own.announced = own.announced.With(shard)
			}
		}
	}
	return result
}

func (r *roles) getEpoch() uint64 { return r.view.Committee.Epoch }

// getDesired returns the shards whose pairs the node should hold.
func (p *partitionRoles) getDesired() committee.ShardSet { return p.owned.Union(p.announced) }

// needsAcceptance reports whether the node owns a shard for which it is not yet accepted.
func (p *partitionRoles) needsAcceptance() bool { return p.owned != p.accepted }

// getHolders returns the nodes that may hold the pairs of a slot, the most likely one first.
func (r *roles) getHolders(slot slotKey) []committee.NodeID {
	assignment := r.view.Committee.GetSlot(slot.partition, slot.shard)
	owner := []committee.NodeID{assignment.Owner}
	if r.view.Advice.IsSlotComplete(slot.partition, slot.shard) {
		return slices.Concat(owner, assignment.Sources)
	}
	return slices.Concat(assignment.Sources, owner)
}
