package planner

import (
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
)

const (
	// nodeLevel follows the levels of domains wherever a node counts as a failure domain of its own.
	nodeLevel = committee.LevelCount
	// MinDomainCount is the fewest domains that hold 3f + 1 shards with at most f each.
	MinDomainCount = 4
)

// levelSet has a bit for each level of failure domains, nodeLevel included.
type levelSet uint8

// getDomain returns the domain of node at level. No result occurs at two levels.
func (p *planner) getDomain(node, level int) int {
	if level == nodeLevel {
		return p.domainCount + node
	}
	return p.nodes[node].domains[level]
}

// findExcess returns the levels at which a domain of the finished plan has more than f shards of a partition: as their
// owner, and as any holder after it has gained one.
func (p *planner) findExcess(moves []committee.Move) (owned, gained levelSet) {
	movesByPartition := make([][]committee.Move, len(p.slots))
	for _, move := range moves {
		movesByPartition[move.Partition] = append(movesByPartition[move.Partition], move)
	}
	held, ownedCounts := map[int]committee.ShardSet{}, map[int]int{}
	for level := range nodeLevel + 1 {
		getDomain := func(id committee.NodeID) int { return p.getDomain(int(p.memberIndexes[id]), level) }
		for partition, slots := range p.slots {
			clear(held)
			clear(ownedCounts)
			for shard, slot := range slots {
				for _, holder := range slot.GetHolders() {
					held[getDomain(holder)] = held[getDomain(holder)].With(shard)
				}
				if ownedCounts[getDomain(slot.Owner)]++; ownedCounts[getDomain(slot.Owner)] > p.params.GetMaxFaulty() {
					owned |= 1 << level
				}
			}
			for _, move := range movesByPartition[partition] {
				if to := getDomain(move.To); to != getDomain(move.From) && held[to].Count() > p.params.GetMaxFaulty() {
					gained |= 1 << level
				}
			}
		}
	}
	return owned, gained
}

// findSpreadLevels returns the levels at which the matching nodes are in MinDomainCount domains or more.
func (p *planner) findSpreadLevels(matches func(node int) bool) (levels levelSet) {
	for level := range nodeLevel + 1 {
		found := make([]int, 0, MinDomainCount)
		for node := 0; node < len(p.nodes) && len(found) < MinDomainCount; node++ {
			if domain := p.getDomain(node, level); matches(node) && !slices.Contains(found, domain) {
				found = append(found, domain)
			}
		}
		if len(found) == MinDomainCount {
			levels |= 1 << level
		}
	}
	return levels
}

// getServingSpread is findSpreadLevels for the serving nodes, without leaving and with joining. Each may be noOwner.
func (p *planner) getServingSpread(leaving, joining int) levelSet {
	return p.findSpreadLevels(func(node int) bool { return node == joining || node != leaving && p.nodes[node].isServing })
}

// keepsSpread reports whether every level that has MinDomainCount serving domains keeps them if joining, which may be
// noOwner, replaces leaving.
func (p *planner) keepsSpread(leaving, joining int) bool {
	return p.getServingSpread(noOwner, noOwner)&^p.getServingSpread(leaving, joining) == 0
}

// findSpreadingStandby returns an available standby node in a new domain, if the serving nodes are in fewer than
// MinDomainCount domains of a level and the standby nodes can make up that count. It prefers a weight near that of replaced.
// A cluster in which fewer than MinDomainCount nodes have served keeps its size.
func (p *planner) findSpreadingStandby(replaced committee.Member) (int, bool) {
	restorable := p.findSpreadLevels(func(node int) bool { return p.nodes[node].isServing || p.nodes[node].canSpread() }) &^
		p.getServingSpread(noOwner, noOwner)
	if restorable == 0 || p.findSpreadLevels(func(node int) bool { return p.nodes[node].wasServing }) == 0 {
		return 0, false
	}
	serving := p.findNodes(isServing)
	return findBest(p.findNodes((*plannedNode).canSpread), func(standby int) (score, bool) {
		newDomainCount := 0
		for level := range nodeLevel + 1 {
			sharesDomain := func(node int) bool { return p.getDomain(node, level) == p.getDomain(standby, level) }
			newDomainCount += countTrue(restorable&(1<<level) != 0 && !slices.ContainsFunc(serving, sharesDomain))
		}
		member := p.members[standby]
		return score{
			-newDomainCount, countTrue(p.nodes[standby].isHolder), getWeightRatio(member, replaced), int(member.SinceEpoch),
		}, newDomainCount > 0
	})
}

// canSpread is canJoin, but also admits a node that has returned during its split eviction.
func (n *plannedNode) canSpread() bool {
	return n.canJoin() || n.mayStay && n.headroom.Peak+n.slotCount > 0
}

// canJoin reports whether the node does not serve, but could.
func (n *plannedNode) canJoin() bool {
	return n.isAvailable && !n.isServing && n.headroom.Peak+n.slotCount > 0
}
