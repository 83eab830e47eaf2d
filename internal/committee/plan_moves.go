package committee

import (
	"slices"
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
	moved                  ShardSet
	// nodeShards and zoneShards are the shards held as owner, voter or source before the plan.
	nodeShards, zoneShards map[int]ShardSet
	// hasPendingRelease is true if an available node holds a shard for another available node.
	hasPendingRelease bool
	ignoresLimits     bool
}

func (p *planner) newPartitionPlan(index int, target *allocation) *partitionPlan {
	plan := &partitionPlan{
		planner: p, index: index, target: target, shards: p.random.Perm(p.params.ShardCount),
		owners:      slices.Repeat([]int{noOwner}, p.params.ShardCount),
		ownedCounts: map[int]int{}, nodeShards: map[int]ShardSet{}, zoneShards: map[int]ShardSet{},
	}
	if p.input.Previous == nil {
		plan.assignInitial()
	}
	isUp := func(node NodeID) bool { return !p.input.Unavailable[node] && !p.isLost(node) }
	for shard, slot := range p.slots[index] {
		plan.owners[shard] = int(p.memberIndexes[slot.Owner])
		plan.ownedCounts[plan.owners[shard]]++
		for _, holder := range slot.GetHolders() {
			node := int(p.memberIndexes[holder])
			plan.nodeShards[node] = plan.nodeShards[node].With(shard)
			plan.zoneShards[p.nodes[node].zone] = plan.zoneShards[p.nodes[node].zone].With(shard)
			plan.hasPendingRelease = plan.hasPendingRelease || holder != slot.Owner && isUp(holder) && isUp(slot.Owner)
		}
	}
	plan.previousOwners = slices.Clone(plan.owners)
	return plan
}

// assignInitial fills the slots of the first committee in the order of the allocation, which gives
// each node the same shards in consecutive partitions.
func (p *partitionPlan) assignInitial() {
	shard := 0
	for _, row := range p.target.shares {
		for range row.counts[p.index] {
			p.slots[p.index][shard].Owner = p.members[row.node].ID
			shard++
		}
	}
}

// moveToTarget moves slots until the counts are those of the target, and reports whether the limits
// allowed that.
func (p *partitionPlan) moveToTarget() bool {
	receivers := slices.DeleteFunc(slices.Clone(p.target.shares), func(row *share) bool { return p.getSurplus(row.node) >= 0 })
	// Moves inside a zone come first, because they add no shard to it.
	for _, crossesZones := range []bool{false, true} {
		for isChanged := true; isChanged; {
			isChanged = false
			for _, row := range receivers {
				isChanged = p.getSurplus(row.node) < 0 && p.takeSlot(row.node, crossesZones) || isChanged
			}
		}
	}
	isComplete := !slices.ContainsFunc(receivers, func(row *share) bool { return p.getSurplus(row.node) < 0 })
	return isComplete || p.liftLimits() && p.moveToTarget()
}

func (p *partitionPlan) takeSlot(receiver int, crossesZones bool) bool {
	shard, found := findBest(p.shards, func(shard int) (score, bool) {
		donor := p.owners[shard]
		isEligible := p.getSurplus(donor) > 0 && (crossesZones || p.nodes[donor].zone == p.nodes[receiver].zone) && p.canHold(receiver, shard)
		return score{countTrue(p.nodes[donor].isAvailable), countTrue(!p.nodeShards[receiver].Has(shard))}, isEligible
	})
	if found {
		p.setOwner(shard, receiver)
	}
	return found
}

// liftLimits disables the limits, and returns true, if they prevent every move and no later epoch
// would have more room. GetTolerance then reports the excess.
func (p *partitionPlan) liftLimits() bool {
	if p.ignoresLimits || p.hasPendingRelease || !p.moved.IsEmpty() {
		return false
	}
	p.ignoresLimits = true
	return true
}

// canHold reports whether node and its zone hold at most f shards if node gets shard. A limit that
// the target itself has to exceed does not apply.
func (p *partitionPlan) canHold(node, shard int) bool {
	limit, zone := p.params.GetMaxFaulty(), p.nodes[node].zone
	nodeShards, zoneShards := p.nodeShards[node], p.zoneShards[zone]
	for movedShard := range p.moved.All() {
		if owner := p.owners[movedShard]; owner == node {
			nodeShards, zoneShards = nodeShards.With(movedShard), zoneShards.With(movedShard)
		} else if p.nodes[owner].zone == zone {
			zoneShards = zoneShards.With(movedShard)
		}
	}
	fits := func(shards ShardSet) bool { return shards.Has(shard) || shards.Count() < limit }
	return p.ignoresLimits ||
		(fits(nodeShards) || p.target.getCount(node, p.index) > limit) && (fits(zoneShards) || p.target.zoneLimits[zone] > limit)
}

func (p *partitionPlan) getSurplus(node int) int {
	return p.ownedCounts[node] - p.target.getCount(node, p.index)
}

func (p *partitionPlan) setOwner(shard, node int) {
	if !p.moved.Has(shard) {
		p.nodes[p.owners[shard]].movedCount++
	}
	p.ownedCounts[p.owners[shard]]--
	p.ownedCounts[node]++
	p.owners[shard], p.moved = node, p.moved.With(shard)
}

// reshuffleSlots swaps slots inside partitions until moveCount slots have moved in this plan. Swaps keep
// every count, and so the balance and the peers. It returns the number of moves left for a later epoch.
func (p *planner) reshuffleSlots(partitions []*partitionPlan, moveCount int) (deferredCount int) {
	for _, partition := range partitions {
		moveCount -= partition.moved.Count()
	}
	open := slices.Clone(partitions)
	p.random.Shuffle(len(open), func(i, j int) { open[i], open[j] = open[j], open[i] })
	isLimited := false
	for moveCount > 0 && len(open) > 0 {
		open = slices.DeleteFunc(open, func(partition *partitionPlan) bool {
			before := partition.moved.Count()
			if moveCount <= 0 || partition.swapSlots() || partition.liftLimits() && partition.swapSlots() {
				moveCount -= partition.moved.Count() - before
				return false
			}
			isLimited = isLimited || partition.canSwapWithoutLimits()
			return true
		})
	}
	if isLimited && moveCount >= 2 {
		return moveCount
	}
	return 0
}

// swapSlots exchanges the owners of two slots, preferring the nodes that have moved the smallest
// part of their slots. If only one unmoved slot can take part, it forms a cycle with a moved one.
func (p *partitionPlan) swapSlots() bool {
	getScore := func(shard int) score {
		node := &p.nodes[p.owners[shard]]
		return score{countTrue(p.moved.Has(shard)), (2*node.movedCount + 1) << 16 / max(node.slotCount, 1)}
	}
	shards := slices.DeleteFunc(slices.Clone(p.shards), func(shard int) bool {
		return !p.nodes[p.owners[shard]].isAvailable || !p.nodes[p.owners[shard]].isServing
	})
	slices.SortStableFunc(shards, func(x, y int) int { return getScore(x).compare(getScore(y)) })
	for index, first := range shards {
		if p.moved.Has(first) {
			break
		}
		for _, second := range shards[index+1:] {
			firstOwner, secondOwner := p.owners[first], p.owners[second]
			if firstOwner != secondOwner && firstOwner != p.previousOwners[second] && p.canHold(secondOwner, first) && p.canHold(firstOwner, second) {
				p.setOwner(first, secondOwner)
				p.setOwner(second, firstOwner)
				return true
			}
		}
	}
	return false
}

// canSwapWithoutLimits reports whether two available nodes still own unmoved slots.
func (p *partitionPlan) canSwapWithoutLimits() bool {
	owners := map[int]bool{}
	for shard, owner := range p.owners {
		if !p.moved.Has(shard) && p.nodes[owner].isAvailable {
			owners[owner] = true
		}
	}
	return len(owners) >= 2
}
