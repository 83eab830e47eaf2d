package planner

import (
	"math"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
)

// mostPercent of its share makes a node count as fully serving.
const mostPercent = 75

// retireSurplusNodes stops nodes while too much weight serves: first those whose moves are reversed, then those with
// the least of their share. A surplus arises when pinned moves leave several nodes with part of a share, or a large
// node replaces a small one that failed.
func (p *planner) retireSurplusNodes(change *membershipChange) {
	serving, tolerance := p.findNodes(isServing), p.getWeightTolerance()
	slotsPerWeight := float64(p.getTotalSlotCount()) / float64(max(change.getServingWeight(), 1))
	for surplus := p.sumWeights(isServing) - change.getServingWeight(); surplus > 0; {
		receivers := p.findNodes(func(node *plannedNode) bool { return node.isServing && node.isAvailable })
		retired, found := findBest(serving, func(index int) (score, bool) {
			node, member := &p.nodes[index], &p.members[index]
			percent := int(100 * float64(node.slotCount) / (slotsPerWeight * float64(max(member.Weight, 1))))
			// A node with most of its share waits for a rotation, so that other epochs move little.
			isWithinFraction := change.retiredSlotCount+node.slotCount <= p.getRequestedSlotCount() ||
				change.retiredSlotCount == 0 && !p.input.IsFractionStrict
			isDue := node.isStuck || percent < mostPercent ||
				p.input.Request.Mode != ModeRebalance && !p.isAnnounced() && isWithinFraction
			isCandidate := node.isServing && !p.input.Frozen[member.ID] && !slices.Contains(change.joining, index) &&
				(len(receivers) > 1 || !node.isAvailable)
			return score{countTrue(!node.isStuck), min(percent, mostPercent), int(member.SinceEpoch)},
				isDue && isCandidate && member.Weight <= surplus+tolerance && p.keepsSpread(index, noOwner)
		})
		if !found {
			return
		}
		p.nodes[retired].isServing, change.leaving = false, append(change.leaving, retired)
		surplus -= p.members[retired].Weight
		change.retiredSlotCount += p.nodes[retired].slotCount
	}
}

// fillVacancies starts nodes while too little weight or too few failure domains serve, if it can. A draining node is
// better than none.
func (p *planner) fillVacancies(change *membershipChange) {
	var announced []int
	if p.input.Announced != nil {
		announced = p.getIndexes(p.input.Announced.Joining)
	}
	candidates := p.findNodes(func(node *plannedNode) bool { return node.isAvailable && !node.isServing })
	tolerance := p.getWeightTolerance()
	for vacantWeight := change.getServingWeight() - p.sumWeights(isServing); ; {
		replaced := committee.Member{Weight: max(vacantWeight, 1)}
		if len(change.joining) < len(change.leaving) {
			replaced = p.members[change.leaving[len(change.joining)]]
			replaced.Weight = min(replaced.Weight, max(vacantWeight, 1))
		}
		standby, found := findBest(candidates, func(index int) (score, bool) {
			node, member := &p.nodes[index], p.members[index]
			priority := 8*countTrue(slices.Contains(announced, index)) + 4*countTrue(member.Weight > vacantWeight+tolerance) +
				2*countTrue(node.isHolder) + countTrue(member.Zone != replaced.Zone)
			return score{priority, getWeightRatio(member, replaced), -node.slotCount, int(member.SinceEpoch)},
				node.canJoin() && vacantWeight > tolerance
		})
		if spreading, isNeeded := p.findSpreadingStandby(replaced); isNeeded {
			standby, found = spreading, true
			node := &p.nodes[standby]
			node.isAvailable, node.isRemoved, node.mayStay = true, false, false
		}
		if !found {
			return
		}
		isStandby := func(index int) bool { return index == standby }
		change.leaving = slices.DeleteFunc(change.leaving, isStandby)
		change.replaced = slices.DeleteFunc(change.replaced, isStandby)
		p.addJoiningNode(change, standby)
		vacantWeight -= p.members[standby].Weight
	}
}

// measureVacancy compares servingWeight with the nodes that the next plan will count as serving.
func (p *planner) measureVacancy(servingWeight int, isOwner []bool) Vacancy {
	ownerWeight, ownerCount := 0, 0
	for index, member := range p.members {
		if isOwner[index] && !p.nodes[index].isDrained {
			ownerWeight, ownerCount = ownerWeight+member.Weight, ownerCount+1
		}
	}
	vacancy := Vacancy{Weight: servingWeight - ownerWeight}
	if vacancy.Weight > p.getWeightTolerance() {
		vacancy.NodeCount = max(1, int(math.Round(float64(vacancy.Weight*ownerCount)/float64(max(ownerWeight, 1)))))
	}
	return vacancy
}

// getWeightTolerance returns the vacant weight that is not worth a node: less than half of the smallest.
func (p *planner) getWeightTolerance() int {
	minWeight := committee.MaxWeight
	for _, member := range p.members {
		if member.Weight > 0 {
			minWeight = min(minWeight, member.Weight)
		}
	}
	return (minWeight - 1) / 2
}

func isServing(node *plannedNode) bool { return node.isServing }

func (p *planner) sumWeights(matches func(*plannedNode) bool) (weight int) {
	for _, index := range p.findNodes(matches) {
		weight += p.members[index].Weight
	}
	return weight
}
