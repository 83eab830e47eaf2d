package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// The precondition of an extension or an addition is the live record that allowed it. A node that may have called the blob
// absent since the precondition ended must not merge the gateway's commit, which would revive it. So it accepts that commit only
// while the precondition is live or under a lock, and does not answer "absent" while the commit is in doubt.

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
	if precondition.Reference == reference { // The ranks order the write and the deletions of its own reference.
		return precondition.IsExpired(now) && (state.Record == nil || !state.Record.IsLive(now)), nil
	}
	if precondition.IsLive(now) && (state.Record == nil || !state.Record.Includes(*precondition)) {
		return false, nil
	}
	_, visible, err := s.store.FindVisibleRecord(precondition.ID, reference.Owner, now)
	return visible == nil, err
}

// checkPrecondition fails if request has a new record and no lock, and its precondition may have ended.
func (s *service) checkPrecondition(request *wire.CommitRequest) error {
	if request.Precondition == nil || s.commitLocks.isGranted(request.Record.ID, request.LockID) {
		return nil
	}
	// An index without authority may lack the deletion of the precondition.
	_, authoritative := s.reconciler.GetAuthority(s.params.GetPartition(request.Record.ID))
	if hasEnded, err := s.hasPreconditionEnded(request.Precondition, request.Record.Reference); !hasEnded && !authoritative.IsEmpty() || err != nil {
		return err
	}
	if isNew, err := s.store.IsNewRecord(request.Record); !isNew || err != nil {
		return err
	}
	return fmt.Errorf("the reference that allowed this write of blob %s has expired or is deleted, or the index is not synced", request.Record.ID)
}

// listInDoubtCommits returns the commits of blob id whose records the index lacks.
func (s *service) listInDoubtCommits(id blob.ID) []*inDoubtCommit {
	return slices.DeleteFunc(s.inDoubt.listCommits(id), func(commit *inDoubtCommit) bool { return !s.isInDoubt(commit) })
}

// findRevivingCommits returns the commits in doubt of blob id whose precondition has ended, and whose record audience could read.
// The caller has listed earlier before it read the index.
func (s *service) findRevivingCommits(id blob.ID, audience string, earlier []*inDoubtCommit) []*inDoubtCommit {
	return slices.DeleteFunc(append(s.listInDoubtCommits(id), earlier...), func(commit *inDoubtCommit) bool {
		hasEnded, err := s.hasPreconditionEnded(commit.precondition, commit.reference)
		return !hasEnded && err == nil || commit.Rank.GetKind() == blob.KindPrivate && commit.reference.Owner != audience
	})
}

// readVoteAfterCommits is readVote. If the vote could cause a 404, it first resolves the commits that could contradict it.
func (s *service) readVoteAfterCommits(request *wire.LookupRequest, vote *wire.Vote) error {
	commits, initial := s.listInDoubtCommits(request.ID), *vote
	switch err := s.readVote(request, vote); {
	case err != nil:
		return err
	case request.Audience != nil && vote.GetVisibleRecord(*request.Audience) == nil:
		commits = s.findRevivingCommits(request.ID, *request.Audience, commits)
	case request.Audience == nil && request.NeedsLiveRecord && !vote.IsLive:
		commits = slices.DeleteFunc(s.findRevivingCommits(request.ID, request.Reference.Owner, commits), func(commit *inDoubtCommit) bool {
			return commit.reference != request.Reference
		})
	default:
		return nil
	}
	if len(commits) == 0 {
		return nil
	}
	for _, commit := range commits {
		select {
		case <-commit.released:
		case <-time.After(resolutionDelay):
		}
		if err := s.resolveCommit(commit); err != nil {
			return err
		}
	}
	*vote = initial
	return s.readVote(request, vote)
}
