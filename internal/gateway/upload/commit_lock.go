package upload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

// A write that is superseded after it has sent its record may have had an effect. If the reference then has a state
// that refuses the write, or that the write would change a second time, it has no definite answer. So such a write locks a
// quorum before it signs: see wire.CommitLock.

// attachCommitLock gives p a lock if o needs one, and makes nextLookup release it.
func (o operation) attachCommitLock(p *plan, nextLookup *wire.LookupRequest) {
	isUnchanged := p.highest != nil && p.highest.GetRank().GetKind() == p.kind && (p.ttl == nil || p.highest.ExpiresAt == blob.NoExpiry)
	if !o.isReadOnly && (p.current == nil || p.changesState || !isUnchanged) || p.precondition != nil && p.current == nil {
		p.lock = &wire.CommitLock{ID: max(rand.Uint64(), 1), Rank: p.record.GetRank()}
		nextLookup.ReleasedLockID = p.lock.ID
	}
}

// startLocking asks the owners for s.lock, and ends the write if one knows of a higher rank. A write with a precondition also
// ends unless that is live on a quorum, which then has its intent. Any other continues without a quorum.
func (s *commitStep) startLocking() {
	if s.isLocking {
		return
	}
	s.isLocking = true
	request, timeout := wire.LookupRequest{ID: s.record.ID, Reference: s.record.Reference, Lock: s.lock}, wire.CommitLockTimeout
	if s.prepareIntent(); s.intent != nil {
		request.Precondition, request.Intent, timeout = s.precondition, s.intent, lookupTimeout
	} else if request.Precondition = s.getRevivablePrecondition(); request.Precondition != nil {
		request.MinExpiresAt, timeout = s.uploader.computeExpiry(s.plan), lookupTimeout
	}
	s.startTask(func() func() {
		deadline := time.Now().Add(wire.CommitLockTimeout)
		ctx, cancel := context.WithTimeout(s.ctx, timeout)
		defer cancel()
		tally, err := s.uploader.config.Client.Lookup(ctx, request, newLockCondition(request.Lock.Rank))
		return func() {
			s.isLocking, s.lockDeadline = false, deadline
			switch withPrecondition, _ := tally.SplitByPrecondition(); {
			case tally.TrustedMinRank > request.Lock.Rank:
				s.cancel(&supersededError{rank: tally.TrustedMinRank})
			case request.Precondition == nil:
			case err != nil:
				s.cancel(fmt.Errorf("%w: %w", ErrUnavailable, err))
			case withPrecondition.Count() < tally.Committee.Params.GetQuorum():
				s.cancel(&supersededError{})
			}
		}
	})
}

// releaseUnusedLock tells the owners that a failed write with a precondition has signed no record.
func (s *commitStep) releaseUnusedLock() {
	if s.signed == nil && s.intent != nil {
		s.uploader.startEnding(blob.NewWithdrawal(*s.intent), s.lock.ID)
	}
	if s.signed != nil || s.getRevivablePrecondition() == nil || !s.isLocking && s.lockDeadline.IsZero() {
		return
	}
	ctx, cancel := context.WithTimeout(s.uploader.ctx, lookupTimeout)
	defer cancel()
	request := wire.LookupRequest{ID: s.record.ID, Reference: s.record.Reference, ReleasedLockID: s.lock.ID, IsUnsigned: true}
	_, _ = s.uploader.config.Client.Lookup(ctx, request, (*wire.Tally).HasQuorum) // After an error, the doubt ends by its timeout.
}

// newLockCondition returns the condition that ends the lookup for a lock of rank. A shard without its pair cannot
// acknowledge the commit, so it waits up to spareReplyTimeout for a quorum of shards that hold theirs.
func newLockCondition(rank blob.Rank) func(*wire.Tally) bool {
	var quorumTime time.Time
	return func(tally *wire.Tally) bool {
		params := tally.Committee.Params
		withPrecondition, withoutPrecondition := tally.SplitByPrecondition()
		if withPrecondition.Union(withoutPrecondition).Count() < params.GetQuorum() {
			return false
		}
		quorumTime = cmp.Or(quorumTime, time.Now())
		timeout := spareReplyTimeout
		if withPrecondition.Count() < params.GetQuorum() {
			timeout = wire.CommitLockTimeout
		}
		return tally.TrustedMinRank > rank || rank.GetKind() == blob.KindTombstone ||
			withoutPrecondition.Count() >= params.GetDecodeThreshold() ||
			withPrecondition.Intersect(tally.Held).Count() >= params.GetQuorum() ||
			tally.Answered.Count() == params.ShardCount || time.Since(quorumTime) >= timeout
	}
}

// isRefusalTolerated reports whether the locked owners may still certify the record that the owner of shards refuses.
func (s *commitStep) isRefusalTolerated(shards committee.ShardSet) bool {
	s.refusingShards = s.refusingShards.Union(shards)
	return time.Now().Before(s.lockDeadline) && s.refusingShards.Count() < s.committee.Params.GetDecodeThreshold()
}
