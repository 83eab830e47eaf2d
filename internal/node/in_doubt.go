package node

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// This file replaces intents until format 3 is confirmed. A commit with a precondition is in doubt on a node that got its lock
// and not its record. Another node may have merged it, and would spread it after a 404, so the node does not answer "absent".

const (
	// inDoubtTimeout bounds the time for which a commit prevents a 404. It equals the default eviction timeout.
	inDoubtTimeout  = 10 * time.Minute
	maxInDoubtCount = 1 << 16
	// pruneSampleSize is how many blobs a node at maxInDoubtCount examines for each new commit.
	pruneSampleSize = 16
)

// inDoubtCommits holds the commits in doubt, in memory.
type inDoubtCommits struct {
	mutex   sync.Mutex // guards the fields below
	commits map[blob.ID][]*inDoubtCommit
	count   int
}

type inDoubtCommit struct {
	*commitLock
	minExpiresAt int64
	timer        *time.Timer
}

// isIncludedIn reports whether record, which applies to the commit's reference, is that of the commit or replaces it.
func (c *inDoubtCommit) isIncludedIn(record *blob.Record) bool {
	return record.GetRank() > c.Rank || record.GetRank() == c.Rank && record.ExpiresAt >= c.minExpiresAt
}

// addCommit returns false if commit is new and would exceed maxInDoubtCount.
func (d *inDoubtCommits) addCommit(id blob.ID, commit *inDoubtCommit) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isKnown := d.findIndexLocked(id, commit.ID) >= 0; isKnown || d.count >= maxInDoubtCount {
		return isKnown
	}
	if d.commits == nil {
		d.commits = map[blob.ID][]*inDoubtCommit{}
	}
	commit.timer = time.AfterFunc(inDoubtTimeout, func() { d.removeCommit(id, commit.ID) })
	d.commits[id] = append(d.commits[id], commit)
	d.count++
	return true
}

// sampleCommits returns the oldest commits of up to pruneSampleSize arbitrary blobs.
func (d *inDoubtCommits) sampleCommits() map[blob.ID]*inDoubtCommit {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	sample := map[blob.ID]*inDoubtCommit{}
	for id, commits := range d.commits {
		if sample[id] = commits[0]; len(sample) == pruneSampleSize {
			break
		}
	}
	return sample
}

func (d *inDoubtCommits) findIndexLocked(id blob.ID, lockID uint64) int {
	return slices.IndexFunc(d.commits[id], func(commit *inDoubtCommit) bool { return commit.ID == lockID })
}

func (d *inDoubtCommits) removeCommit(id blob.ID, lockID uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	index := d.findIndexLocked(id, lockID)
	if index < 0 {
		return
	}
	d.commits[id][index].timer.Stop()
	d.count--
	if d.commits[id] = slices.Delete(d.commits[id], index, index+1); len(d.commits[id]) == 0 {
		delete(d.commits, id)
	}
}

func (d *inDoubtCommits) listCommits(id blob.ID) []*inDoubtCommit {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.commits[id])
}

// recordDoubt adds commit. At maxInDoubtCount it first removes commits whose records have arrived by another path.
func (s *service) recordDoubt(id blob.ID, commit *inDoubtCommit) error {
	if s.inDoubt.addCommit(id, commit) {
		return nil
	}
	for otherID, other := range s.inDoubt.sampleCommits() {
		if !s.isInDoubt(other) {
			s.inDoubt.removeCommit(otherID, other.ID)
		}
	}
	if s.inDoubt.addCommit(id, commit) {
		return nil
	}
	return fmt.Errorf("cannot lock blob %s: this node has %d commits in doubt", id, maxInDoubtCount)
}

// isInDoubt reports whether the record of commit could still change the index.
func (s *service) isInDoubt(commit *inDoubtCommit) bool {
	state, err := s.store.GetReference(commit.precondition.ID, commit.reference)
	return err != nil || state.Record == nil || !commit.isIncludedIn(state.Record)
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

// readVoteUnlessInDoubt is readVote, but fails if the vote could cause a 404 that a commit in doubt could contradict.
func (s *service) readVoteUnlessInDoubt(request *wire.LookupRequest, vote *wire.Vote) error {
	commits := s.listInDoubtCommits(request.ID)
	switch err := s.readVote(request, vote); {
	case err != nil:
		return err
	case request.Audience != nil && vote.GetVisibleRecord(request.GetAudience()) == nil:
		commits = s.findRevivingCommits(request.ID, *request.Audience, commits)
	case request.Audience == nil && request.NeedsLiveRecord && !vote.IsLive:
		commits = slices.DeleteFunc(s.findRevivingCommits(request.ID, request.Reference.Owner, commits), func(commit *inDoubtCommit) bool {
			return commit.reference != request.Reference
		})
	default:
		return nil
	}
	if len(commits) > 0 {
		return fmt.Errorf("a write of blob %s is in doubt", request.ID)
	}
	return nil
}
