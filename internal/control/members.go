package control

import (
	"cmp"
	"maps"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
)

func (s *snapshot) editMembers(change Change) error {
	for _, member := range change.AddNodes {
		if err := member.Validate(); err != nil {
			return newInvalidError("%v", err)
		}
		known, _ := s.findMember(member.ID)
		member.Lost, member.SinceEpoch = known.Lost, known.SinceEpoch
		s.Changes.Members[member.ID] = member
	}
	s.cancelRemovals(change.AddNodes)
	edits := []struct {
		nodes []committee.NodeID
		apply func(*committee.Member)
	}{
		{slices.Collect(maps.Keys(change.Weights)), func(m *committee.Member) { m.Weight = change.Weights[m.ID] }},
		{change.Activate, func(m *committee.Member) {
			// A node with the weight 0 would gain no slot.
			m.Lost, m.Weight = false, cmp.Or(m.Weight, s.getMedianWeight())
			delete(s.DrainedNodes, m.ID)
			delete(s.QuarantinedNodes, m.ID)
			s.Changes.Activate = append(s.Changes.Activate, m.ID)
		}},
		{change.Drain, func(m *committee.Member) { s.DrainedNodes[m.ID] = false }},
		{change.Remove, func(m *committee.Member) { s.DrainedNodes[m.ID] = true }},
		{change.DeclareLost, func(m *committee.Member) { m.Lost = true }},
	}
	for _, edit := range edits {
		for _, node := range edit.nodes {
			member, isMember := s.findMember(node)
			if !isMember {
				return newInvalidError("node %q is not a member", node)
			}
			edit.apply(&member)
			s.Changes.Members[node] = member
		}
	}
	return nil
}

// cancelRemovals keeps nodes that enroll again from being unregistered by an earlier removal.
func (s *snapshot) cancelRemovals(enrolled []committee.Member) {
	for _, member := range enrolled {
		if s.DrainedNodes[member.ID] {
			delete(s.DrainedNodes, member.ID)
		}
	}
}

// findReweightedNodes returns the nodes to which weights give a share, and that only their weight of 0 keeps from serving.
func (s *snapshot) findReweightedNodes(weights map[committee.NodeID]int) (nodes []committee.NodeID) {
	for _, node := range slices.Sorted(maps.Keys(weights)) {
		member, isMember := s.findMember(node)
		_, isDrained := s.DrainedNodes[node]
		_, isQuarantined := s.QuarantinedNodes[node]
		if isMember && member.Weight == 0 && weights[node] > 0 && !member.Lost && !isDrained && !isQuarantined {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// getMedianWeight returns the median of the committee's positive weights.
func (s *snapshot) getMedianWeight() int {
	var weights []int
	for _, member := range s.committee.Members {
		if member.Weight > 0 {
			weights = append(weights, member.Weight)
		}
	}
	if len(weights) == 0 {
		return 1
	}
	slices.Sort(weights)
	return weights[len(weights)/2]
}

// findMember returns the member as the next committee will list it.
func (s *snapshot) findMember(node committee.NodeID) (committee.Member, bool) {
	if member, isEdited := s.Changes.Members[node]; isEdited || s.committee == nil {
		return member, isEdited
	}
	return s.committee.GetMember(node)
}

// getMembers returns a copy of the members with the pending changes applied.
func (s *snapshot) getMembers() []committee.Member {
	if s.committee == nil {
		return slices.Clone(s.genesis.Members)
	}
	members := make([]committee.Member, 0, len(s.committee.Members))
	for _, listed := range s.committee.Members {
		member, _ := s.findMember(listed.ID)
		members = append(members, member)
	}
	for _, node := range slices.Sorted(maps.Keys(s.Changes.Members)) {
		if _, isListed := s.committee.GetMember(node); !isListed {
			members = append(members, s.Changes.Members[node])
		}
	}
	return members
}

// forgetRemovedNodes drops the entries of nodes that the committee no longer lists.
func (s *snapshot) forgetRemovedNodes() {
	isRemoved := func(node committee.NodeID) bool {
		_, isListed := s.committee.GetMember(node)
		return !isListed
	}
	maps.DeleteFunc(s.DrainedNodes, func(node committee.NodeID, _ bool) bool { return isRemoved(node) })
	maps.DeleteFunc(s.StoreCounters, func(node committee.NodeID, _ committee.StoreCounter) bool { return isRemoved(node) })
	maps.DeleteFunc(s.QuarantinedNodes, func(node committee.NodeID, _ quarantine) bool { return isRemoved(node) })
}
