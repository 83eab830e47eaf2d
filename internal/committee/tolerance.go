package committee

import (
	"fmt"
	"slices"
)

// Tolerance says how many failures a committee survives, in its worst partition. A shard counts
// against each node that is its owner, voter or source.
type Tolerance struct {
	// MaxNodeShards and MaxZoneShards are the most shards of one partition on one node or in one zone.
	MaxNodeShards int `json:"max_node_shards"`
	MaxZoneShards int `json:"max_zone_shards"`
	// NodeFailures and ZoneFailures are numbers of arbitrary nodes or zones that together hold at most
	// f shards of every partition. During a handover they are lower bounds.
	NodeFailures int `json:"node_failures"`
	ZoneFailures int `json:"zone_failures"`
	// Warnings describes each kind of single failure that affects more than f shards.
	Warnings []string `json:"warnings,omitempty"`
}

// GetTolerance returns the tolerance of the committee. The first call visits every slot.
func (c *Committee) GetTolerance() Tolerance { return c.getTolerance() }

func (c *Committee) computeTolerance() Tolerance {
	var tolerance Tolerance
	var node, zoneMember int
	zones, _ := indexZones(c.Members)
	tolerance.MaxNodeShards, tolerance.NodeFailures, node = c.measureDomains(func(member int) int { return member })
	tolerance.MaxZoneShards, tolerance.ZoneFailures, zoneMember = c.measureDomains(func(member int) int { return zones[member] })
	const format = "%s %q holds %d shards of one partition, but only %d may fail; surviving its loss takes at least four %[1]ss"
	if tolerance.NodeFailures == 0 {
		tolerance.Warnings = append(tolerance.Warnings, fmt.Sprintf(format, "node", c.Members[node].ID, tolerance.MaxNodeShards, c.Params.GetMaxFaulty()))
	}
	if zone := c.Members[zoneMember].Zone; tolerance.ZoneFailures == 0 && zone != "" {
		tolerance.Warnings = append(tolerance.Warnings, fmt.Sprintf(format, "zone", zone, tolerance.MaxZoneShards, c.Params.GetMaxFaulty()))
	}
	return tolerance
}

// measureDomains returns the most shards of a partition in one failure domain, the number of domains
// that may fail, and the index of a member of the fullest domain.
func (c *Committee) measureDomains(getDomain func(member int) int) (maxShardCount, failureCount, fullestMember int) {
	failureCount = c.Params.GetMaxFaulty()
	for partition := range c.Params.PartitionCount {
		held := map[int]ShardSet{}
		for shard := range c.Params.ShardCount {
			for _, holder := range c.GetSlot(partition, shard).GetHolders() {
				member := int(c.memberIndexes[holder])
				shards := held[getDomain(member)].With(shard)
				held[getDomain(member)] = shards
				if shards.Count() > maxShardCount {
					maxShardCount, fullestMember = shards.Count(), member
				}
			}
		}
		var counts []int
		for _, shards := range held {
			counts = append(counts, shards.Count())
		}
		slices.SortFunc(counts, func(x, y int) int { return y - x })
		failedShardCount := 0
		for index, count := range counts {
			if failedShardCount += count; failedShardCount > c.Params.GetMaxFaulty() {
				failureCount = min(failureCount, index)
				break
			}
		}
	}
	return maxShardCount, failureCount, fullestMember
}
