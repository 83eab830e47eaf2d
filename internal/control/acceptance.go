package control

import (
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// acceptanceIntervalPerNode spaces batches of acceptances. Each batch sends every witness a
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
func getUnacceptedPartitions(current *snapshot, node committee.NodeID, s *session) committee.ShardSet {
	if !current.allowsAcceptances() || s.report.Epoch != current.committee.Epoch {
		return committee.ShardSet{}
	}
	synced := s.report.SyncedPartitions
	if s.epoch == current.committee.Epoch {
		// This leader may lack an acceptance that only the partition's owners store.
		synced = synced.Union(s.acceptedPartitions)
	}
	return synced.Intersect(current.committee.GetOwnedPartitions(node)).Subtract(current.Acceptances[node])
}

// grantAcceptances stores, in one commit, an acceptance for each sync reported in this epoch.
func (t *term) grantAcceptances() error {
	if !t.areAcceptancesDue() {
		return nil
	}
	t.acceptedAt = time.Now()
	return t.commitState(func(next *snapshot) error {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.visitUnacceptedLocked(next, next.addAcceptance)
		return nil
	})
}

func (t *term) areAcceptancesDue() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var awaited committee.ShardSet
	t.visitUnacceptedLocked(t.current, func(_ committee.NodeID, partitions committee.ShardSet) {
		awaited = awaited.Union(partitions)
	})
	if t.witnessed != t.current {
		awaited = awaited.Intersect(t.fallbackPartitions)
	}
	interval := min(time.Duration(len(t.sessions))*acceptanceIntervalPerNode, maxAcceptanceInterval)
	for partition := range awaited.All() {
		if time.Since(t.acceptedAt) >= interval || !t.hasVotingQuorumLocked(partition) {
			return true
		}
	}
	return false
}

// hasVotingQuorumLocked reports whether the accepted owners of 2f + 1 shards of partition have installed the current
// committee. Otherwise its writes and 404s wait for the next acceptance.
func (t *term) hasVotingQuorumLocked(partition int) bool {
	c, shardCount := t.current.committee, 0
	for shard := range c.Params.ShardCount {
		slot := c.GetSlot(partition, shard)
		s := t.getNodeSessionLocked(slot.Owner)
		if s != nil && s.epoch == c.Epoch && s.isUp() && (slot.Owner == slot.Voter || s.acceptedPartitions.Has(partition)) {
			shardCount++
		}
	}
	return shardCount >= c.Params.GetQuorum()
}

func (t *term) visitUnacceptedLocked(current *snapshot, visit func(node committee.NodeID, partitions committee.ShardSet)) {
	for peer, s := range t.sessions {
		node := committee.NodeID(peer.ID)
		if partitions := getUnacceptedPartitions(current, node, s); peer.Role == identity.RoleNode && !partitions.IsEmpty() {
			visit(node, partitions)
		}
	}
}

// getAcceptanceLocked returns the replicated acceptance of node, or nil if the sender of poll holds it.
func (t *term) getAcceptanceLocked(node committee.NodeID, poll membership.Heartbeat) *membership.Acceptance {
	epoch, accepted := t.current.getEpoch(), t.replicatedAcceptances[node]
	// A leader that has not recovered sends no committee.
	if accepted.IsEmpty() || poll.Epoch != epoch && !t.current.isRecovered {
		return nil
	}
	if poll.Epoch == epoch {
		// An agent replaces its acceptance only with a larger one, and an earlier leader may have sent other partitions.
		accepted = accepted.Union(poll.AcceptedPartitions.Intersect(t.current.Acceptances[node]))
		if poll.AcceptedPartitions.Count() >= accepted.Count() {
			return nil
		}
	}
	return &membership.Acceptance{Epoch: epoch, Node: node, Partitions: accepted}
}
