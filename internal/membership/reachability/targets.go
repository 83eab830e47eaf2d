package reachability

import (
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
)

// GetLinkedNodes returns the partners of node, and the nodes whose partner it is.
func GetLinkedNodes(c *committee.Committee, node committee.NodeID) []committee.NodeID {
	linked := GetPartners(c, node)
	for _, member := range c.Members {
		if !slices.Contains(linked, member.ID) && slices.Contains(GetPartners(c, member.ID), node) {
			linked = append(linked, member.ID)
		}
	}
	return linked
}

// GetEscalationTargets returns the nodes that node probes because of suspects: a witness probes them, and a
// suspect probes the witnesses. The result may repeat nodes, and include node.
func GetEscalationTargets(
	c *committee.Committee, node committee.NodeID, suspects map[committee.NodeID]bool,
) (nodes []committee.NodeID) {
	if IsWitness(c, node) {
		for suspect := range suspects {
			nodes = append(nodes, suspect)
		}
	}
	if suspects[node] {
		for shard := range c.Params.ShardCount {
			nodes = append(nodes, c.GetSlot(WitnessPartition, shard).Owner)
		}
	}
	return nodes
}
