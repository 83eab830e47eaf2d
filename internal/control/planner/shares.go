package planner

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
)

// allocation is the number of shards that each node should own in each partition. It does not say
// which shards: balance, tolerance and the peers of a node depend only on these counts.
type allocation struct {
	partitionCount int
	// shares holds the serving nodes that are available. Other serving nodes keep what they own.
	shares       []*share
	sharesByNode []*share
	// sharesByPartition has those of shares with a count above 0, in the order of their nodes.
	sharesByPartition [][]*share
	// freeCounts is the number of unassigned shards by partition; negative if too many are assigned.
	freeCounts []int
	// domainHeadroom is the number of shards that a failure domain may still take, by domain and partition.
	domainHeadroom [][]int16
	domainLimits   []int
}

// share is the row of one node in an allocation.
type share struct {
	node        int
	isAvailable bool
	domains     committee.Domains
	// counts and ownedCounts are the planned and the present number of shards by partition.
	counts, ownedCounts []int16
	total               int
	// gainedCount is the number of partitions in which counts exceeds ownedCounts.
	gainedCount int
	// exactTotal is the proportional number of slots. The limits are its floor and ceiling.
	exactTotal         float64
	minTotal, maxTotal int
	minCount, maxCount int16
	// center is the middle of the partitions in which the node has more than minCount shards, in
	// half partitions. Keeping those close to it keeps the peers of the node few.
	center int
}

// roundingMargin keeps floating-point error from changing the floor or ceiling of a whole number.
const roundingMargin = 1e-7

var errNoHeadroom = errors.New("the available nodes have no headroom for all slots")

func (p *planner) newAllocation() (*allocation, error) {
	partitionCount := p.params.PartitionCount
	a := &allocation{
		partitionCount: partitionCount, sharesByNode: make([]*share, len(p.nodes)), sharesByPartition: make([][]*share, partitionCount),
		freeCounts:     slices.Repeat([]int{p.params.ShardCount}, partitionCount),
		domainHeadroom: slices.Collect(slices.Chunk(make([]int16, p.domainCount*partitionCount), partitionCount)),
		domainLimits:   make([]int, p.domainCount),
	}
	slotCount, domainTotals := p.getTotalSlotCount(), make([]float64, p.domainCount)
	for index, node := range p.nodes {
		if !node.isServing {
			continue
		}
		row := &share{
			node:        index,
			isAvailable: node.isAvailable,
			domains:     node.domains,
			counts:      make([]int16, partitionCount),
			ownedCounts: node.ownedCounts,
		}
		a.sharesByNode[index] = row
		for partition, count := range node.ownedCounts {
			a.addShards(row, partition, count)
		}
		if node.isAvailable {
			a.shares = append(a.shares, row)
		} else {
			slotCount -= node.slotCount
			row.addToDomains(domainTotals, float64(node.slotCount))
		}
	}
	if len(a.shares) == 0 && slotCount > 0 {
		return nil, errors.New("no available node with a weight above 0 remains to own slots")
	}
	if !p.divideSlots(a.shares, float64(slotCount), domainTotals) {
		return nil, errNoHeadroom
	}
	for _, row := range a.shares {
		row.addToDomains(domainTotals, row.exactTotal)
		row.minTotal, row.maxTotal = int(row.exactTotal+roundingMargin), int(math.Ceil(row.exactTotal-roundingMargin))
		row.minCount, row.maxCount = int16(row.minTotal/partitionCount), int16((row.maxTotal+partitionCount-1)/partitionCount)
	}
	for domain, total := range domainTotals {
		a.domainLimits[domain] = max(p.params.GetMaxFaulty(), int(math.Ceil(total/float64(partitionCount)-roundingMargin)))
		for partition := range partitionCount {
			a.domainHeadroom[domain][partition] += int16(a.domainLimits[domain])
		}
	}
	return a, nil
}

// fillInitial assigns consecutive partitions to one node after another, zone by zone and host by host.
func (a *allocation) fillInitial() {
	slices.SortStableFunc(a.shares, compareDomains)
	position, end := 0, 0.0
	for _, row := range a.shares {
		for end += row.exactTotal; position < int(end+1e-4); position++ {
			a.addShards(row, position%a.partitionCount, 1)
		}
	}
}

func compareDomains(x, y *share) int {
	return cmp.Or(x.domains[committee.ZoneLevel]-y.domains[committee.ZoneLevel], x.domains[committee.HostLevel]-y.domains[committee.HostLevel])
}

// inheritCounts gives node the counts of a node that it replaces.
func (a *allocation) inheritCounts(node int, counts []int16) {
	for partition, count := range counts {
		a.addShards(a.sharesByNode[node], partition, count)
	}
}

func (a *allocation) addShards(row *share, partition int, count int16) {
	if count == 0 {
		return
	}
	if before := row.counts[partition]; row.isAvailable && (before == 0 || before+count == 0) {
		rows := a.sharesByPartition[partition]
		index, isListed := slices.BinarySearchFunc(rows, row.node, func(other *share, node int) int { return other.node - node })
		if isListed {
			a.sharesByPartition[partition] = slices.Delete(rows, index, index+1)
		} else {
			a.sharesByPartition[partition] = slices.Insert(rows, index, row)
		}
	}
	row.gainedCount += row.getRemoveCost(partition)
	row.counts[partition] += count
	row.gainedCount -= row.getRemoveCost(partition)
	row.total += int(count)
	a.freeCounts[partition] -= int(count)
	for _, domain := range row.domains {
		a.domainHeadroom[domain][partition] -= count
	}
}

// getDomainHeadroom returns the number of shards of partition that the fullest domain of row may still take.
func (a *allocation) getDomainHeadroom(row *share, partition int) int16 {
	return min(a.domainHeadroom[row.domains[committee.HostLevel]][partition], a.domainHeadroom[row.domains[committee.ZoneLevel]][partition])
}

func (s *share) addToDomains(totals []float64, slotCount float64) {
	for _, domain := range s.domains {
		totals[domain] += slotCount
	}
}

func (a *allocation) getCount(node, partition int) int {
	if row := a.sharesByNode[node]; row != nil {
		return int(row.counts[partition])
	}
	return 0
}

// updateCenter sets row.center to the circular mean of its partitions, and reports whether it has any.
func (a *allocation) updateCenter(row *share) bool {
	var x, y float64
	found := false
	for partition, count := range row.counts {
		if count > row.minCount {
			sine, cosine := math.Sincos(2 * math.Pi * float64(partition) / float64(a.partitionCount))
			x, y, found = x+cosine, y+sine, true
		}
	}
	row.center = int(math.Round((math.Atan2(y, x)/math.Pi+2)*float64(a.partitionCount))) % (2 * a.partitionCount)
	return found
}

// getDistance returns the circular distance of partition from row.center, in half partitions.
func (a *allocation) getDistance(row *share, partition int) int {
	distance := max(2*partition-row.center, row.center-2*partition)
	return min(distance, 2*a.partitionCount-distance)
}

// getAddCost returns the number of slots that one more shard of partition adds to the handover.
func (s *share) getAddCost(partition int) int {
	return countTrue(s.counts[partition] >= s.ownedCounts[partition])
}

// getRemoveCost returns 0, or -1 if the shard of partition is one that the plan added.
func (s *share) getRemoveCost(partition int) int {
	return -countTrue(s.counts[partition] > s.ownedCounts[partition])
}
