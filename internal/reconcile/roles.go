package reconcile

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

// roles is what one view asks of this node. It is immutable.
type roles struct {
	view       *membership.View
	partitions []partitionRoles
	// installedAt is when the reconciler first saw the committee. Sync and scans wait for workStartAt.
	installedAt, workStartAt time.Time
}

// partitionRoles lists this node's shards in one partition, by role.
type partitionRoles struct {
	owned committee.ShardSet
	// kept is the owned shards for which the node is also the voter. accepted adds those for which
	// it holds an acceptance.
	kept, accepted committee.ShardSet
	// announced is the shards that it will own next, and may copy early.
	announced committee.ShardSet
	// voted and sourced are shards of other owners for which it is the voter or a source.
	voted, sourced committee.ShardSet
}

// computeRoles reuses what previous, which may be nil, has derived from the same committee.
func computeRoles(view *membership.View, self committee.NodeID, previous *roles) *roles {
	result := &roles{view: view}
	if previous != nil && previous.view.Committee == view.Committee {
		result.partitions, result.installedAt, result.workStartAt = slices.Clone(previous.partitions), previous.installedAt, previous.workStartAt
	} else {
		result.partitions, result.installedAt = getCommitteeRoles(view.Committee, self), time.Now()
		if previous != nil {
			result.workStartAt = result.installedAt.Add(drawStartDelay(len(view.Committee.Members), time.Since(previous.installedAt)))
		}
	}
	for partition := range result.partitions {
		own := &result.partitions[partition]
		own.accepted, own.announced = own.kept, committee.ShardSet{}
		if view.AcceptedPartitions.Has(partition) {
			own.accepted = own.owned
		}
		for shard, next := range view.Advice.NextOwners[partition] {
			if next == self && shard >= 0 && shard < view.Committee.Params.ShardCount && !own.owned.Has(shard) {
				own.announced = own.announced.With(shard)
			}
		}
	}
	return result
}

// getCommitteeRoles returns the roles that depend on neither acceptances nor advice.
func getCommitteeRoles(c *committee.Committee, self committee.NodeID) []partitionRoles {
	partitions := make([]partitionRoles, c.Params.PartitionCount)
	for partition := range partitions {
		own := &partitions[partition]
		for shard := range c.Params.ShardCount {
			slot := c.GetSlot(partition, shard)
			if slot.Owner == self {
				own.owned = own.owned.With(shard)
				if slot.Voter == self {
					own.kept = own.kept.With(shard)
				}
				continue
			}
			if slot.Voter == self {
				own.voted = own.voted.With(shard)
			}
			if slices.Contains(slot.Sources, self) {
				own.sourced = own.sourced.With(shard)
			}
		}
	}
	return partitions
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
