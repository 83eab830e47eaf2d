package rotation

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/health"
)

// CheckStop returns an error that says why not, unless reads and writes would work without nodes.
func (c Cluster) CheckStop(nodes []committee.NodeID) error {
	input := c.WithStoppedNodes(nodes...)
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
	if warnings := health.Evaluate(c.Input).Warnings; len(warnings) > 0 {
		reason += "; current warnings: " + strings.Join(warnings, "; ")
	}
	return errors.New(reason)
}

// CheckRemoval is CheckStop, except that it accepts nodes on which no shard depends any more.
func (c Cluster) CheckRemoval(nodes []committee.NodeID) error {
	before, after := health.Evaluate(c.Input), health.Evaluate(c.WithStoppedNodes(nodes...))
	if slices.Equal(before.Partitions, after.Partitions) {
		return nil
	}
	return c.CheckStop(nodes)
}
