package planner

import (
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
)

// pinMoves applies the moves that were decided before this plan: the reversals, and those of an announcement that
// are still valid. The rest of the plan starts from their result, and changes it only to restore the balance.
func (p *planner) pinMoves(change *membershipChange) {
	for _, move := range p.input.Reversals {
		if from, to, isCurrent := p.resolveMove(move); isCurrent {
			p.pinMove(move, from, to)
			p.nodes[from].isStuck = true
		}
	}
	if p.isAnnounced() {
		p.pinAnnouncedMoves(change)
	}
	for index := range p.nodes {
		node := &p.nodes[index]
		switch {
		case node.isRemoved && node.slotCount > 0 && !slices.Contains(change.leaving, index):
			change.leaving = append(change.leaving, index)
		case node.isRemoved || slices.Contains(change.replaced, index):
		case node.slotCount > 0:
			node.isServing = true
		case !slices.Contains(change.joining, index):
			node.isServing = false
		}
	}
}

func (p *planner) pinAnnouncedMoves(change *membershipChange) {
	announced := p.input.Announced
	change.mode = announced.Mode
	change.weightChange = announced.WeightChange
	for _, index := range p.getIndexes(announced.Leaving) {
		// An operator may have activated the node since the announcement.
		isKept := p.input.Frozen[p.members[index].ID] || slices.Contains(change.joining, index)
		if node := &p.nodes[index]; node.isServing && !isKept {
			node.isServing = false
			change.replaced, change.leaving = append(change.replaced, index), append(change.leaving, index)
		}
	}
	change.replacements = p.getIndexes(announced.Joining)
	change.replacements = slices.DeleteFunc(change.replacements, func(index int) bool { return !p.nodes[index].isAvailable })
	for _, move := range announced.Moves {
		from, to, isCurrent := p.resolveMove(move)
		// Dropping both halves of a swap with an unavailable node keeps the balance.
		if !isCurrent || !p.nodes[to].isAvailable || p.nodes[from].isServing && !p.nodes[from].isAvailable {
			continue
		}
		if announced.ExceedsLimits || p.isWithinLimits(move, to) {
			p.pinMove(move, from, to)
			p.nodes[to].headroom.Peak--
		}
	}
}

// resolveMove returns the nodes of move, unless its slot has changed owner or is pinned already.
func (p *planner) resolveMove(move committee.Move) (from, to int, isCurrent bool) {
	receiver, isMember := p.memberIndexes[move.To]
	_, isPinned := p.pinnedOwners[move.Partition][move.Shard]
	isCurrent = isMember && !isPinned && p.slots[move.Partition][move.Shard].Owner == move.From
	return int(p.memberIndexes[move.From]), int(receiver), isCurrent
}

// isWithinLimits reports whether the domains of receiver hold at most f shards of the partition after move.
func (p *planner) isWithinLimits(move committee.Move, receiver int) bool {
	held := p.getDomainShards(move.Partition)
	return !slices.ContainsFunc(p.nodes[receiver].domains[:], func(domain int) bool {
		return !held[domain].Has(move.Shard) && held[domain].Count() >= p.params.GetMaxFaulty()
	})
}

// getDomainShards returns the shards of partition that each domain holds as owner, voter or source, or has pinned.
func (p *planner) getDomainShards(partition int) map[int]committee.ShardSet {
	held := make(map[int]committee.ShardSet, p.params.ShardCount)
	addShard := func(node, shard int) {
		for _, domain := range p.nodes[node].domains {
			held[domain] = held[domain].With(shard)
		}
	}
	for shard, slot := range p.slots[partition] {
		for _, holder := range slot.GetHolders() {
			addShard(int(p.memberIndexes[holder]), shard)
		}
	}
	for shard, node := range p.pinnedOwners[partition] {
		addShard(node, shard)
	}
	return held
}

func (p *planner) pinMove(move committee.Move, from, to int) {
	if p.pinnedOwners[move.Partition] == nil {
		p.pinnedOwners[move.Partition] = map[int]int{}
	}
	p.pinnedOwners[move.Partition][move.Shard] = to
	p.nodes[from].ownedCounts[move.Partition]--
	p.nodes[from].slotCount--
	p.nodes[to].ownedCounts[move.Partition]++
	p.nodes[to].slotCount++
}
