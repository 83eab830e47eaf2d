package committee

import (
	"fmt"
	"slices"
)

// Tolerance says how many failures a committee survives, in its worst partition. A shard counts
// against each node that is its owner, voter or source.
type Tolerance struct {
	// MaxNodeShards, MaxHostShards and MaxZoneShards are the most shards of one partition on one node, host or zone.
	MaxNodeShards int `json:"max_node_shards"`
	MaxHostShards int `json:"max_host_shards"`
	MaxZoneShards int `json:"max_zone_shards"`
	// NodeFailures, HostFailures and ZoneFailures are numbers of arbitrary ones that together hold at most
	// f shards of every partition. During a handover they are lower bounds.
	NodeFailures int `json:"node_failures"`
	HostFailures int `json:"host_failures"`
	ZoneFailures int `json:"zone_failures"`
	// Warnings describes each kind of single failure that affects more than f shards.
	Warnings []string `json:"warnings,omitempty"`
}

// GetTolerance returns the tolerance of the committee. The first call visits every slot.
func (c *Committee) GetTolerance() Tolerance { return c.getTolerance() }

func (c *Committee) computeTolerance() Tolerance {
	var tolerance Tolerance
	var node, hostMember, zoneMember int
	memberDomains, _ := IndexDomains(c.Members)
	getDomain := func(level int) func(int) int { return func(member int) int { return memberDomains[member][level] } }
	tolerance.MaxNodeShards, tolerance.NodeFailures, node = c.measureDomains(func(member int) int { return member })
	tolerance.MaxHostShards, tolerance.HostFailures, hostMember = c.measureDomains(getDomain(HostLevel))
	tolerance.MaxZoneShards, tolerance.ZoneFailures, zoneMember = c.measureDomains(getDomain(ZoneLevel))
	const format = "%s %q holds %d shards of one partition, but only %d may fail; surviving its loss takes at least four %[1]ss"
	if tolerance.NodeFailures == 0 {
		tolerance.Warnings = append(tolerance.Warnings, fmt.Sprintf(format, "node", c.Members[node].ID, tolerance.MaxNodeShards, c.Params.GetMaxFaulty()))
	}
	// The warning about a node covers a host with no other.
	if tolerance.HostFailures == 0 && tolerance.MaxHostShards > tolerance.MaxNodeShards {
		warning := fmt.Sprintf(format, "host", c.Members[hostMember].GetHost(), tolerance.MaxHostShards, c.Params.GetMaxFaulty())
		tolerance.Warnings = append(tolerance.Warnings, warning)
	}
	if zone := c.Members[zoneMember].Zone; tolerance.ZoneFailures == 0 && zone != "" {
		tolerance.Warnings = append(tolerance.Warnings, fmt.Sprintf(format, "zone", zone, tolerance.MaxZoneShards, c.Params.GetMaxFaulty()))
	}
	return tolerance
}

// CountToleratedNodeFailures is Tolerance.NodeFailures for one partition whose shards in failed have failed already,
// and in which only the shards in moving still depend on their voters and sources.
func (c *Committee) CountToleratedNodeFailures(partition int, failed, moving ShardSet) int {
	_, failureCount, _ := c.measurePartition(partition, failed, moving, func(member int) int { return member })
	return failureCount
}

// measureDomains returns the most shards of a partition in one failure domain, the number of domains
// that may fail, and the index of a member of the fullest domain.
func (c *Committee) measureDomains(getDomain func(member int) int) (maxShardCount, failureCount, fullestMember int) {
	failureCount = c.Params.GetMaxFaulty()
	for partition := range c.Params.PartitionCount {
		shardCount, count, member := c.measurePartition(partition, ShardSet{}, NewFullSet(c.Params.ShardCount), getDomain)
		if failureCount = min(failureCount, count); shardCount > maxShardCount {
			maxShardCount, fullestMember = shardCount, member
		}
	}
	return maxShardCount, failureCount, fullestMember
}

// measurePartition is measureDomains for the shards of one partition that are not in failed. Those not in
// moving count only against their owner.
func (c *Committee) measurePartition(
	partition int, failed, moving ShardSet, getDomain func(member int) int,
) (maxShardCount, failureCount, fullestMember int) {
	held := make(map[int]ShardSet, c.Params.ShardCount)
	for shard := range NewFullSet(c.Params.ShardCount).Subtract(failed).All() {
		slot := c.GetSlot(partition, shard)
		holders := []NodeID{slot.Owner}
		if moving.Has(shard) {
			holders = slot.GetHolders()
		}
		for _, holder := range holders {
			member := int(c.memberIndexes[holder])
			shards := held[getDomain(member)].With(shard)
			held[getDomain(member)] = shards
			if shards.Count() > maxShardCount {
				maxShardCount, fullestMember = shards.Count(), member
			}
		}
	}
	counts := make([]int, 0, len(held))
	for _, shards := range held {
		counts = append(counts, shards.Count())
	}
	slices.SortFunc(counts, func(x, y int) int { return y - x })
	failedShardCount := failed.Count()
	for _, count := range counts {
		if failedShardCount += count; failedShardCount > c.Params.GetMaxFaulty() {
			break
		}
		failureCount++
	}
	return maxShardCount, failureCount, fullestMember
}
