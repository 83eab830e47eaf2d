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
// the next lookup releases the lock.
func (r *operationRun) tryFirstWrite(ctx context.Context) (*committee.Certificate, error) {
	current := r.uploader.config.Agent.GetView().Committee
	tally := wire.NewTally(current, wire.LookupRequest{ID: r.ID, Reference: r.getReference(current)})
	p, err := r.makePlan(tally)
	if err != nil || tally.GetReference().IsLegacy() || p.chooseGeneration(r.ID, tally, 0) != nil || r.bindPlan(&p, current.Era) != nil {
		return nil, errNeedsLookup
	}
	if p.kind == blob.KindPrivate {
		if err := r.uploader.checkNoDenials(ctx, wire.LookupRequest{ID: r.ID, Reference: tally.GetReference(), WithPublicWrites: true}); err != nil {
			return nil, err
		}
	}
	p.effects, p.firstVotes = &r.sent, tally
	r.attachCommitLock(&p, &r.request)
	if p.needsReservation(nil) {
		p.firstReservation = r.uploader.signReservation(p, 0)
	}
	certificate, err := r.uploader.executePlan(ctx, p)
	if _, isSuperseded := errors.AsType[*supersededError](err); isSuperseded {
		return nil, errNeedsLookup
	}
	return certificate, err
}

// checkNoDenials returns errNeedsLookup unless a quorum votes without a denial or evidence of a failed public write. It precedes
// the transfer of a private upload, because a shard that lacks that write's record accepts pairs that could revive it.
func (u *Uploader) checkNoDenials(ctx context.Context, request wire.LookupRequest) error {
	tally, err := u.lookUpReference(ctx, request, nil, hasQuorumWithUndecided)
	if err == nil && (!tally.HasQuorum() || !tally.Abandoned.IsEmpty() || mayHaveFailedPublicWrite(tally) || hasPublicReservation(tally)) {
		return errNeedsLookup
	}
	return err
}

// countFirstVote counts the vote, which may be nil, with which o has completed a transfer.
func (s *commitStep) countFirstVote(o *owner, vote *wire.Vote) {
	if s.firstVotes == nil || s.signed != nil || s.firstVotes.Committee != s.committee {
		return
	}
	if vote != nil && vote.Record == nil && (!s.isPublicByDefault || !vote.HasLiveReference) &&
		(vote.Bound == nil || vote.Bound.GetBound(s.record.ID, s.record.Reference) <= s.record.GetRank()) {
		s.firstVotes.CountVote(o.owned, *vote)
	}
	s.otherVotes = s.otherVotes.Union(o.owned).Subtract(s.firstVotes.Absent)
}

// checkFirstVotes reports whether the votes allow signing the record, after a quorum has stored its pairs. It ends the
// write if they will not.
func (s *commitStep) checkFirstVotes(now time.Time) bool {
	if s.firstVotes == nil {
		return true
	}
	if s.firstVotes.IsAbsent() {
		if s.nodeClock = s.firstVotes.GetNodeClock(); s.lock != nil && s.lockDeadline.IsZero() {
			s.lockDeadline = now.Add(wire.CommitLockTimeout)
		}
		return true
	}
	if s.voteDeadline.IsZero() {
		s.voteDeadline = now.Add(spareReplyTimeout)
	}
	if s.otherVotes.Count() >= s.committee.Params.GetDecodeThreshold() || s.firstVotes.Committee != s.committee ||
		s.isDue(backoff{retryTime: s.voteDeadline}, now) {
		s.cancel(errNeedsLookup)
	}
	return false
}
