package reachability

import (
	"fmt"
	"maps"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
)

// Reports holds the latest report of each running prober.
type Reports struct {
	Gateways map[string]Report
	Nodes    map[committee.NodeID]Report
}

// Verdict says who cannot reach a node. The zero value means that no probe of it has failed.
type Verdict struct {
	// FailedGateways lists, in order, the gateways that reach most owners but not this node.
	FailedGateways []string
	// IsCutFromGateways means that FailedGateways are most of the running gateways.
	IsCutFromGateways bool
	// IsCutFromPeers means that the node has no link with more than f shards, which include an honest one.
	IsCutFromPeers bool
	// IsCutFromPartners means that it has no link with most of its partners. That is known sooner than
	// IsCutFromPeers, but two lying nodes can cause it.
	IsCutFromPartners bool
}

// IsReachable reports whether the node may gain slots, as far as the network is concerned.
func (v Verdict) IsReachable() bool {
	return len(v.FailedGateways) == 0 && !v.IsCutFromPeers && !v.IsCutFromPartners
}

// IsUnusable reports whether most reads or most index syncs cannot use the node.
func (v Verdict) IsUnusable() bool { return v.IsCutFromGateways || v.IsCutFromPeers }

// JustifiesEviction reports whether the evidence cannot come from lying nodes or from a single gateway.
func (v Verdict) JustifiesEviction() bool {
	return v.IsCutFromPeers || v.IsCutFromGateways && len(v.FailedGateways) >= 2
}

// GetCause returns a clause about the node, or "" if it is reachable.
func (v Verdict) GetCause() string {
	isCutFromNodes := v.IsCutFromPeers || v.IsCutFromPartners
	switch {
	case len(v.FailedGateways) > 0 && isCutFromNodes:
		return "unreachable from gateways and peers"
	case len(v.FailedGateways) > 1:
		return fmt.Sprintf("unreachable from %d gateways, such as %s", len(v.FailedGateways), v.FailedGateways[0])
	case len(v.FailedGateways) == 1:
		return "unreachable from gateway " + v.FailedGateways[0]
	case isCutFromNodes:
		return "unreachable from its peers, or unable to reach them"
	}
	return ""
}

// JudgeReports returns a verdict for each suspect. A node that is not in reports.Nodes may still be one, since a
// release without probes answers them.
func JudgeReports(c *committee.Committee, reports Reports) map[committee.NodeID]Verdict {
	verdicts := evaluatePeerReports(c, reports.Nodes)
	for _, gateway := range slices.Sorted(maps.Keys(reports.Gateways)) {
		report := reports.Gateways[gateway]
		for _, node := range report.Unreachable {
			if _, isMember := c.GetMember(node); isMember && !report.IsIsolated {
				verdict := verdicts[node]
				verdict.FailedGateways = append(verdict.FailedGateways, gateway)
				verdict.IsCutFromGateways = 2*len(verdict.FailedGateways) > len(reports.Gateways)
				verdicts[node] = verdict
			}
		}
	}
	return verdicts
}

// failedLinks holds, for each node, the nodes with which a probe failed in either direction. Handover needs both.
type failedLinks map[committee.NodeID]map[committee.NodeID]bool

func (f failedLinks) addLink(from, to committee.NodeID) {
	if f[from] == nil {
		f[from] = map[committee.NodeID]bool{}
	}
	f[from][to] = true
}

func evaluatePeerReports(c *committee.Committee, reports map[committee.NodeID]Report) map[committee.NodeID]Verdict {
	links := failedLinks{}
	for prober, report := range reports {
		for _, node := range report.Unreachable {
			if _, isMember := c.GetMember(node); isMember && node != prober {
				links.addLink(prober, node)
				links.addLink(node, prober)
			}
		}
	}
	// A node without a link to half of the shards is the likely cause of its failures, so they count only against it.
	isIsolated := map[committee.NodeID]bool{}
	for node, peers := range links {
		isIsolated[node] = 2*countWitnessShards(c, peers, nil) >= c.Params.ShardCount
	}
	verdicts := map[committee.NodeID]Verdict{}
	for node, peers := range links {
		partners, failedCount, isSuspect := GetPartners(c, node), 0, false
		for _, partner := range partners {
			if peers[partner] {
				isSuspect = true
				if !isIsolated[partner] {
					failedCount++
				}
			}
		}
		verdict := Verdict{
			IsCutFromPeers:    countWitnessShards(c, peers, isIsolated) > c.Params.GetMaxFaulty(),
			IsCutFromPartners: isIsolated[node] || 2*failedCount > len(partners),
		}
		if isSuspect || !verdict.IsReachable() {
			verdicts[node] = verdict
		}
	}
	return verdicts
}

// countWitnessShards counts the shards of WitnessPartition whose owner is in nodes and not in excluded.
func countWitnessShards(c *committee.Committee, nodes, excluded map[committee.NodeID]bool) (shardCount int) {
	for shard := range c.Params.ShardCount {
		if owner := c.GetSlot(WitnessPartition, shard).Owner; nodes[owner] && !excluded[owner] {
			shardCount++
		}
	}
	return shardCount
}
