package node

import (
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// The basis of an extension or an addition is the live record that allowed it. A node that may have called the blob
// absent since the basis ended must not merge the gateway's commit, which would revive it. So it accepts that commit only
// while the basis is live or under a lock, and does not answer "absent" while it has such a lock.

// hasBasisEnded reports whether basis, which may be nil or missing from the index, no longer allows a write of reference.
func (s *service) hasBasisEnded(basis *blob.Record, reference blob.Reference) (bool, error) {
	if basis == nil {
		return false, nil
	}
	now := s.config.Now()
	state, err := s.store.GetReference(basis.ID, basis.Reference)
	if err != nil {
		return false, err
	}
	if basis.Reference == reference { // The ranks order the write and the deletions of its own reference.
		return basis.IsExpired(now) && (state.Record == nil || !state.Record.IsLive(now)), nil
	}
	if basis.IsLive(now) && (state.Record == nil || !state.Record.Includes(*basis)) {
		return false, nil
	}
	_, visible, err := s.store.FindVisibleRecord(basis.ID, reference.Owner, now)
	return visible == nil, err
}

// checkBasis fails if request has a new record, an ended basis and no lock.
func (s *service) checkBasis(request *wire.CommitRequest) error {
	if request.Basis == nil || slices.ContainsFunc(s.commitLocks.listLocks(request.Record.ID), func(lock *commitLock) bool {
		return lock.ID == request.LockID
	}) {
		return nil
	}
	if hasEnded, err := s.hasBasisEnded(request.Basis, request.Record.Reference); !hasEnded || err != nil {
		return err
	}
	if isNew, err := s.store.IsNewRecord(request.Record); !isNew || err != nil {
		return err
	}
	return fmt.Errorf("the reference that allowed this write of blob %s has expired or is deleted", request.Record.ID)
}

// findRevivingLocks returns the locks on blob id whose basis has ended, and whose commit audience could read. The caller
// has listed earlier before it read the index.
func (s *service) findRevivingLocks(id blob.ID, audience string, earlier []*commitLock) []*commitLock {
	return slices.DeleteFunc(append(s.commitLocks.listLocks(id), earlier...), func(lock *commitLock) bool {
		hasEnded, err := s.hasBasisEnded(lock.basis, lock.reference)
		return !hasEnded && err == nil || lock.Rank.GetKind() == blob.KindPrivate && lock.reference.Owner != audience
	})
}

// readVoteAfterCommits is readVote. For a read, it first waits for the commits that could revive the blob.
func (s *service) readVoteAfterCommits(request *wire.LookupRequest, vote *wire.Vote) error {
	locks, initial := s.commitLocks.listLocks(request.ID), *vote
	if err := s.readVote(request, vote); err != nil || request.Audience == nil || vote.GetVisibleRecord(*request.Audience) != nil {
		return err
	}
	if locks = s.findRevivingLocks(request.ID, *request.Audience, locks); len(locks) == 0 {
		return nil
	}
	for _, lock := range locks {
		<-lock.released
	}
	*vote = initial
	return s.readVote(request, vote)
}
