package control

import (
	"maps"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

// stateEditor makes the edits of an unpublished snapshot that need the cluster key or the clock. It reads no session.
type stateEditor struct{ config Config }

func (e *stateEditor) getUnixMilli() uint64 { return uint64(max(0, e.config.Now().UnixMilli())) }

// replacePolicy signs policy with a new version.
func (e *stateEditor) replacePolicy(next *snapshot, policy membership.Policy) {
	// The clock keeps a rolled-back controller from reusing a version that only an absent gateway holds.
	policy.Version = max(e.getNextVersion(next.policy.Version), next.Restrictions.UnixMilli)
	policy.RecoveryRevision = max(policy.RecoveryRevision, next.recoveryRevision)
	next.setPolicy(policy, e.config.ClusterKey)
}

// publishAdmins copies the list into the policy, which every node and gateway stores. A leader that has not recovered
// must not, because its policy could then outrank a later one.
func (e *stateEditor) publishAdmins(next *snapshot) {
	next.mergeAdmins()
	next.Format2AdminNames = nil
	if next.committee.GetFormat() < committee.AccessFormat {
		for name := range next.Admins {
			allocateMap(&next.Format2AdminNames)
			next.Format2AdminNames[name] = true
		}
	}
	if policy := next.policy; next.isRecovered && !maps.Equal(policy.Admins, next.Admins) {
		policy.Admins = next.Admins
		e.replacePolicy(next, policy)
	}
}

// recordControllerSet names these controllers in the policy. Every node and gateway holds that, and so
// shows it to a replaced controller.
func (e *stateEditor) recordControllerSet(next *snapshot) {
	if policy, version := next.policy, e.config.Genesis.ControllerSetVersion; version > policy.Controllers.Version {
		policy.Controllers = membership.ControllerSet{Version: version, PeerAddresses: e.config.PeerAddresses}
		e.replacePolicy(next, policy)
	}
}

// outrankLostState precedes the signing of the first committee after a skip. A process that returns with a lost checkpoint
// or policy replaces it only with a higher number, and the controllers would take a higher one for the later.
func (e *stateEditor) outrankLostState(next *snapshot) {
	next.revision = max(next.revision, 1000*e.getUnixMilli())
	next.recoveryRevision = next.revision
	e.replacePolicy(next, next.policy)
}

func (e *stateEditor) signDraft(s *snapshot, draft committee.Draft) (*committee.Committee, error) {
	draft.Epoch, draft.WriterKeys = s.reservedEpoch, s.getWriterKeys()
	draft.Revocations = s.getRevocations(draft)
	nextFormats := s.getNextFormats()
	draft.Format, draft.ConfirmedFormat = nextFormats.Active, nextFormats.Confirmed
	draft.PolicyVersion, draft.EraState = s.policy.Version, s.getNextEraState(draft)
	return committee.Sign(draft, e.config.ClusterKey)
}

// mergeSnapshot merges other, whose checkpoint is of checkpointEpoch, into next.
func (e *stateEditor) mergeSnapshot(next, other *snapshot, checkpointEpoch uint64) error {
	if checkpointEpoch > max(other.getEpoch(), next.getEpoch()) {
		return newInvalidError("the checkpoint of epoch %d lacks its committee", checkpointEpoch)
	}
	if next.reservedEpoch < other.getSkipEpoch() {
		// The controllers' own disks are from before the skip.
		next.state, next.revision = state{Restrictions: next.Restrictions, IsRestored: next.IsRestored, IsCollected: next.IsCollected}, 0
		next.allocateMaps()
	}
	if other.getEpoch() > next.getEpoch() {
		e.config.Logger.Warn("the stored state was behind", "stored_epoch", next.getEpoch(), "epoch", other.getEpoch())
		// The epoch has applied the stored changes, unless a later leader reserved another or this one has queued more.
		if !next.isRecovered && next.reservedEpoch <= other.getEpoch() {
			next.Changes = next.Changes.getDeferred()
			next.dropOutdatedRequests(next.reservedEpoch, other.committee)
		}
		next.isRecovered = false
		next.PreviousReplicas = nil
		if next.reservedEpoch == other.getEpoch() {
			next.PreviousReplicas = next.getCheckpointReplicas()
		} else {
			next.GenesisID = other.GenesisID
		}
		forgetRevokedCounters(next.StoreCounters, next.getEpoch(), other.committee)
		next.setCommittee(other.committee)
	}
	e.mergePolicy(next, other)
	e.mergeRestrictions(next, other.Restrictions)
	if other.reservedEpoch < next.getSkipEpoch() {
		next.mergeAdmins(next.policy.Admins)
		return nil
	}
	forgetRevokedCounters(other.StoreCounters, checkpointEpoch, next.committee)
	next.mergeAdmins(other.Admins)
	next.mergeCheckpoint(other, checkpointEpoch == next.getEpoch())
	return nil
}

// mergeCheckpoint takes the union of the acceptances and the highest reservation. During
// recovery, the operator's pending requests come from the highest revision.
func (s *snapshot) mergeCheckpoint(other *snapshot, isSameEpoch bool) {
	mergedFormats, minEra, admins := s.Formats.merge(other.Formats), max(s.MinEra, other.MinEra), s.Admins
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
			s.PreviousReplicas, s.History.FinishedSlots = own.PreviousReplicas, own.History.FinishedSlots
			s.History.ConfirmedSlots, s.History.UnconfirmedSlots = own.History.ConfirmedSlots, own.History.UnconfirmedSlots
			other.History.UnconfirmedSlots.visitSlots(s.History.UnconfirmedSlots.addSlot)
		}
	}
	s.revision, s.Formats, s.MinEra, s.Admins = max(s.revision, other.revision), mergedFormats, minEra, admins
	isContested := other.reservedEpoch == s.reservedEpoch && s.hasReservation() && other.ReservationID != s.ReservationID
	if other.reservedEpoch > s.reservedEpoch || isContested {
		s.reservedEpoch = other.reservedEpoch
		if s.isRecovered {
			s.reserveEpoch()
		}
	}
}

// dropOutdatedRequests removes the requests that epochs after reservedEpoch, that of s, may have completed or cancelled.
// Intact checkpoint replicas hold a later state, which replaces s.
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
