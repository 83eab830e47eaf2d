package committee

import (
	"fmt"
	"math"
	"slices"
)

// membershipChange lists the nodes that stop and start serving. Where both lists have an index,
// the joining node takes over the partitions of the leaving one.
type membershipChange struct {
	mode              Mode
	leaving, joining  []int
	deferredEvictions []NodeID
}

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
		node.isServing = node.slotCount > 0 || p.input.Previous == nil && len(request.Activate) == 0 && node.isAvailable
	}
	servingCount := len(p.findNodes(func(node plannedNode) bool { return node.isServing }))
	change := membershipChange{mode: request.Mode}
	failedCount := p.removeNodes(&change, servingCount/3)
	for _, index := range p.getIndexes(request.Activate) {
		if p.nodes[index].isAvailable && !slices.Contains(change.joining, index) {
			p.nodes[index].isServing = true
			change.joining = append(change.joining, index)
		}
	}
	if p.input.Previous == nil {
		return membershipChange{}, nil
	}
	for index := len(change.joining); index < failedCount; index++ {
		if standby, found := p.activateStandby(change.leaving[index]); found {
			change.joining = append(change.joining, standby)
		}
	}
	if request.Mode == ModeReplace && !p.replaceNodes(&change, max(1, int(math.Round(request.Fraction*float64(servingCount))))) {
		change.mode = ModeReshuffle
	}
	return change, nil
}

// removeNodes appends the failed nodes to change.leaving, then the drained ones, and returns the
// number of failed ones. Lost nodes do not count against evictionLimit: the operator named them.
func (p *planner) removeNodes(change *membershipChange, evictionLimit int) (failedCount int) {
	remove := func(index int) {
		if p.nodes[index].isServing {
			change.leaving = append(change.leaving, index)
		}
		p.nodes[index].isServing, p.nodes[index].isAvailable = false, false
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
	failedCount = len(change.leaving)
	for _, index := range p.getIndexes(p.input.Request.Drain) {
		remove(index)
	}
	for index, member := range p.members {
		if member.Weight == 0 {
			remove(index)
		}
	}
	return failedCount
}

// replaceNodes exchanges up to count serving nodes for standby nodes, and reports whether it
// exchanged any. Unavailable nodes go first, then those that served longest. Among equals it takes
// the node whose partitions have the fewest moves so far.
func (p *planner) replaceNodes(change *membershipChange, count int) bool {
	candidates := p.findNodes(func(node plannedNode) bool { return node.isServing && node.slotCount > 0 })
	candidates = slices.DeleteFunc(candidates, func(index int) bool { return slices.Contains(change.joining, index) })
	movedCounts := make([]int, p.params.PartitionCount)
	var leaving, joining []int
	for range count {
		oldest, found := findBest(candidates, func(index int) (score, bool) {
			node, overlap := &p.nodes[index], 0
			for partition, ownedCount := range node.ownedCounts {
				overlap += int(ownedCount) * movedCounts[partition]
			}
			return score{countTrue(node.isAvailable), int(p.members[index].SinceEpoch), 1024 * overlap / node.slotCount}, node.isServing
		})
		if !found {
			break
		}
		standby, found := p.activateStandby(oldest)
		if !found {
			break
		}
		p.nodes[oldest].isServing = false
		leaving, joining = append(leaving, oldest), append(joining, standby)
		for partition, ownedCount := range p.nodes[oldest].ownedCounts {
			movedCounts[partition] += int(ownedCount)
		}
	}
	change.leaving, change.joining = append(leaving, change.leaving...), append(joining, change.joining...)
	return len(leaving) > 0
}

// activateStandby makes the standby node that best matches replaced a serving node.
func (p *planner) activateStandby(replaced int) (int, bool) {
	candidates := p.findNodes(func(node plannedNode) bool { return node.isAvailable && !node.isServing && !node.isHolder })
	standby, found := findBest(candidates, func(index int) (score, bool) {
		member, other := &p.members[index], &p.members[replaced]
		return score{countTrue(member.Zone != other.Zone), countTrue(member.Weight != other.Weight), int(member.SinceEpoch)}, true
	})
	if found {
		p.nodes[standby].isServing = true
	}
	return standby, found
}

func (p *planner) findNodes(matches func(plannedNode) bool) []int {
	var indexes []int
	for index, node := range p.nodes {
		if matches(node) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// getIndexes skips former members, which the remainder of an earlier plan may name.
func (p *planner) getIndexes(nodes []NodeID) []int {
	var indexes []int
	for _, node := range nodes {
		if index, found := p.memberIndexes[node]; found {
			indexes = append(indexes, int(index))
		}
	}
	return indexes
}

func (p *planner) wasMember(node NodeID) bool {
	if p.input.Previous == nil {
		return false
	}
	_, found := p.input.Previous.GetMember(node)
	return found
}
