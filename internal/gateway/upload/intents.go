package upload

import (
	"context"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

// A write with a precondition signs a new record only after a quorum has stored its intent while the precondition held. Those
// shards answer no 404 until the intent has expired or ended, so a failed write revives nothing after a 404. The write ends its
// intent by a withdrawal or a settlement. If it fails after the signature, a resolution does so (resolution.go).

// endingTimeout lets a withdrawal outlast the outage that has failed its write.
const endingTimeout = time.Minute

// prepareIntent precedes each request for the lock. It fixes the expiry of a write with a precondition, and signs its intent
// if its record is new. That replaces an earlier intent of the lock, whose expiry is not later. It does nothing before format 3.
func (s *commitStep) prepareIntent() {
	if s.precondition == nil || s.committee.GetConfirmedFormat() < committee.AccessFormat {
		return
	}
	s.record.ExpiresAt, s.isExpiryFixed = s.uploader.computeExpiry(s.plan), true
	if s.current == nil || s.current.ExpiresAt != s.record.ExpiresAt {
		isPublication := s.ttl == nil && s.precondition.IsPrivate()
		s.intent = new(blob.NewIntent(s.record, s.lock.ID, isPublication).Sign(s.uploader.config.WriterKey))
	}
}

// settleIntents starts the settlement of the certified record, once, if the write or a node has an intent that it ends.
// It returns the channel of startEnding, or nil.
func (s *commitStep) settleIntents() <-chan struct{} {
	if s.isSettled || s.onResolved != nil || s.intent == nil && !s.needsSettlement {
		return nil
	}
	s.isSettled = true
	return s.uploader.startEnding(blob.NewSettlement(*s.signed), 0)
}

// startEnding signs ending, a withdrawal or settlement, and sends it to every owner in the background. It also releases
// lockID unless that is 0. The channel is closed when a quorum has answered, or after lookupTimeout.
func (u *Uploader) startEnding(ending blob.Record, lockID uint64) <-chan struct{} {
	quorumContext, signalQuorum := context.WithTimeout(u.ctx, lookupTimeout)
	u.startGoroutine(func() {
		defer signalQuorum()
		ctx, cancel := context.WithTimeout(u.ctx, endingTimeout)
		defer cancel()
		request := wire.LookupRequest{ID: ending.ID, Reference: ending.Reference, Ending: new(ending.Sign(u.config.WriterKey)), ReleasedLockID: lockID}
		onQuorum := sync.OnceFunc(func() {
			signalQuorum()
			time.AfterFunc(spareReplyTimeout, cancel)
		})
		// After an error, the index sync spreads the ending, or a resolution ends the intent.
		_, _ = u.config.Client.Lookup(ctx, request, func(tally *wire.Tally) bool {
			if tally.HasQuorum() {
				onQuorum()
			}
			return tally.HasQuorum() && tally.Answered.Count() == tally.Committee.Params.ShardCount
		})
	})
	return quorumContext.Done()
}

// getSettlementDelay returns how long after now a node or a cache may still serve a record that the certified tombstone has
// replaced. certificateTime is when the write got its certificate.
func (s *commitStep) getSettlementDelay(certificateTime time.Time) time.Duration {
	params, fullDelay := s.committee.Params, settlementDelay-time.Since(certificateTime)
	if s.countShards(getAcknowledgedShards) < params.ShardCount {
		return fullDelay
	}
	for shard := range params.ShardCount {
		if len(s.committee.GetSlot(params.GetPartition(s.record.ID), shard).Sources) > 0 {
			return fullDelay // A source gets no commit, and answers reads.
		}
	}
	var delay time.Duration
	for _, o := range s.owners {
		delay = max(delay, settlementDelay-o.idleTime)
	}
	return min(delay, fullDelay)
}
