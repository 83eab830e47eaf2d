package planner

import (
	"math"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
)

const (
	// Weight ratios are in units of 1/ratioScale.
	ratioScale = 1024
	// A standby node replaces only nodes whose weight is at most 5/4 as far from its own as the nearest one.
	maxRatioExcess = 5 * ratioScale / 4
)

// getWeightRatio returns the larger weight divided by the smaller.
func getWeightRatio(a, b committee.Member) int {
	return ratioScale * max(a.Weight, b.Weight) / max(min(a.Weight, b.Weight), 1)
}

// replacement pairs serving nodes with standby nodes. Its amounts are in units of weight.
type replacement struct {
	*planner
	// standby holds the nodes not yet paired, and nearestRatios their least weight ratio to a serving node.
	standby       []int
	nearestRatios map[int]int
	// A pair costs the larger of its weights, since the other nodes make up a difference.
	budget, cost, meanWeight float64
	slotsPerWeight           float64
	// spareWeight is what the serving nodes can take over from a node whose replacement is smaller.
	spareWeight   float64
	domainWeights []float64
}

// replaceNodes exchanges serving nodes for standby nodes, and reports whether it exchanged any. Unavailable nodes
// go first, then those that served longest, and slow ones last. Among equals it takes the node whose partitions have the fewest moves.
func (p *planner) replaceNodes(change *membershipChange) bool {
	serving := p.findNodes(isServing)
	r := p.newReplacement(serving)
	r.cost = float64(change.retiredSlotCount) / r.slotsPerWeight
	candidates := slices.DeleteFunc(serving, func(index int) bool {
		return p.nodes[index].slotCount == 0 || p.input.Frozen[p.members[index].ID] ||
			slices.Contains(change.joining, index)
	})
	// overlaps has, by node, the sum over its slots of the moves in their partitions.
	overlaps := make([]int, len(p.nodes))
	for len(r.standby) > 0 && r.cost < r.budget && len(candidates) > 0 {
		oldest, _ := findBest(candidates, func(index int) (score, bool) {
			node := &p.nodes[index]
			return score{
				countTrue(node.isAvailable),
				countTrue(p.input.Slow[p.members[index].ID]),
				int(p.members[index].SinceEpoch),
				1024 * overlaps[index] / node.slotCount,
			}, true
		})
		standby, found := r.findStandby(oldest)
		candidates = slices.DeleteFunc(candidates, func(index int) bool {
			// Nodes with the same weight and domain would find no standby node either.
			return index == oldest || !found && r.isEquivalent(index, oldest)
		})
		if !found {
			continue
		}
		r.addPair(oldest, standby)
		change.weightChange += p.members[standby].Weight - p.members[oldest].Weight
		change.replaced, change.replacements = append(change.replaced, oldest), append(change.replacements, standby)
		for partition := range p.input.Previous.GetOwnedPartitions(p.members[oldest].ID).All() {
			for _, slot := range p.slots[partition] {
				overlaps[p.memberIndexes[slot.Owner]] += int(p.nodes[oldest].ownedCounts[partition])
			}
		}
	}
	if missingWeight := r.budget - r.cost; p.input.ShouldAwaitStandby && (2*missingWeight >= r.meanWeight || r.cost == 0) {
		deferredWeight := min(missingWeight, float64(p.sumWeights(isDraining)))
		change.deferredFraction = p.input.Request.Fraction * deferredWeight / r.budget
		if unmetWeight := missingWeight - deferredWeight; 2*unmetWeight >= r.meanWeight {
			change.unmetFraction = p.input.Request.Fraction * unmetWeight / r.budget
		}
	}
	change.leaving = slices.Concat(change.replaced, change.leaving)
	change.joining = slices.Concat(change.replacements, change.joining)
	return len(change.replaced) > 0
}

// isAwaitingStandby reports whether a replacement should wait for nodes that are still handing over their slots.
func (p *planner) isAwaitingStandby() bool {
	hasLeft := func(node *plannedNode) bool { return !node.wasServing && !node.isServing && node.isHolder }
	return p.input.IsHandoverUnfinished && len(p.findNodes(hasLeft)) > 0 ||
		(p.input.IsFractionStrict || p.input.ShouldAwaitStandby) && len(p.findNodes(isDraining)) > 0
}

// isDraining reports whether node becomes a standby node once it has released its former slots.
func isDraining(node *plannedNode) bool {
	return node.isAvailable && !node.wasServing && !node.isServing && node.isHolder
}

func (p *planner) newReplacement(serving []int) *replacement {
	r := &replacement{
		planner:       p,
		nearestRatios: map[int]int{},
		domainWeights: make([]float64, p.domainCount),
		standby:       p.findNodes(func(node *plannedNode) bool { return node.isAvailable && !node.isServing && !node.isHolder }),
	}
	totalWeight, spareSlotCount := 0.0, 0
	for _, index := range serving {
		totalWeight += r.getWeight(index)
		r.addDomainWeight(index, r.getWeight(index))
		if node := &p.nodes[index]; node.isAvailable {
			spareSlotCount += max(node.headroom.Steady, 0)
		}
	}
	r.budget, r.meanWeight = p.input.Request.Fraction*totalWeight, totalWeight/float64(len(serving))
	r.slotsPerWeight = float64(p.getTotalSlotCount()) / totalWeight
	r.spareWeight = float64(spareSlotCount) / r.slotsPerWeight
	for _, standby := range r.standby {
		nearest := math.MaxInt
		for _, index := range serving {
			nearest = min(nearest, getWeightRatio(p.members[standby], p.members[index]))
		}
		r.nearestRatios[standby] = nearest
	}
	return r
}

// findStandby returns the standby node that best matches replaced.
func (r *replacement) findStandby(replaced int) (int, bool) {
	isDispensable := r.keepsSpread(replaced, noOwner)
	return findBest(r.standby, func(standby int) (score, bool) {
		member, other := r.members[standby], r.members[replaced]
		ratio := getWeightRatio(member, other)
		isMatch := ratioScale*ratio <= maxRatioExcess*r.nearestRatios[standby] && r.isWithinBudget(replaced, standby) &&
			r.keepsTolerance(replaced, standby) && r.hasHeadroom(replaced, standby) &&
			(isDispensable || r.keepsSpread(replaced, standby))
		return score{countTrue(member.Zone != other.Zone), ratio, int(member.SinceEpoch)}, isMatch
	})
}

// isEquivalent reports whether findStandby, which failed for second, would also fail for first.
func (r *replacement) isEquivalent(first, second int) bool {
	a, b := r.members[first], r.members[second]
	return a.Weight == b.Weight && a.Zone == b.Zone && a.GetHost() == b.GetHost() &&
		min(r.nodes[first].headroom.Steady, 0) >= min(r.nodes[second].headroom.Steady, 0)
}

func (r *replacement) isWithinBudget(replaced, standby int) bool {
	cost := max(r.getWeight(replaced), r.getWeight(standby))
	if r.input.IsFractionStrict {
		return r.cost+cost <= r.budget+roundingMargin
	}
	return r.cost+cost/2 <= r.budget+roundingMargin || r.cost == 0 && cost <= r.meanWeight
}

// keepsTolerance reports whether the domains of standby stay within f shards, or below those that replaced leaves.
func (r *replacement) keepsTolerance(replaced, standby int) bool {
	limit := float64(r.params.GetMaxFaulty()*r.params.PartitionCount) / r.slotsPerWeight
	for level, domain := range r.nodes[standby].domains {
		left := r.nodes[replaced].domains[level]
		if domain != left &&
			r.domainWeights[domain]+r.getWeight(standby) > max(limit, r.domainWeights[left])+roundingMargin {
			return false
		}
	}
	return true
}

// hasHeadroom reports whether standby can hold its whole share, and the other nodes the rest of the slots of replaced.
// Past its steady limit, standby must not end up fuller than replaced is.
func (r *replacement) hasHeadroom(replaced, standby int) bool {
	node := &r.nodes[standby]
	share := int(math.Ceil(r.getWeight(standby)*r.slotsPerWeight - roundingMargin))
	fits := share <= min(node.headroom.Peak, node.headroom.Steady-min(r.nodes[replaced].headroom.Steady, 0)) &&
		r.getWeight(replaced)-r.getWeight(standby) <= r.spareWeight
	node.lacksHeadroom = !fits
	return fits
}

func (r *replacement) addPair(replaced, standby int) {
	r.nodes[replaced].isServing, r.nodes[standby].isServing = false, true
	r.standby = slices.DeleteFunc(r.standby, func(index int) bool { return index == standby })
	r.cost += max(r.getWeight(replaced), r.getWeight(standby))
	r.spareWeight -= max(r.getWeight(replaced)-r.getWeight(standby), 0)
	r.addDomainWeight(replaced, -r.getWeight(replaced))
	r.addDomainWeight(standby, r.getWeight(standby))
}

func (r *replacement) getWeight(node int) float64 { return float64(r.members[node].Weight) }

func (r *replacement) addDomainWeight(node int, weight float64) {
	for _, domain := range r.nodes[node].domains {
		r.domainWeights[domain] += weight
	}
}
