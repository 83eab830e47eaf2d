package control

import (
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/membership"
)

// acceptanceIntervalPerNode spaces batches of acceptances. Each batch sends every witness a
// checkpoint, whose size grows with the number of nodes.
const (
	acceptanceIntervalPerNode = 8 * time.Millisecond
	maxAcceptanceInterval     = time.Second
)

// getUnacceptedPartitions returns the partitions for which node awaits an acceptance.
func getUnacceptedPartitions(current *snapshot, node committee.NodeID, s *session) committee.ShardSet {
	// Once the next number is reserved, its committee may already name the voters.
	if current.committee == nil || current.hasReservation() || s.report.Epoch != current.committee.Epoch {
		return committee.ShardSet{}
	}
	return s.report.SyncedPartitions.Intersect(current.committee.GetOwnedPartitions(node)).Subtract(current.Acceptances[node])
}

// grantAcceptances stores, in one commit, an acceptance for each sync reported in this epoch.
func (t *term) grantAcceptances() error {
	isDue := false
	t.mutex.Lock()
	if time.Since(t.acceptedAt) >= min(time.Duration(len(t.sessions))*acceptanceIntervalPerNode, maxAcceptanceInterval) {
		t.visitUnacceptedLocked(t.current, func(committee.NodeID, committee.ShardSet) { isDue = true })
	}
	t.mutex.Unlock()
	if !isDue {
		return nil
	}
	t.acceptedAt = time.Now()
	return t.commitState(func(next *snapshot) error {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if next.isRecovered {
			t.visitUnacceptedLocked(next, next.addAcceptance)
		}
		return nil
	})
}

func (t *term) visitUnacceptedLocked(current *snapshot, visit func(node committee.NodeID, partitions committee.ShardSet)) {
	for peer, s := range t.sessions {
		node := committee.NodeID(peer.ID)
		if partitions := getUnacceptedPartitions(current, node, s); peer.Role == identity.RoleNode && !partitions.IsEmpty() {
			visit(node, partitions)
		}
	}
}

// getAcceptanceLocked returns the witnessed acceptance of node, or nil if the sender of poll holds it.
func (t *term) getAcceptanceLocked(node committee.NodeID, poll membership.Heartbeat) *membership.Acceptance {
	if t.witnessed == nil || t.witnessed.committee != t.current.committee || t.witnessed.hasReservation() {
		return nil
	}
	epoch, accepted := t.witnessed.getEpoch(), t.witnessed.Acceptances[node]
	if accepted.IsEmpty() || poll.Epoch == epoch && poll.AcceptedPartitions.Count() >= accepted.Count() {
		return nil
	}
	return &membership.Acceptance{Epoch: epoch, Node: node, Partitions: accepted}
}
