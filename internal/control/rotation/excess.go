package rotation

import (
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
)

// HasAvoidableExcess reports whether a host or zone owns more than f shards of a partition, although the members that the
// operator has not excluded are in enough of them. Those members may be down.
func (c Cluster) HasAvoidableExcess() bool {
	return c.hasAvoidableExcess(func(member committee.Member) bool {
		return !c.Details[member.ID].IsDrained && !member.Lost && member.Weight > 0
	})
}

// hasAvoidableExcess is HasAvoidableExcess for the members that satisfy isUsable.
func (c Cluster) hasAvoidableExcess(isUsable func(committee.Member) bool) bool {
	// The tolerance is cached, and counts the sources too.
	if tolerance := c.Committee.GetTolerance(); tolerance.HostFailures > 0 && tolerance.ZoneFailures > 0 {
		return false
	}
	memberDomains, domainCount := committee.IndexDomains(c.Committee.Members)
	for level := range committee.LevelCount {
		domains, usableDomains := map[committee.NodeID]int{}, map[int]bool{}
		for index, member := range c.Committee.Members {
			if domains[member.ID] = memberDomains[index][level]; isUsable(member) {
				usableDomains[domains[member.ID]] = true
			}
		}
		shardCounts := make([]int, domainCount)
		for partition := 0; partition < c.Committee.Params.PartitionCount && len(usableDomains) >= planner.MinDomainCount; partition++ {
			clear(shardCounts)
			for shard := range c.Committee.Params.ShardCount {
				shardCounts[domains[c.Committee.GetSlot(partition, shard).Owner]]++
			}
			if slices.Max(shardCounts) > c.Committee.Params.GetMaxFaulty() {
				return true
			}
		}
	}
	return false
}
