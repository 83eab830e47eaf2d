package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// faultReportLifetime keeps nodes that lie at different times from adding up to more than f shards.
const faultReportLifetime = 30 * time.Second

type receivedFaultReport struct {
	reason     string
	receivedAt time.Time
	// committee gives the reporter its weight. Shards that it gains later were not in a liar's hands then.
	committee *committee.Committee
}

// findFaultyNodes returns, with a reason, the nodes that a trusted reporter names: a gateway,
// or nodes that together owned more than f shards of a partition and so include an honest one.
// It consumes those fault reports.
func (r *memberReviewer) findFaultyNodes(current *snapshot) map[committee.NodeID]string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	faultyNodes := map[committee.NodeID]string{}
	reportingShards := map[committee.NodeID][]committee.ShardSet{}
	for peer, s := range r.sessions {
		reporter := committee.NodeID(peer.ID)
		for node, faultReport := range s.faultReports {
			if time.Since(faultReport.receivedAt) > faultReportLifetime {
				delete(s.faultReports, node)
				continue
			}
			reason := faultReport.reason
			if peer.Role == identity.RoleGateway {
				faultyNodes[node] = reason
				continue
			}
			if reportingShards[node] == nil {
				reportingShards[node] = make([]committee.ShardSet, current.committee.Params.PartitionCount)
			}
			for partition := range faultReport.committee.GetOwnedPartitions(reporter).All() {
				shards := &reportingShards[node][partition]
				*shards = shards.Union(faultReport.committee.GetOwnedShards(reporter, partition))
				if shards.Count() > current.committee.Params.GetMaxFaulty() {
					faultyNodes[node] = reason
				}
			}
		}
	}
	for node := range faultyNodes {
		for _, s := range r.sessions {
			delete(s.faultReports, node)
		}
		if _, isKnown := current.QuarantinedNodes[node]; isKnown {
			delete(faultyNodes, node)
		}
	}
	return faultyNodes
}

// quarantineNode keeps at most a third of the members in quarantine, by releasing the earliest.
func (s *snapshot) quarantineNode(node committee.NodeID, entry quarantine) {
	earliestFirst := slices.SortedFunc(maps.Keys(s.QuarantinedNodes), func(a, b committee.NodeID) int {
		return cmp.Or(s.QuarantinedNodes[a].StartTime.Compare(s.QuarantinedNodes[b].StartTime), cmp.Compare(a, b))
	})
	if len(earliestFirst) >= max(1, len(s.committee.Members)/3) {
		delete(s.QuarantinedNodes, earliestFirst[0])
	}
	s.QuarantinedNodes[node] = entry
}
