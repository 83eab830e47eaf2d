package upload

import (
	"context"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxFirstWriteSize is the most content that is sent before the nodes have said that they lack it.
const maxFirstWriteSize = 1 << 20

var errNeedsLookup = errors.New("the reference may have a record")

// tryFirstWrite saves the lookups of a new reference. It makes the plan for a reference without records, and has the
// nodes reserve its generation and vote in their replies to the transfer. The record is signed once a quorum knows of no
// record and no higher reservation, as it would be after a lookup. Otherwise the error is errNeedsLookup, and
// request releases the lock.
func (u *Uploader) tryFirstWrite(ctx context.Context, o operation, request *wire.LookupRequest, sent *effects) (*committee.Certificate, error) {
	current := u.config.Agent.GetView().Committee
	tally := wire.NewTally(current, wire.LookupRequest{ID: o.ID, Reference: o.getReference(current)})
	p, err := o.makePlan(tally)
	if err != nil || tally.GetReference().IsLegacy() || p.chooseGeneration(o.ID, tally, 0) != nil || o.bindPlan(&p) != nil {
		return nil, errNeedsLookup
	}
	if p.kind == blob.KindPrivate {
		if err := u.checkNoDenials(ctx, wire.LookupRequest{ID: o.ID, Reference: tally.GetReference()}); err != nil {
			return nil, err
		}
	}
	p.effects, p.firstVotes = sent, tally
	o.attachCommitLock(&p, request)
	if p.needsReservation(nil) {
		p.firstReservation = u.signReservation(p, 0)
	}
	certificate, err := u.executePlan(ctx, p)
	if _, isSuperseded := errors.AsType[*supersededError](err); isSuperseded {
		return nil, errNeedsLookup
	}
	return certificate, err
}

// checkNoDenials returns errNeedsLookup unless a quorum votes without calling the blob abandoned. It precedes the transfer
// of a private upload, because a shard that lacks a failed write's public record accepts pairs that could revive it.
func (u *Uploader) checkNoDenials(ctx context.Context, request wire.LookupRequest) error {
	tally, err := u.lookUpReference(ctx, request, nil, func(tally *wire.Tally) bool {
		return tally.HasQuorum() || len(tally.ListUndecidedRecords()) > 0
	})
	if err == nil && (!tally.HasQuorum() || !tally.Abandoned.IsEmpty()) {
		return errNeedsLookup
	}
	return err
}

// countFirstVote counts the vote, which may be nil, with which o has completed a transfer.
func (w *write) countFirstVote(o *owner, vote *wire.Vote) {
	if w.firstVotes == nil || w.signed != nil || w.firstVotes.Committee != w.committee {
		return
	}
	if vote != nil && vote.Record == nil &&
		(vote.Bound == nil || vote.Bound.GetBound(w.record.ID, w.record.Reference) <= w.record.GetRank()) {
		w.firstVotes.CountVote(o.owned, *vote)
	}
	w.otherVotes = w.otherVotes.Union(o.owned).Subtract(w.firstVotes.Absent)
}

// checkFirstVotes reports whether the votes allow signing the record, after a quorum has stored its pairs. It ends the
// write if they will not.
func (w *write) checkFirstVotes(now time.Time) bool {
	if w.firstVotes == nil {
		return true
	}
	if w.firstVotes.IsAbsent() {
		if w.nodeClock = w.firstVotes.GetNodeClock(); w.lock != nil && w.lockDeadline.IsZero() {
			w.lockDeadline = now.Add(wire.CommitLockTimeout)
		}
		return true
	}
	if w.voteDeadline.IsZero() {
		w.voteDeadline = now.Add(spareReplyTimeout)
	}
	if w.otherVotes.Count() >= w.committee.Params.GetDecodeThreshold() || w.firstVotes.Committee != w.committee ||
		w.isDue(backoff{retryTime: w.voteDeadline}, now) {
		w.cancel(errNeedsLookup)
	}
	return false
}
