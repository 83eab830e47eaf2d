package control

import (
	"math/rand/v2"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

// recoveryGracePeriod is how long a new leader that has its quorum and finds a reserved epoch waits
// for the other nodes. It exceeds an agent's time to fail over.
const recoveryGracePeriod = 8 * time.Second

// finishRecovery ends the collection of state from the nodes if it has heard enough of them.
// Every leader collects, because it cannot tell whether its store was rolled back.
func (t *term) finishRecovery() error {
	if !t.hasCollectedEnough() {
		return nil
	}
	return t.commitState(func(next *snapshot) error {
		// A merge may have changed the witnesses since the check above.
		if !t.hasCollectedEnough() {
			return nil
		}
		// The new revision that this causes also fences the previous leader's next write.
		next.isRecovered = true
		if next.committee == nil {
			next.GenesisID = rand.Uint64() | 1
		}
		if next.IsRestored || t.mayHaveLostEpochs() {
			next.skipLostEpochs(t.config.Now().Unix())
		}
		next.IsRestored, next.IsCollected = false, false
		if next.hasReservation() {
			// The previous leader may have signed the reserved number.
			next.reserveEpoch()
		}
		if next.documents.Policy == nil {
			next.setPolicy(membership.Policy{Version: 1, Tokens: t.config.Genesis.Tokens, Edges: t.config.Genesis.Edges}, t.config.ClusterKey)
		}
		t.finishRestrictions(next)
		t.recordControllerSet(next)
		t.config.Logger.Info("recovered the state", "epoch", next.getEpoch(), "revision", next.revision)
		return nil
	})
}

// hasCollectedEnough reports whether the leader has heard a quorum of intact witnesses, or every
// member. No timeout lowers that: a leader cannot tell slow nodes from those with the newest state.
func (t *term) hasCollectedEnough() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.checkGenesisLocked() != nil {
		return false
	}
	if len(t.getUncollectedNodesLocked()) == 0 {
		return true
	}
	if t.needsEveryMemberLocked() || !t.countVotesLocked(t.witnesses, (*session).isIntact).isQuorum() {
		t.quorumCollectedAt = time.Time{}
		return false
	}
	if t.quorumCollectedAt.IsZero() {
		t.quorumCollectedAt = time.Now()
	}
	// Any node may hold the committee of a reserved epoch. Finding it saves abandoning that epoch.
	return !t.current.hasReservation() || time.Since(t.quorumCollectedAt) > recoveryGracePeriod
}

// getUncollectedNodesLocked returns the members that have not sent their state and are not declared lost.
func (t *term) getUncollectedNodesLocked() (nodes []committee.NodeID) {
	for _, member := range t.getMembers(t.current) {
		if s := t.getNodeSessionLocked(member.ID); (s == nil || !s.isCollected) && !t.isLostLocked(member.ID) {
			nodes = append(nodes, member.ID)
		}
	}
	return nodes
}

// mergeDocuments adds what documents hold and the current snapshot lacks. It never moves
// anything backwards, so their age does not matter.
func (t *term) mergeDocuments(documents membership.Documents) error {
	other, checkpointEpoch, err := parseSnapshot(documents, t.publicKey)
	if err != nil {
		return newInvalidError("%v", err)
	}
	return t.commitState(func(next *snapshot) error {
		next.IsCollected = next.IsCollected || next.committee == nil && other.committee != nil
		return t.mergeSnapshot(next, other, checkpointEpoch)
	})
}

// mergeSnapshot merges other, whose checkpoint is of checkpointEpoch, into next.
func (t *term) mergeSnapshot(next, other *snapshot, checkpointEpoch uint64) error {
	if checkpointEpoch > max(other.getEpoch(), next.getEpoch()) {
		return newInvalidError("the checkpoint of epoch %d lacks its committee", checkpointEpoch)
	}
	if other.getEpoch() > next.getEpoch() {
		t.config.Logger.Warn("the stored state was behind", "stored_epoch", next.getEpoch(), "epoch", other.getEpoch())
		// The epoch has applied the stored changes, unless a later leader reserved another or this one has queued more.
		if !next.isRecovered && next.reservedEpoch <= other.getEpoch() {
			next.Changes = next.Changes.getDeferred()
			next.dropOutdatedRequests(next.reservedEpoch, other.committee)
		}
		next.isRecovered = false
		next.PreviousWitnesses = nil
		if next.reservedEpoch == other.getEpoch() {
			next.PreviousWitnesses = t.getWitnesses(next)
		} else {
			next.GenesisID = other.GenesisID
		}
		forgetRevokedCounters(next.StoreCounters, next.getEpoch(), other.committee)
		next.setCommittee(other.committee)
	}
	if other.policy.Version > next.policy.Version {
		next.policy, next.documents.Policy = other.policy, other.documents.Policy
	}
	t.mergeRestrictions(next, other.Restrictions)
	forgetRevokedCounters(other.StoreCounters, checkpointEpoch, next.committee)
	next.mergeAdmins(other.Admins)
	next.mergeCheckpoint(other, checkpointEpoch == next.getEpoch())
	return nil
}

// mergeCheckpoint takes the union of the acceptances and the highest reservation. During
// recovery, the operator's pending requests come from the highest revision.
func (s *snapshot) mergeCheckpoint(other *snapshot, isSameEpoch bool) {
	mergedFormats, admins := s.Formats.merge(other.Formats), s.Admins
	if isSameEpoch {
		for node, partitions := range other.Acceptances {
			s.addAcceptance(node, partitions)
		}
	}
	if other.revision > s.revision && !s.isRecovered {
		own := s.state
		s.state = other.state
		s.Acceptances, s.Restrictions, s.IsRestored, s.IsCollected = own.Acceptances, own.Restrictions, own.IsRestored, own.IsCollected
		if !isSameEpoch && other.reservedEpoch <= s.getEpoch() {
			// Applying the changes of other again would undo later ones.
			s.Changes = own.Changes
			s.dropOutdatedRequests(other.reservedEpoch, s.committee)
		}
		if !isSameEpoch {
			s.PreviousWitnesses, s.History.FinishedSlots = own.PreviousWitnesses, own.History.FinishedSlots
			s.History.ConfirmedSlots, s.History.UnconfirmedSlots = own.History.ConfirmedSlots, own.History.UnconfirmedSlots
			other.History.UnconfirmedSlots.visitSlots(s.History.UnconfirmedSlots.addSlot)
		}
	}
	s.revision, s.Formats, s.Admins = max(s.revision, other.revision), mergedFormats, admins
	isContested := other.reservedEpoch == s.reservedEpoch && s.hasReservation() && other.ReservationID != s.ReservationID
	if other.reservedEpoch > s.reservedEpoch || isContested {
		s.reservedEpoch = other.reservedEpoch
		if s.isRecovered {
			s.reserveEpoch()
		}
	}
}

// dropOutdatedRequests removes the requests that epochs after reservedEpoch, that of s, may have completed or cancelled.
// Intact witnesses hold a later state, which replaces s.
func (s *state) dropOutdatedRequests(reservedEpoch uint64, latest *committee.Committee) {
	if reservedEpoch >= latest.Epoch {
		return
	}
	s.Rotation, s.Remainder = nil, nil
	for node := range s.DrainedNodes {
		// A removal becomes a drain, because its revocation cannot be undone and the name may have enrolled again.
		if s.DrainedNodes[node] = false; latest.GetSlotCount(node) > 0 {
			delete(s.DrainedNodes, node)
		}
	}
}
