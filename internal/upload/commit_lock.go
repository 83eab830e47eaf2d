package upload

import (
	"cmp"
	"context"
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
	if !o.isReadOnly && (p.current == nil || p.changesState || !isUnchanged) {
		p.lock = &wire.CommitLock{ID: max(rand.Uint64(), 1), Rank: p.record.GetRank()}
		nextLookup.ReleasedLockID = p.lock.ID
	}
}

// startLocking asks the owners for w.lock, and ends the write if one knows of a higher rank, or f + 1 shards of the
// end of its basis. Without a quorum of answers, the write continues unlocked.
func (w *write) startLocking() {
	if w.isLocking {
		return
	}
	w.isLocking = true
	request := wire.LookupRequest{ID: w.record.ID, Reference: w.record.Reference, Lock: w.lock, Basis: w.getRevivableBasis()}
	w.startTask(func() func() {
		deadline := time.Now().Add(wire.CommitLockTimeout)
		ctx, cancel := context.WithDeadline(w.ctx, deadline)
		defer cancel()
		tally, _ := w.uploader.config.Client.Lookup(ctx, request, newLockCondition(request.Lock.Rank))
		return func() {
			if w.isLocking, w.lockDeadline = false, deadline; tally.TrustedMinRank > request.Lock.Rank {
				w.cancel(&supersededError{rank: tally.TrustedMinRank})
			} else if findShardsWithoutBasis(tally).Count() >= tally.Committee.Params.GetDecodeThreshold() {
				w.cancel(&supersededError{})
			}
		}
	})
}

// newLockCondition returns the condition that ends the lookup for a lock of rank. A shard without its pair cannot
// acknowledge the commit, so it waits up to spareReplyTimeout for a quorum of shards that hold theirs.
func newLockCondition(rank blob.Rank) func(*wire.Tally) bool {
	var quorumTime time.Time
	return func(tally *wire.Tally) bool {
		if !tally.HasQuorum() {
			return false
		}
		quorumTime = cmp.Or(quorumTime, time.Now())
		params, withoutBasis := tally.Committee.Params, findShardsWithoutBasis(tally)
		return tally.TrustedMinRank > rank || rank.GetKind() == blob.KindTombstone || withoutBasis.Count() >= params.GetDecodeThreshold() ||
			tally.Live.Union(tally.Absent).Intersect(tally.Held).Subtract(withoutBasis).Count() >= params.GetQuorum() ||
			tally.Answered.Count() == params.ShardCount || time.Since(quorumTime) >= spareReplyTimeout
	}
}

func findShardsWithoutBasis(tally *wire.Tally) (shards committee.ShardSet) {
	for _, ballot := range tally.Ballots {
		if ballot.HasBasisEnded {
			shards = shards.Union(ballot.Shards)
		}
	}
	return shards
}

// isRefusalTolerated reports whether the locked owners may still certify the record that the owner of shards refuses.
func (w *write) isRefusalTolerated(shards committee.ShardSet) bool {
	w.refusingShards = w.refusingShards.Union(shards)
	return time.Now().Before(w.lockDeadline) && w.refusingShards.Count() < w.committee.Params.GetDecodeThreshold()
}
