package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
)

// divideSlots sets exactTotal in proportion to weight, as far as each node has headroom, and reports whether all slots
// fit. It allows f shards of each partition per host and zone; if that is impossible, per host; else per zone, since a host
// that only an address names may span zones; else per node; else any number.
// fixedTotals has the slots in each domain that belong to nodes outside shares.
func (p *planner) divideSlots(shares []*share, slotCount float64, fixedTotals []float64) bool {
	limit := float64(p.params.GetMaxFaulty() * p.params.PartitionCount)
	const nodes, hosts, zones levelSet = 1 << nodeLevel, 1 << committee.HostLevel, 1 << committee.ZoneLevel
	for _, limited := range []levelSet{nodes | hosts | zones, nodes | hosts, nodes | zones, nodes, 0} {
		for _, row := range shares {
			row.exactTotal = p.getCapacity(row)
			if limited&nodes != 0 {
				row.exactTotal = min(row.exactTotal, limit)
			}
		}
		for level := range committee.LevelCount {
			if limited&(1<<level) == 0 {
				continue
			}
			domainShares := map[int][]*share{}
			for _, row := range shares {
				domainShares[row.domains[level]] = append(domainShares[row.domains[level]], row)
			}
			for domain, rows := range domainShares {
				p.lowerExactTotals(rows, max(limit-fixedTotals[domain], 0))
			}
		}
		if p.lowerExactTotals(slices.Clone(shares), slotCount) {
			for _, row := range shares {
				node := &p.nodes[row.node]
				node.lacksHeadroom = node.lacksHeadroom || row.exactTotal >= p.getCapacity(row)
			}
			return true
		}
	}
	return false
}

// getCapacity returns the most slots that the node of row may own.
func (p *planner) getCapacity(row *share) float64 {
	return float64(p.nodes[row.node].slotCount + max(p.nodes[row.node].headroom.Peak, 0))
}

// lowerExactTotals divides slotCount among rows in proportion to weight, without raising any exactTotal, and reports
// whether all of it fits. It reorders rows.
func (p *planner) lowerExactTotals(rows []*share, slotCount float64) bool {
	getWeight := func(row *share) float64 { return float64(p.members[row.node].Weight) }
	slices.SortStableFunc(rows, func(x, y *share) int {
		return cmp.Compare(x.exactTotal/getWeight(x), y.exactTotal/getWeight(y))
	})
	totalWeight := 0.0
	for _, row := range rows {
		totalWeight += getWeight(row)
	}
	for _, row := range rows {
		row.exactTotal = min(row.exactTotal, slotCount*getWeight(row)/totalWeight)
		slotCount, totalWeight = slotCount-row.exactTotal, totalWeight-getWeight(row)
	}
	return math.Abs(slotCount) <= roundingMargin
}
