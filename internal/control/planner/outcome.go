package planner

import "github.com/vanterra/gimbal/internal/committee"

// Outcome describes who owns the slots once a plan and its remainder are applied.
type Outcome struct {
	// Owners has the nodes that then own a slot.
	Owners map[committee.NodeID]bool
	// maxShardCounts is, by level, the most shards of one partition that one domain then owns.
	maxShardCounts [nodeLevel + 1]int
	// worsenedLevels are those at which that count exceeds both f and its present value, although the remaining members
	// are in MinDomainCount domains or more.
	worsenedLevels levelSet
}

// WorsensExcess reports whether a node, host or zone owns more shards of a partition than f, than any does now, and than
// any does in baseline. It ignores a level at which the remaining members, available or not, are too few to keep to f.
func (o Outcome) WorsensExcess(baseline Outcome) bool {
	for level, shardCount := range o.maxShardCounts {
		if o.worsenedLevels&(1<<level) != 0 && shardCount > baseline.maxShardCounts[level] {
			return true
		}
	}
	return false
}

func (p *planner) predictOutcome(partitions []*partitionPlan) Outcome {
	outcome := Outcome{Owners: map[committee.NodeID]bool{}}
	var presentCounts [nodeLevel + 1]int
	domainCounts := make([]int, p.domainCount+len(p.nodes))
	raiseCounts := func(maxCounts *[nodeLevel + 1]int, owners []int) {
		clear(domainCounts)
		for _, owner := range owners {
			for level := range maxCounts {
				domain := p.getDomain(owner, level)
				domainCounts[domain]++
				maxCounts[level] = max(maxCounts[level], domainCounts[domain])
			}
		}
	}
	for _, partition := range partitions {
		owners := partition.getFinalOwners()
		for _, owner := range owners {
			outcome.Owners[p.members[owner].ID] = true
		}
		raiseCounts(&outcome.maxShardCounts, owners)
		raiseCounts(&presentCounts, partition.previousOwners)
	}
	for level, shardCount := range outcome.maxShardCounts {
		if shardCount > max(p.params.GetMaxFaulty(), presentCounts[level]) {
			outcome.worsenedLevels |= 1 << level
		}
	}
	outcome.worsenedLevels &= p.findSpreadLevels(func(node int) bool { return !p.nodes[node].mustLeave })
	return outcome
}

// getFinalOwners lists each node once for every shard that it owns after the plan and its remainder.
func (p *partitionPlan) getFinalOwners() (owners []int) {
	if p.isComplete {
		return p.owners
	}
	for node := range p.nodes {
		for range p.target.getCount(node, p.index) {
			owners = append(owners, node)
		}
	}
	return owners
}
