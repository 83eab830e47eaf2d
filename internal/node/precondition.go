package node

import "github.com/vanterra/gimbal/internal/blob"

// The precondition of an extension, an addition, a publication or a certificate request is the live record that allowed it.

// hasPreconditionEnded reports whether precondition, which may be nil or missing from the index, no longer allows a write of reference.
func (s *service) hasPreconditionEnded(precondition *blob.Record, reference blob.Reference) (bool, error) {
	if precondition == nil {
		return false, nil
	}
	now := s.config.Now()
	state, err := s.store.GetReference(precondition.ID, precondition.Reference)
	if err != nil {
		return false, err
	}
	// An index cannot have missed a certified record that is old, and may have dropped the tombstone of any other.
	isMissed := (state.Record == nil || !state.Record.Includes(*precondition)) && !s.config.Agent.GetCommittee().IsOld(precondition)
	if precondition.IsLive(now) && isMissed {
		return false, nil
	}
	if precondition.Reference == reference {
		return state.Record == nil || !state.Record.IsLive(now), nil
	}
	_, visible, err := s.store.FindVisibleRecord(precondition.ID, reference.Owner, now)
	return visible == nil, err
}
