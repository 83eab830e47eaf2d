package rotation

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
)

// CheckStop returns an error that says why not, unless reads and writes would work without nodes.
func (c Cluster) CheckStop(nodes []committee.NodeID) error {
	input := c.predictInput(nodes)
	// The verdict counts only the nodes that most gateways cannot reach, but each gateway needs its own quorum.
	for id, node := range input.Nodes {
		verdict := c.Details[id].Reachability
		node.IsUnreachableFromGateways = node.IsUnreachableFromGateways || len(verdict.FailedGateways) > 0
		node.IsUnreachableFromPeers = node.IsUnreachableFromPeers || verdict.IsCutFromPartners
		input.Nodes[id] = node
	}
	after := health.Evaluate(input)
	failedCount := 0
	for _, partition := range after.Partitions {
		failedCount = max(failedCount, partition.Failed.Count())
	}
	maxFaulty := c.Committee.Params.GetMaxFaulty()
	if failedCount <= maxFaulty && !after.StorageHealth.IsWorseThan(health.Degraded) {
		return nil
	}
	reason := fmt.Sprintf("without %s, %d shards of one partition would be failed, of at most %d, and the health would be %s",
		health.FormatNames("node", nodes), failedCount, maxFaulty, after.StorageHealth)
	if unconfirmed := c.findUnconfirmedNodes(); len(unconfirmed) > 0 {
		reason += "; not restarted since the change of address: " + health.FormatNames("node", unconfirmed)
	}
	if warnings := health.Evaluate(c.Input).Warnings; len(warnings) > 0 {
		reason += "; current warnings: " + strings.Join(warnings, "; ")
	}
	return errors.New(reason)
}

// CheckInterruption is CheckStop for nodes that will return. It accepts those whose stop would change no verdict.
func (c Cluster) CheckInterruption(nodes []committee.NodeID) error {
	if len(nodes) == 0 || slices.Equal(health.Evaluate(c.predictInput(nil)).Partitions, health.Evaluate(c.predictInput(nodes)).Partitions) {
		return nil
	}
	return c.CheckStop(nodes)
}

// CheckRemoval is CheckStop, except that it accepts nodes on which no slot depends any more. A node that is down may
// still be needed to end an outage.
func (c Cluster) CheckRemoval(nodes []committee.NodeID) error {
	isNeeded := slices.ContainsFunc(nodes, func(id committee.NodeID) bool { return c.Committee.GetSlotCount(id) > 0 })
	isRemovedHolder := func(id committee.NodeID) bool {
		member, _ := c.Committee.GetMember(id)
		return !member.Lost && slices.Contains(nodes, id)
	}
	c.visitMovedSlots(func(slot committee.Slot, partition, shard int) {
		isNeeded = isNeeded || c.isAwaited(slot.Owner, partition, shard) && !c.IsSlotReleased(partition, shard) &&
			slices.ContainsFunc(slot.GetHolders(), isRemovedHolder)
	})
	if isNeeded {
		return c.CheckStop(nodes)
	}
	return c.CheckInterruption(nodes)
}

// predictInput returns the input as it would be once nodes have stopped, and every unconfirmed address has failed.
func (c Cluster) predictInput(nodes []committee.NodeID) health.Input {
	return c.WithStoppedNodes(slices.Concat(nodes, c.findUnconfirmedNodes())...)
}

func (c Cluster) findUnconfirmedNodes() (nodes []committee.NodeID) {
	for _, member := range c.Committee.Members {
		if c.Details[member.ID].IsAddressUnconfirmed {
			nodes = append(nodes, member.ID)
		}
	}
	return nodes
}
