package control

import (
	"context"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

// recoveryGracePeriod is how long a new leader that has heard a majority waits for the other
// nodes, if it has no quorum of witnesses with an intact disk. It exceeds an agent's time to fail over.
const recoveryGracePeriod = 8 * time.Second

// finishRecovery ends the collection of state from the nodes if it has heard enough of them.
// Every leader collects, because it cannot tell whether its store was rolled back.
func (t *term) finishRecovery() error {
	if !t.hasCollectedEnough() {
		return nil
	}
	return t.commit(func(next *snapshot) error {
		// A merge may have changed the witnesses since the check above.
		if !t.hasCollectedEnough() {
			return nil
		}
		// The new revision that this causes also fences the previous leader's next write.
		next.isRecovered = true
		if next.hasReservation() {
			// The previous leader may have signed the reserved number.
			next.reserveEpoch()
		}
		if next.documents.Policy == nil {
			next.setPolicy(membership.Policy{Version: 1, Tokens: t.config.Genesis.Tokens}, t.config.ClusterKey)
		}
		t.config.Logger.Info("recovered the state", "epoch", next.getEpoch(), "revision", next.revision)
		return nil
	})
}

func (t *term) hasCollectedEnough() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isCollected := func(s *session) bool { return s.isCollected }
	switch {
	case !t.hasQuorumLocked(t.witnesses, true, isCollected):
		t.majorityCollectedAt = time.Time{}
		return false
	case t.majorityCollectedAt.IsZero():
		t.majorityCollectedAt = time.Now()
	case time.Since(t.majorityCollectedAt) > recoveryGracePeriod:
		return true
	}
	// An empty node proves nothing: it may be a former witness that was wiped as a standby.
	// And while an epoch is reserved, any node may hold its committee.
	isIntact := func(s *session) bool { return s.isCollected && s.epoch > 0 }
	if !t.current.hasReservation() && t.hasQuorumLocked(t.witnesses, false, isIntact) {
		return true
	}
	return !slices.ContainsFunc(t.getMembers(t.current), func(member committee.Member) bool {
		s := t.getNodeSessionLocked(member.ID)
		return (s == nil || !s.isCollected) && !t.isLostLocked(member.ID)
	})
}

// mergeDocuments adds what documents hold and the current snapshot lacks. It never moves
// anything backwards, so their age does not matter.
func (t *term) mergeDocuments(documents membership.Documents) error {
	other, checkpointEpoch, err := parseSnapshot(documents, t.publicKey)
	if err != nil {
		return newInvalidError("%v", err)
	}
	return t.commit(func(next *snapshot) error {
		if checkpointEpoch > max(other.getEpoch(), next.getEpoch()) {
			return newInvalidError("the checkpoint of epoch %d lacks its committee", checkpointEpoch)
		}
		if other.getEpoch() > next.getEpoch() {
			t.config.Logger.Warn("the stored state was behind", "stored_epoch", next.getEpoch(), "epoch", other.getEpoch())
			next.isRecovered = false
			next.PreviousWitnesses = nil
			if next.reservedEpoch == other.getEpoch() {
				next.PreviousWitnesses = t.getWitnesses(next)
			}
			next.setCommittee(other.committee)
		}
		if other.policy.Version > next.policy.Version {
			next.policy, next.documents.Policy = other.policy, other.documents.Policy
		}
		next.mergeCheckpoint(other, checkpointEpoch == next.getEpoch())
		return nil
	})
}

// mergeCheckpoint takes the union of the acceptances and the highest reservation. During
// recovery, the operator's pending requests come from the highest revision.
func (s *snapshot) mergeCheckpoint(other *snapshot, isSameEpoch bool) {
	if isSameEpoch {
		for node, partitions := range other.Acceptances {
			s.addAcceptance(node, partitions)
		}
	}
	if other.revision > s.revision && !s.isRecovered {
		acceptances, previousWitnesses := s.Acceptances, s.PreviousWitnesses
		s.state = other.state
		s.Acceptances = acceptances
		if !isSameEpoch {
			s.PreviousWitnesses = previousWitnesses
		}
	}
	s.revision = max(s.revision, other.revision)
	isContested := other.reservedEpoch == s.reservedEpoch && s.hasReservation() && other.ReservationID != s.ReservationID
	if other.reservedEpoch > s.reservedEpoch || isContested {
		s.reservedEpoch = other.reservedEpoch
		if s.isRecovered {
			s.reserveEpoch()
		}
	}
}

// GetBackup returns the whole state of the controllers as signed documents. It holds no secret.
func (c *Controller) GetBackup(ctx context.Context) (membership.Documents, error) {
	t, err := c.getReadyTerm(ctx)
	if err != nil {
		return membership.Documents{}, err
	}
	return t.getSnapshot().documents, nil
}

// RestoreBackup merges the result of GetBackup into the state. Whatever is newer stays.
func (c *Controller) RestoreBackup(_ context.Context, backup membership.Documents) error {
	if backup.Committee == nil || backup.Checkpoint == nil || backup.Policy == nil {
		return newInvalidError("the backup lacks a committee, a checkpoint or a policy")
	}
	t, err := c.getTerm()
	if err != nil {
		return err
	}
	return t.mergeDocuments(backup)
}
