package planner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
)

// membershipChange lists the nodes that stop and start serving. Where both lists have an index,
// the joining node takes over the partitions of the leaving one.
type membershipChange struct {
	mode             Mode
	leaving, joining []int
	// replaced and replacements are the part of those lists that is due to ModeReplace.
	replaced, replacements []int
	// kept were taken out of leaving for lack of headroom.
	kept              []int
	deferredEvictions []committee.NodeID
	// baseWeight is the weight that should serve, before the replacements change it by weightChange.
	baseWeight, weightChange int
	// retiredSlotCount is the slots of the surplus nodes in leaving. They count against a rotation's fraction.
	retiredSlotCount int
	// deferredFraction and unmetFraction are those of Announcement.
	deferredFraction, unmetFraction float64
}

func (c *membershipChange) getServingWeight() int { return c.baseWeight + c.weightChange }

// selectNodes applies the request to isServing.
func (p *planner) selectNodes() (membershipChange, error) {
	request := p.input.Request
	for _, node := range slices.Concat(request.Activate, request.Drain, request.Evict) {
		if _, found := p.memberIndexes[node]; !found && !p.wasMember(node) {
			return membershipChange{}, fmt.Errorf("node %q is not a member", node)
		}
	}
	for index := range p.nodes {
		node := &p.nodes[index]
		node.isServing = node.wasServing || p.input.Previous == nil && len(request.Activate) == 0 && node.isAvailable
	}
	change := membershipChange{mode: request.Mode}
	p.removeNodes(&change)
	change.baseWeight = p.sumWeights(func(node *plannedNode) bool { return node.wasServing && !node.isDrained })
	// A drained node reduces a surplus first, so that no other node retires in addition.
	vacantWeight := min(p.input.Vacancy.Weight+p.sumDrainedWeights(), max(p.input.Vacancy.Weight, 0))
	for _, index := range p.getIndexes(request.Activate) {
		// An activated node fills a vacancy first.
		if weight := p.members[index].Weight; p.addJoiningNode(&change, index) && !p.nodes[index].wasServing {
			change.baseWeight, vacantWeight = change.baseWeight+weight, max(vacantWeight-weight, min(vacantWeight, 0))
		}
	}
	if p.input.Previous == nil {
		return membershipChange{}, nil
	}
	// So does the weight that the operator has added to the serving nodes, which baseWeight includes.
	change.baseWeight += max(vacantWeight-p.sumAddedWeights(), min(vacantWeight, 0))
	for _, index := range p.getIndexes(request.Join) {
		p.addJoiningNode(&change, index)
	}
	p.pinMoves(&change)
	if !p.isConservative {
		p.retireSurplusNodes(&change)
	}
	p.fillVacancies(&change)
	if p.isAnnounced() {
		change.deferredFraction, change.unmetFraction = p.input.Announced.DeferredFraction, p.input.Announced.UnmetFraction
	} else if request.Mode == ModeReplace && !p.replaceNodes(&change) && !p.isAwaitingStandby() && !p.input.IsReplacementDeferred {
		change.mode, change.unmetFraction = ModeReshuffle, 0
	}
	return change, nil
}

// sumDrainedWeights returns the weight that drains and the weight 0 take out of service. For a node with the weight 0,
// which includes one that is being removed, that of the previous committee counts.
func (p *planner) sumDrainedWeights() (weight int) {
	for _, index := range p.findNodes(func(node *plannedNode) bool { return node.wasServing }) {
		if member := p.members[index]; p.nodes[index].isDrained || member.Weight == 0 {
			previous, _ := p.input.Previous.GetMember(member.ID)
			weight += cmp.Or(member.Weight, previous.Weight)
		}
	}
	return weight
}

// sumAddedWeights returns by how much the weight of the nodes that keep serving has grown since the previous committee, or 0.
func (p *planner) sumAddedWeights() (weight int) {
	for _, index := range p.findNodes(func(node *plannedNode) bool { return node.wasServing && node.isServing }) {
		if previous, wasMember := p.input.Previous.GetMember(p.members[index].ID); wasMember {
			weight += p.members[index].Weight - previous.Weight
		}
	}
	return max(weight, 0)
}

// addJoiningNode makes a node serve, and reports whether it could and was not yet listed.
func (p *planner) addJoiningNode(change *membershipChange, index int) bool {
	if !p.nodes[index].isAvailable || slices.Contains(change.joining, index) {
		return false
	}
	p.nodes[index].isServing, change.joining = true, append(change.joining, index)
	return true
}

// removeNodes appends the failed nodes to change.leaving, then the others. Lost nodes do not count against the
// limit on evictions: the operator named them.
func (p *planner) removeNodes(change *membershipChange) {
	evictionLimit := len(p.findNodes(isServing)) / 3
	remove := func(index int) {
		node := &p.nodes[index]
		if node.isServing {
			change.leaving = append(change.leaving, index)
		}
		node.isServing, node.isAvailable, node.isRemoved, node.mustLeave, node.mayStay = false, false, true, true, false
	}
	for index, member := range p.members {
		if member.Lost {
			remove(index)
		}
	}
	evictionLimit += len(change.leaving)
	for _, index := range p.getIndexes(p.input.Request.Evict) {
		if p.nodes[index].isServing && len(change.leaving) >= evictionLimit {
			p.nodes[index].isAvailable = false
			change.deferredEvictions = append(change.deferredEvictions, p.members[index].ID)
			continue
		}
		remove(index)
	}
	for _, index := range p.getIndexes(p.input.Request.Leave) {
		node := &p.nodes[index]
		mustLeave := node.mustLeave || !node.isAvailable
		remove(index)
		node.mustLeave, node.mayStay = mustLeave, !mustLeave
	}
	for _, index := range p.getIndexes(p.input.Request.Drain) {
		remove(index)
		p.nodes[index].isDrained = true
	}
	for index, member := range p.members {
		if member.Weight == 0 {
			remove(index)
		}
	}
}

// keepLeavingNode lets the last leaving node keep its slots, and reports whether there was one.
func (p *planner) keepLeavingNode(change *membershipChange) bool {
	if len(change.leaving) == 0 {
		return false
	}
	index := change.leaving[len(change.leaving)-1]
	change.leaving = change.leaving[:len(change.leaving)-1]
	node := &p.nodes[index]
	if node.slotCount == 0 {
		return true
	}
	node.isServing, node.isAvailable, change.kept = true, false, append(change.kept, index)
	return true
}

func (p *planner) findNodes(matches func(*plannedNode) bool) []int {
	var indexes []int
	for index := range p.nodes {
		if matches(&p.nodes[index]) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// getIndexes skips former members, which the remainder of an earlier plan may name.
func (p *planner) getIndexes(nodes []committee.NodeID) []int {
	var indexes []int
	for _, node := range nodes {
		if index, found := p.memberIndexes[node]; found {
			indexes = append(indexes, int(index))
		}
	}
	return indexes
}

func (p *planner) wasMember(node committee.NodeID) bool {
	if p.input.Previous == nil {
		return false
	}
	_, found := p.input.Previous.GetMember(node)
	return found
}
