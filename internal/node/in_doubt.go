package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// A commit with a precondition is in doubt on a node that got its lock and not its record. Another node may have merged it, and
// would spread it after a 404. So before the node answers "absent", it resolves the doubt by asking every owner.

const (
	// inDoubtTimeout bounds the time for which a silent owner prevents a 404. It equals the default eviction timeout.
	inDoubtTimeout  = 10 * time.Minute
	maxInDoubtCount = 1 << 16
	// pruneSampleSize is how many blobs a node at maxInDoubtCount examines for each new commit.
	pruneSampleSize = 16
	// resolutionDelay lets a locked commit arrive before the owners are asked for it.
	resolutionDelay   = wire.CommitLockTimeout / 4
	resolutionTimeout = wire.CommitLockTimeout + time.Second
	// minFailureDuration limits the rate of failed resolutions, since a gateway repeats a failed vote within milliseconds.
	minFailureDuration = 400 * time.Millisecond
)

// inDoubtCommits holds the commits in doubt, in memory.
type inDoubtCommits struct {
	resolutions singleflight.Group

	mutex   sync.Mutex // guards the fields below
	commits map[blob.ID][]*inDoubtCommit
	count   int
	// mergeCounts has the running handlers of commits with a precondition.
	mergeCounts map[blob.Position]int
}

type inDoubtCommit struct {
	*commitLock
	minExpiresAt int64
	// committee is that in which the lock arrived.
	committee *committee.Committee
	timer     *time.Timer
	// failedOwner is an owner that has prevented the latest resolution.
	failedOwner atomic.Pointer[committee.NodeID]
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

// addMergeCount adds delta to the count of position, and returns the sum.
func (d *inDoubtCommits) addMergeCount(position blob.Position, delta int) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.mergeCounts == nil {
		d.mergeCounts = map[blob.Position]int{}
	}
	if d.mergeCounts[position] += delta; d.mergeCounts[position] == 0 {
		delete(d.mergeCounts, position)
	}
	return d.mergeCounts[position]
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

// resolveCommit returns nil once the index has the record of commit, or no owner has it or will accept it.
func (s *service) resolveCommit(commit *inDoubtCommit) error {
	_, err, _ := s.inDoubt.resolutions.Do(fmt.Sprint(commit.ID), func() (any, error) {
		id := commit.precondition.ID
		if slices.Contains(s.inDoubt.listCommits(id), commit) && s.isInDoubt(commit) {
			startTime := time.Now()
			if err := s.mergeCommitOutcomes(commit); err != nil && s.isInDoubt(commit) {
				time.Sleep(minFailureDuration - time.Since(startTime))
				return nil, fmt.Errorf("a write of blob %s is in doubt: %w", id, err)
			}
		}
		s.inDoubt.removeCommit(id, commit.ID)
		return struct{}{}, nil
	})
	return err
}

// mergeCommitOutcomes asks the owners of the lock's epoch and of the current one, until one has the record of commit.
func (s *service) mergeCommitOutcomes(commit *inDoubtCommit) error {
	ctx, cancel := context.WithTimeout(context.Background(), resolutionTimeout)
	defer cancel()
	current, partition := s.config.Agent.GetView().Committee, s.params.GetPartition(commit.precondition.ID)
	owners := wire.GetOwners(current, partition)
	maps.Copy(owners, wire.GetOwners(commit.committee, partition))
	// Every vote on every owner resolves, so the others are asked again only once that owner has answered.
	if failed := commit.failedOwner.Load(); failed != nil && !owners[*failed].IsEmpty() {
		if member, isMember := current.GetMember(*failed); isMember && !member.Lost {
			if err := s.mergeCommitOutcome(ctx, commit, member); err != nil {
				return err
			}
		}
	}
	var calls errgroup.Group
	for owner := range owners {
		if member, isMember := current.GetMember(owner); isMember && !member.Lost {
			calls.Go(func() error {
				err := s.mergeCommitOutcome(ctx, commit, member)
				if !s.isInDoubt(commit) {
					cancel()
				} else if err != nil {
					commit.failedOwner.Store(&owner)
				}
				return err
			})
		}
	}
	return calls.Wait()
}

func (s *service) mergeCommitOutcome(ctx context.Context, commit *inDoubtCommit, member committee.Member) error {
	reply, err := s.fetchCommitOutcome(ctx, member, &wire.CommitOutcomeRequest{Precondition: *commit.precondition, Reference: commit.reference})
	switch record := reply.Record; {
	case err != nil:
	case record != nil && record.ID == commit.precondition.ID && commit.isIncludedIn(record):
		s.commitLocks.waitForLocks(record.ID, *record)
		_, err = s.mergeRecord(*record)
	case !reply.IsFinal:
		err = fmt.Errorf("node %s may still accept its commit", member.ID)
	}
	return err
}

func (s *service) fetchCommitOutcome(
	ctx context.Context, member committee.Member, request *wire.CommitOutcomeRequest,
) (wire.CommitOutcomeReply, error) {
	if member.ID == s.config.ID {
		return s.readCommitOutcome(request)
	}
	reply, part, err := wire.Call[wire.CommitOutcomeReply](ctx, s.reconciler.Client, member, wire.Request{
		Method: wire.MethodGetCommitOutcome, Class: rpc.ClassRepair, Priority: assignment.ControlPriority, Header: request,
	})
	part.Release()
	return reply, err
}

func (s *service) handleGetCommitOutcome(_ context.Context, call *rpc.Call, request *wire.CommitOutcomeRequest) error {
	if err := request.Reference.Validate(); err != nil {
		return err
	}
	reply, err := s.readCommitOutcome(request)
	if err != nil {
		return err
	}
	return sendReply(call, reply)
}

// readCommitOutcome checks the precondition, waits for the locks, and reads the running merges and the index. A commit uses them
// in the same order.
func (s *service) readCommitOutcome(request *wire.CommitOutcomeRequest) (wire.CommitOutcomeReply, error) {
	id, reply := request.Precondition.ID, wire.CommitOutcomeReply{Stamp: s.getStamp()}
	isOwner := !s.config.Agent.GetView().Committee.GetOwnedShards(s.config.ID, s.params.GetPartition(id)).IsEmpty()
	hasEnded, err := s.hasPreconditionEnded(&request.Precondition, request.Reference)
	if err != nil {
		return reply, err
	}
	for _, lock := range s.commitLocks.listLocks(id) {
		if lock.precondition != nil && lock.reference == request.Reference {
			<-lock.released
		}
	}
	reply.IsFinal = (hasEnded || !isOwner) && s.inDoubt.addMergeCount(blob.Position{ID: id, Key: request.Reference.GetKey()}, 0) == 0
	state, err := s.store.GetReference(id, request.Reference)
	reply.Record = state.Record
	return reply, err
}
