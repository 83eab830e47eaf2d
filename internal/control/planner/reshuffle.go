package planner

import (
	"slices"
)

// reshuffleSlots swaps slots inside partitions until moveCount more slots have moved. Swaps keep
// every count, and so the balance and the peers. It returns the number of moves left for a later epoch: at most the
// slots of the partitions that will then allow some, which would otherwise move again and again.
func (p *planner) reshuffleSlots(partitions []*partitionPlan, moveCount int) (deferredCount int) {
	open := slices.Clone(partitions)
	p.random.Shuffle(len(open), func(i, j int) { open[i], open[j] = open[j], open[i] })
	for moveCount > 0 && len(open) > 0 {
		open = slices.DeleteFunc(open, func(partition *partitionPlan) bool {
			before := partition.moved.Count()
			if moveCount <= 0 || partition.swapSlots() ||
				!p.isConservative && partition.isUnconstrained() && partition.liftLimits() && partition.swapSlots() {
				moveCount -= partition.moved.Count() - before
				return false
			}
			if partition.canWait() {
				deferredCount += partition.countSwappableSlots()
			}
			return true
		})
	}
	if moveCount < 2 {
		return 0
	}
	return min(deferredCount, moveCount)
}

// swapSlots exchanges the owners of two slots. It prefers slots whose handover is complete, and then the nodes
// that have moved the smallest part of their slots. If only one unmoved slot can take part, it forms a cycle with a
// moved one.
func (p *partitionPlan) swapSlots() bool {
	getScore := func(shard int) score {
		node := &p.nodes[p.owners[shard]]
		return score{
			countTrue(p.moved.Has(shard)), countTrue(len(p.slots[p.index][shard].Sources) > 0),
			(2*node.movedCount + 1) << 16 / max(node.slotCount, 1),
		}
	}
	shards := slices.DeleteFunc(slices.Clone(p.shards), func(shard int) bool {
		return !p.canSwap(p.owners[shard])
	})
	slices.SortStableFunc(shards, func(x, y int) int { return getScore(x).compare(getScore(y)) })
	for index, first := range shards {
		if p.moved.Has(first) {
			break
		}
		for _, second := range shards[index+1:] {
			firstOwner, secondOwner := p.owners[first], p.owners[second]
			if firstOwner != secondOwner && firstOwner != p.previousOwners[second] && p.canHold(secondOwner, first) &&
				p.canHold(firstOwner, second) {
				p.setOwner(first, secondOwner)
				p.setOwner(second, firstOwner)
				return true
			}
		}
	}
	return false
}

// canSwap reports whether node may take part in a reshuffle.
func (p *partitionPlan) canSwap(node int) bool {
	return p.nodes[node].isAvailable && p.nodes[node].isServing && p.checkHeadroom(node)
}

// isUnconstrained reports whether all owners can swap. If not, a later rotation may find swaps within the limits.
func (p *partitionPlan) isUnconstrained() bool {
	return !slices.ContainsFunc(p.owners, func(owner int) bool { return !p.canSwap(owner) })
}

// countSwappableSlots returns the unmoved slots that only the limits keep from a swap.
func (p *partitionPlan) countSwappableSlots() (slotCount int) {
	owners := map[int]bool{}
	for shard, owner := range p.owners {
		if !p.moved.Has(shard) && p.canSwap(owner) {
			owners[owner] = true
			slotCount++
		}
	}
	return slotCount * countTrue(len(owners) >= 2)
}
