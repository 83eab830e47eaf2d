package planner

import (
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
)

const noOwner = -1

// partitionPlan chooses the slots of one partition that move in this epoch.
type partitionPlan struct {
	*planner
	index  int
	target *allocation
	// shards lists all shards in random order, which breaks ties.
	shards                 []int
	owners, previousOwners []int
	ownedCounts            map[int]int
	moved                  committee.ShardSet
	// nodeShards and domainShards are the shards held as owner, voter or source before the plan, or pinned.
	nodeShards, domainShards map[int]committee.ShardSet
	// hasPendingRelease is true if an available node holds a shard for another available node.
	hasPendingRelease bool
	ignoresLimits     bool
	// isComplete is the result of moveToTarget.
	isComplete bool
}

func (p *planner) newPartitionPlan(index int, target *allocation) *partitionPlan {
	plan := &partitionPlan{
		planner: p, index: index, target: target, shards: p.random.Perm(p.params.ShardCount),
		owners:      slices.Repeat([]int{noOwner}, p.params.ShardCount),
		ownedCounts: map[int]int{}, nodeShards: map[int]committee.ShardSet{},
	}
	if p.input.Previous == nil {
		plan.assignInitial()
	}
	isUp := func(node committee.NodeID) bool { return !p.input.Unavailable[node] && !p.isLost(node) }
	for shard, slot := range p.slots[index] {
		plan.owners[shard] = int(p.memberIndexes[slot.Owner])
		for _, holder := range slot.GetHolders() {
			node := int(p.memberIndexes[holder])
			plan.nodeShards[node] = plan.nodeShards[node].With(shard)
			plan.hasPendingRelease = plan.hasPendingRelease || holder != slot.Owner && isUp(holder) && isUp(slot.Owner)
		}
	}
	plan.previousOwners, plan.domainShards = slices.Clone(plan.owners), p.getDomainShards(index)
	for shard, node := range p.pinnedOwners[index] {
		plan.owners[shard], plan.moved = node, plan.moved.With(shard)
		plan.nodeShards[node] = plan.nodeShards[node].With(shard)
	}
	for _, owner := range plan.owners {
		plan.ownedCounts[owner]++
	}
	return plan
}

// assignInitial fills the slots of the first committee in the order of the allocation, which gives
// each node the same shards in consecutive partitions.
func (p *partitionPlan) assignInitial() {
	shard := 0
	for _, row := range slices.SortedStableFunc(slices.Values(p.target.sharesByPartition[p.index]), compareDomains) {
		for range row.counts[p.index] {
			p.slots[p.index][shard].Owner = p.members[row.node].ID
			shard++
		}
	}
}

// moveToTarget moves slots until the counts are those of the target. It returns false if the limits leave
// moves for a later epoch.
func (p *partitionPlan) moveToTarget() bool {
	receivers := slices.DeleteFunc(slices.Clone(p.target.sharesByPartition[p.index]), func(row *share) bool { return p.getSurplus(row.node) >= 0 })
	// Moves inside a zone come first, because they add no shard to it.
	for _, crossesZones := range []bool{false, true} {
		for isChanged := true; isChanged; {
			isChanged = false
			for _, row := range receivers {
				isChanged = p.getSurplus(row.node) < 0 && p.takeSlot(row.node, crossesZones) || isChanged
			}
		}
	}
	receivers = slices.DeleteFunc(receivers, func(row *share) bool { return p.getSurplus(row.node) >= 0 })
	hasHeadroom := func(row *share) bool { return p.checkHeadroom(row.node) }
	// Only the slots of a failed or drained node are worth exceeding a limit.
	mustMove := func(owner int) bool { return p.nodes[owner].mustLeave }
	if len(receivers) > 0 && !p.canWait() && p.divertSlots() {
		return true
	}
	if !slices.ContainsFunc(receivers, hasHeadroom) || !slices.ContainsFunc(p.owners, mustMove) || !p.liftLimits() {
		return len(receivers) == 0 || !p.canWait()
	}
	defer func() { p.ignoresLimits = false }()
	return p.moveToTarget()
}

// divertSlots gives the slots of failed and drained nodes to any nodes within the limits, beyond their targets, and
// reports whether none remains. A little imbalance is better than a domain that may no longer fail.
func (p *partitionPlan) divertSlots() bool {
	isDiverted := true
	for shard, owner := range p.owners {
		if !p.nodes[owner].mustLeave || p.getSurplus(owner) <= 0 {
			continue
		}
		receiver, found := findBest(p.target.shares, func(row *share) (score, bool) {
			return score{p.ownedCounts[row.node], p.target.getDistance(row, p.index)}, p.canHold(row.node, shard)
		})
		if isDiverted = isDiverted && found; found {
			p.setOwner(shard, receiver.node)
		}
	}
	return isDiverted
}

func (p *partitionPlan) takeSlot(receiver int, crossesZones bool) bool {
	shard, found := findBest(p.shards, func(shard int) (score, bool) {
		donor := p.owners[shard]
		isInZone := p.nodes[donor].domains[committee.ZoneLevel] == p.nodes[receiver].domains[committee.ZoneLevel]
		if p.getSurplus(donor) <= 0 || !crossesZones && !isInZone || !p.canHold(receiver, shard) {
			return score{}, false
		}
		return score{
			countTrue(p.nodes[donor].isAvailable),
			countTrue(!p.nodeShards[receiver].Has(shard)),
			countTrue(p.moved.Has(shard)),
		}, true
	})
	if found {
		p.setOwner(shard, receiver)
	}
	return found
}

// canWait reports whether a release will give a later epoch more headroom in the partition.
func (p *partitionPlan) canWait() bool { return p.hasPendingRelease || !p.moved.IsEmpty() }

// liftLimits disables the limits, and returns true, if they prevent every move and no later epoch
// would have more headroom. GetTolerance then reports the excess.
func (p *partitionPlan) liftLimits() bool {
	if p.ignoresLimits || p.canWait() {
		return false
	}
	p.ignoresLimits = true
	return true
}

// canHold reports whether node has headroom for shard, and it and its domains then hold at most f shards. A limit that
// the target itself has to exceed does not apply.
func (p *partitionPlan) canHold(node, shard int) bool {
	if !p.nodeShards[node].Has(shard) && !p.checkHeadroom(node) {
		return false
	}
	limit := p.params.GetMaxFaulty()
	nodeShards := p.addMovedShards(p.nodeShards[node], func(owner int) bool { return owner == node })
	isNodeFull := p.isFull(nodeShards, shard) && p.target.getCount(node, p.index) <= limit
	return p.ignoresLimits ||
		!isNodeFull &&
			!p.findFullDomain(node, shard, func(domain int) bool { return p.target.domainLimits[domain] <= limit })
}

// checkHeadroom reports whether one more slot fits on node, and records it if not.
func (p *partitionPlan) checkHeadroom(index int) bool {
	node := &p.nodes[index]
	node.lacksHeadroom = node.lacksHeadroom || node.headroom.Peak <= 0
	return node.headroom.Peak > 0
}

// findFullDomain reports whether shard would be one too many for a domain of node for which isLimited is true.
func (p *partitionPlan) findFullDomain(node, shard int, isLimited func(domain int) bool) bool {
	for level, domain := range p.nodes[node].domains {
		isInDomain := func(owner int) bool { return p.nodes[owner].domains[level] == domain }
		if isLimited(domain) && p.isFull(p.addMovedShards(p.domainShards[domain], isInDomain), shard) {
			return true
		}
	}
	return false
}

func (p *partitionPlan) isFull(held committee.ShardSet, shard int) bool {
	return !held.Has(shard) && held.Count() >= p.params.GetMaxFaulty()
}

// addMovedShards returns held with the shards that this plan has given to a matching owner.
func (p *partitionPlan) addMovedShards(held committee.ShardSet, matches func(owner int) bool) committee.ShardSet {
	for shard := range p.moved.All() {
		if matches(p.owners[shard]) {
			held = held.With(shard)
		}
	}
	return held
}

func (p *partitionPlan) getSurplus(node int) int {
	return p.ownedCounts[node] - p.target.getCount(node, p.index)
}

func (p *partitionPlan) setOwner(shard, node int) {
	if !p.moved.Has(shard) {
		p.nodes[p.owners[shard]].movedCount++
	}
	if !p.nodeShards[node].Has(shard) {
		p.nodes[node].headroom.Peak--
	}
	p.exceedsLimits = p.exceedsLimits || p.findFullDomain(node, shard, func(int) bool { return true })
	p.ownedCounts[p.owners[shard]]--
	p.ownedCounts[node]++
	p.owners[shard], p.moved = node, p.moved.With(shard)
}
