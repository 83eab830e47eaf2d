package liveness

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// lookupTimeout ends a lookup whose caller has no earlier deadline.
	lookupTimeout = 3 * time.Second
	// objectionTimeout is how long a read without f+1 fresh shards waits for a tombstone from the other owners.
	objectionTimeout = 200 * time.Millisecond
)

// DecideVotes applies the package's two rules to the votes of a lookup of blob id for owner. The error is
// ErrNotFound, or wire.ErrUndecided if neither rule applies.
func DecideVotes(tally *wire.Tally, id blob.ID, owner string) (Result, error) {
	return decideVotes(tally, id, blob.Audience{Owner: owner}, nil)
}

// decideVotes is DecideVotes without the votes for a record that deletions, which may be nil, replaces.
func decideVotes(tally *wire.Tally, id blob.ID, audience blob.Audience, deletions *Deletions) (Result, error) {
	var claims claimSet
	var absent []*wire.Ballot
	for _, ballot := range tally.Ballots {
		switch record := ballot.GetVisibleRecord(audience); {
		case record == nil && ballot.Visible != nil: // The node lies, or is of d74b435e and has ignored the scope.
		case record == nil && ballot.OpenIntent != nil:
		case record == nil:
			absent = append(absent, ballot)
		case ballot.IsFresh && !deletions.isDeleted(tally.Committee.Losses, record):
			claims.addClaim(claim{shards: ballot.Shards, liveUntil: record.ExpiresAt, state: wire.GetLiveState(record, committee.AccessFormat)})
		}
	}
	for _, record := range listVisibleRecords(tally, id, audience, deletions) {
		result, isAllowed := claims.decide(tally.Committee.Params, record)
		if isAllowed && tally.IsAuthentic(record) && isDescriptionSupported(tally, record, audience) {
			return result, nil
		}
	}
	if provesAbsence(tally.Committee.Params, absent) {
		return Result{}, ErrNotFound
	}
	return Result{}, wire.ErrUndecided
}

// listVisibleRecords returns the distinct, unverified records under which votes call the blob live, the best first.
// It omits those that deletions replaces.
func listVisibleRecords(tally *wire.Tally, id blob.ID, audience blob.Audience, deletions *Deletions) (records []*blob.Record) {
	for _, ballot := range tally.Ballots {
		record := ballot.GetVisibleRecord(audience)
		if record != nil && record.ID == id && !deletions.isDeleted(tally.Committee.Losses, record) &&
			!slices.ContainsFunc(records, func(known *blob.Record) bool { return *known == *record }) {
			records = append(records, record)
		}
	}
	slices.SortStableFunc(records, compareRecords)
	return records
}

// provesAbsence reports whether a quorum of the ballots, none of which has a visible record, describes one instant.
// Otherwise each could have missed another of two references that were live in turn.
func provesAbsence(params blob.Params, ballots []*wire.Ballot) bool {
	hasQuorum := func(isCounted func(*wire.Ballot) bool) bool {
		count := 0
		for _, ballot := range ballots {
			if isCounted(ballot) {
				count += ballot.Authoritative.Count()
			}
		}
		return count >= params.GetQuorum()
	}
	if !hasQuorum(func(*wire.Ballot) bool { return true }) {
		return false
	}
	return slices.ContainsFunc(ballots, func(pivot *wire.Ballot) bool {
		return hasQuorum(func(b *wire.Ballot) bool { return b.Digest == pivot.Digest }) ||
			wire.HasSharedRemovals(params, slices.DeleteFunc(slices.Clone(ballots), func(b *wire.Ballot) bool {
				return b.UnchangedFrom > pivot.UnchangedFrom || pivot.UnchangedFrom > b.UnchangedUntil
			}))
	})
}

// lookup decides by votes. With fewer than f+1 fresh shards, as when more than f are down, it names one reference, and
// allows the read if no owner shows a record that ends it. So content that was never public never becomes so.
type lookup struct {
	id        blob.ID
	audience  blob.Audience
	deletions *Deletions // may be nil
	agent     *membership.Agent
	// reported is the Check's own sets, which grow meanwhile. Only they have the sources, which do not vote.
	reported atomic.Pointer[statusSets]
	// candidate is a verified record of the named reference, or nil. ended lists the references that it no longer is.
	candidate *blob.Record
	ended     []blob.Reference
	// trusted is the record that the Check had at the start, or nil.
	trusted *blob.Record
}

// statusSets is a snapshot of the fields of Check with the same names.
type statusSets struct {
	live, liveInEra, denying committee.ShardSet
	allClaims                claimSet
}

func (l *lookup) run(ctx context.Context, client *wire.Client, getTime func() time.Time) (result Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	for err = wire.ErrUndecided; err == wire.ErrUndecided; { //nolint:errorlint // A wrapped one ends the loop.
		request := wire.LookupRequest{ID: l.id, Audience: &l.audience.Owner, Scope: l.audience.Scope, ScopeName: l.audience.ReferenceName}
		if l.candidate != nil {
			request.Reference = l.candidate.Reference
		} else if l.audience.Scope != blob.ScopeAll { // The site's reference, or else the default one, is the likeliest in the scope.
			request.Reference = blob.Reference{Owner: l.audience.Owner, Name: l.audience.ReferenceName}
		}
		startTime := time.Now()
		_, lookupError := client.Lookup(ctx, request, func(tally *wire.Tally) bool {
			if result, err = decideVotes(tally, l.id, l.audience, l.deletions); err != wire.ErrUndecided { //nolint:errorlint // It is not wrapped.
				return true
			}
			if l.updateCandidate(tally, request.Reference, getTime()); l.candidate == nil {
				return false
			}
			hasHeardAll := tally.Answered.Count() == tally.Committee.Params.ShardCount
			if l.candidate.Reference != request.Reference {
				// The votes in flight may still decide without a named reference.
				return hasHeardAll || tally.HasQuorum() || time.Since(startTime) >= objectionTimeout
			}
			if !hasHeardAll && time.Since(startTime) < objectionTimeout {
				return false
			}
			if l.isCandidateServable(tally) {
				result, err = Result{Record: *l.candidate, ExpiresAt: l.candidate.ExpiresAt, IsPrivate: l.candidate.IsPrivate()}, nil
			}
			return err == nil
		})
		if lookupError != nil {
			return Result{}, lookupError
		}
	}
	return result, err
}

// isCandidateServable reports whether the read may be served without f+1 fresh shards.
func (l *lookup) isCandidateServable(tally *wire.Tally) bool {
	reported, threshold := l.reported.Load(), tally.Committee.Params.GetDecodeThreshold()
	// At most f shards can have missed a certified write, so f+1 denials forbid the read.
	if l.findSupportingShards(tally, reported).Count() < threshold || reported.denying.Count() >= threshold {
		return false
	}
	// Only its vote tells whether a shard denies the blob because it has a tombstone.
	awaited := reported.denying
	for _, ballot := range tally.Ballots {
		awaited = awaited.Subtract(ballot.Shards)
	}
	if !awaited.IsEmpty() {
		return false
	}
	return l.trusted != nil && getDescription(l.trusted) == getDescription(l.candidate) ||
		isDescriptionSupported(tally, l.candidate, l.audience)
}

// findSupportingShards returns the shards whose claim of a live reference counts without being fresh. If f+1 of them
// have all missed a deletion, more than f shards have failed. That holds for owners, and for sources on which their slot
// still depends. Any number of other sources may be cut off together with the gateway, so those count only if 2f+1
// shards have voted with authority, one of which would have the tombstone. An unsynced owner may lack it.
func (l *lookup) findSupportingShards(tally *wire.Tally, reported *statusSets) (supporting committee.ShardSet) {
	current, live, minEpoch := tally.Committee, reported.live, uint64(0)
	if l.candidate != nil && current.IsOld(l.candidate) {
		// No shard may have the tombstone any more, and the index of a node in an earlier era may have missed it.
		live, minEpoch = reported.liveInEra, current.GetEraEpoch()
	}
	var voted committee.ShardSet
	for _, ballot := range tally.Ballots {
		if ballot.Epoch > current.Epoch || ballot.Epoch < minEpoch {
			continue // In a later epoch, the node may no longer be an owner.
		}
		if voted = voted.Union(ballot.Authoritative); ballot.GetVisibleRecord(l.audience) != nil {
			supporting = supporting.Union(ballot.Shards)
		}
	}
	if voted.Count() >= current.Params.GetQuorum() {
		return supporting.Union(live)
	}
	routingState, _ := l.agent.GetConfirmedRoutingState(current.Epoch)
	return supporting.Union(live.Intersect(routingState.IncompleteSlots[current.Params.GetPartition(l.id)]))
}

// updateCandidate applies the votes on the reference named, and picks another if they end that one.
func (l *lookup) updateCandidate(tally *wire.Tally, named blob.Reference, now time.Time) {
	var unexpired committee.ShardSet
	for _, ballot := range tally.Ballots {
		if ballot.IsLive {
			unexpired = unexpired.Union(ballot.Shards)
		}
	}
	if l.candidate != nil {
		tally.AddRecord(l.candidate)
	}
	// The gateway's clock may be ahead, or unknown.
	if highest := tally.GetShownRecord(); highest != nil && l.audience.CanRead(highest) && !l.deletions.isDeleted(tally.Committee.Losses, highest) {
		unexpired = unexpired.Union(l.reported.Load().allClaims.findUnexpired(highest.ExpiresAt))
		if !highest.IsExpired(now) || unexpired.Count() >= tally.Committee.Params.GetDecodeThreshold() {
			l.candidate = highest
			return
		}
	} else if highest != nil && !slices.Contains(l.ended, named) {
		l.ended = append(l.ended, named)
	}
	l.candidate = nil
	for _, record := range listVisibleRecords(tally, l.id, l.audience, l.deletions) {
		if record.Reference != named && !slices.Contains(l.ended, record.Reference) && tally.IsAuthentic(record) {
			l.candidate = record
			return
		}
	}
}
