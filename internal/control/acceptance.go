package control

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// acceptanceIntervalPerNode spaces batches of acceptances. Each batch sends every checkpoint replica a
// checkpoint, whose size grows with the number of nodes.
const (
	acceptanceIntervalPerNode = 8 * time.Millisecond
	maxAcceptanceInterval     = time.Second
)

// allowsAcceptances reports whether s has a committee, and no successor that already names the voters can exist. A
// recovered leader skips every number that another has reserved, so the next one is its own and still unsigned.
func (s *snapshot) allowsAcceptances() bool {
	return s.committee != nil && (!s.hasReservation() || s.isRecovered && !s.skipsEpoch())
}

// getUnacceptedPartitions returns the partitions for which node awaits an acceptance.
func getUnacceptedPartitions(current *snapshot, node committee.NodeID, s *session) committee.PartitionSet {
	if !current.allowsAcceptances() || s.report.Epoch != current.committee.Epoch {
		return committee.PartitionSet{}
	}
	synced := s.report.SyncedPartitions
	if s.epoch == current.committee.Epoch {
		// This leader may lack an acceptance that only the partition's owners store.
		synced = synced.Union(s.acceptedPartitions)
	}
	if synced.IsEmpty() {
		return synced
	}
	return synced.Intersect(current.committee.GetOwnedPartitions(node)).Subtract(current.Acceptances[node])
}

// acceptanceGranter commits acceptances of index syncs in batches. Only the term's goroutine uses it.
type acceptanceGranter struct {
	*leaderState

	acceptedAt time.Time
	// votingPartitions have had a voting quorum in the epoch of checkedCommittee, since checkedAt.
	votingPartitions [blob.MaxPartitionCount]bool
	checkedCommittee *committee.Committee
	checkedAt        time.Time
}

// grantAcceptances stores, in one commit, an acceptance for each sync reported in this epoch.
func (g *acceptanceGranter) grantAcceptances() error {
	if !g.areAcceptancesDue() {
		return nil
	}
	g.acceptedAt = time.Now()
	return g.commitState(func(next *snapshot) error {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.visitUnacceptedLocked(next, next.addAcceptance)
		return nil
	})
}

func (g *acceptanceGranter) areAcceptancesDue() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var awaited committee.PartitionSet
	g.visitUnacceptedLocked(g.current, func(_ committee.NodeID, partitions committee.PartitionSet) {
		awaited = awaited.Union(partitions)
	})
	if g.replication.checkpointed != g.current {
		awaited = awaited.Intersect(g.replication.fallbackPartitions)
	}
	interval := min(time.Duration(len(g.sessions))*acceptanceIntervalPerNode, maxAcceptanceInterval)
	// Each report of a new owner causes a step. To count the votes of all partitions in each would hold the mutex continuously.
	if g.checkedCommittee != g.current.committee || time.Since(g.checkedAt) >= tickInterval {
		clear(g.votingPartitions[:])
		g.checkedCommittee, g.checkedAt = g.current.committee, time.Now()
	}
	for partition := range awaited.All() {
		if time.Since(g.acceptedAt) >= interval || !g.votingPartitions[partition] && !g.hasVotingQuorumLocked(partition) {
			return true
		}
		g.votingPartitions[partition] = true
	}
	return false
}

func (g *acceptanceGranter) visitUnacceptedLocked(current *snapshot, visit func(node committee.NodeID, partitions committee.PartitionSet)) {
	for peer, s := range g.sessions {
		node := committee.NodeID(peer.ID)
		if partitions := getUnacceptedPartitions(current, node, s); peer.Role == identity.RoleNode && !partitions.IsEmpty() {
			visit(node, partitions)
		}
	}
}

// acceptWithoutReplicas advances the acceptances while the current snapshot is not checkpointed.
func (g *acceptanceGranter) acceptWithoutReplicas() error {
	g.mutex.Lock()
	previous := g.replication.fallbackPartitions
	g.replication.fallbackPartitions = g.replication.selectFallbackPartitionsLocked()
	var stored committee.PartitionSet
	for partition := range g.replication.fallbackPartitions.All() {
		if g.replication.areAcceptancesStoredLocked(partition) {
			stored = stored.With(partition)
		}
	}
	isChanged := !g.replication.fallbackPartitions.Subtract(previous).IsEmpty()
	for node, partitions := range g.current.Acceptances {
		if added := partitions.Intersect(stored).Subtract(g.replication.replicatedAcceptances[node]); !added.IsEmpty() {
			g.replication.replicatedAcceptances[node], isChanged = g.replication.replicatedAcceptances[node].Union(added), true
		}
	}
	if isChanged {
		g.notifyLocked()
	}
	g.mutex.Unlock()
	return g.grantAcceptances()
}
