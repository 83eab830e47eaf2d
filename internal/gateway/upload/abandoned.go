package upload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

// A failed write can spread its record after the blob's pairs have been collected. The blob is then abandoned: its
// shards call it absent. New pairs would make that record live again, so an upload first deletes it. A private upload
// also does so if the record of a public write may still be hidden on a silent or lying node.

// abandonmentTimeout is how long that deletion waits for votes beyond a quorum's.
const abandonmentTimeout = time.Second

var (
	errAbandoned    = errors.New("the blob may have the record of a failed write")
	errNotAbandoned = errors.New("too few shards call the blob abandoned")
)

// deleteAbandonedRecords commits a tombstone of all references of the blob, if it is abandoned or, with evidence of a
// failed public write, unreferenced. The quorum that says so has reserved the tombstone's rank, so no lower record has or
// can get a certificate. Without that quorum, a private upload whose pairs would revive a public record gets ErrUnavailable.
func (u *Uploader) deleteAbandonedRecords(ctx context.Context, request PutRequest) error {
	deletion := newDeletion(Target{ID: request.ID, Reference: blob.AllReferences, CheckAccess: request.CheckAccess}, blob.Record{})
	deletion.isIndependentOf = nil
	if request.isPrivate() {
		deletion.audience, deletion.withPublicWrites = new(""), true
	}
	var quorumTime time.Time
	isAbandoned := func(tally *wire.Tally) bool { return tally.Abandoned.Count() >= tally.Committee.Params.GetQuorum() }
	isDeletable := func(tally *wire.Tally) bool {
		return isAbandoned(tally) ||
			mayHaveFailedPublicWrite(tally) && getUnreferencedShards(tally).Count() >= tally.Committee.Params.GetQuorum()
	}
	deletion.isDecided = func(tally *wire.Tally) bool {
		if !tally.HasQuorum() || !isDeletable(tally) && (hasRevivablePublicRecord(tally) || mayHaveFailedPublicWrite(tally)) {
			return false
		}
		quorumTime = cmp.Or(quorumTime, time.Now())
		contradicting := tally.Answered.Subtract(tally.Abandoned)
		if request.isPrivate() && tally.Answered.Count() < tally.Committee.Params.ShardCount {
			contradicting = tally.Held // Later votes may still satisfy hasRevivablePublicRecord.
		}
		return isDeletable(tally) || time.Since(quorumTime) >= abandonmentTimeout ||
			contradicting.Count() >= tally.Committee.Params.GetDecodeThreshold()
	}
	planDeletion := deletion.makePlan
	deletion.makePlan = func(tally *wire.Tally) (plan, error) {
		if quorumTime = (time.Time{}); !isDeletable(tally) {
			return plan{}, errNotAbandoned
		}
		result, err := planDeletion(tally)
		if !isAbandoned(tally) {
			// A node outside the quorum may still serve the record of an intent, so only a resolution may settle that.
			result.onResolved = func(time.Duration) {}
		}
		return result, err
	}
	// The tombstone changes no answer, so it does not make the upload's outcome indeterminate.
	deletion.isReadOnly = true
	if _, err := u.runOperation(ctx, deletion); !errors.Is(err, errNotAbandoned) {
		return err
	}
	return nil
}

// hasRevivablePublicRecord reports whether an honest shard denies a public record, and too few pairs are held for a read.
func hasRevivablePublicRecord(tally *wire.Tally) bool {
	threshold := tally.Committee.Params.GetDecodeThreshold()
	return tally.AbandonedVisible.Count() >= threshold && tally.Held.Count() < threshold
}

// getUnreferencedShards returns the authoritative shards that have acknowledged no live record of the blob.
func getUnreferencedShards(tally *wire.Tally) committee.ShardSet {
	shards := tally.Abandoned
	for _, ballot := range tally.Ballots {
		if ballot.IsUnreferenced {
			shards = shards.Union(ballot.Authoritative)
		}
	}
	return shards
}

// mayHaveFailedPublicWrite reports whether a vote has evidence of a public write that new pairs could make take effect.
func mayHaveFailedPublicWrite(tally *wire.Tally) bool {
	return !isContentReferenced(tally) && slices.ContainsFunc(tally.Ballots, func(ballot *wire.Ballot) bool {
		evidence := ballot.PublicWriteEvidence
		return evidence != nil && evidence.ID == tally.GetID() && tally.IsAuthentic(evidence)
	})
}

// isContentReferenced reports whether f + 1 shards keep their pairs for a live record, as they do for every saved blob. A shard
// that has rebuilt its index may have the record of a failed write instead, so those without a pair or source count only as a quorum.
func isContentReferenced(tally *wire.Tally) bool {
	params, unreferenced := tally.Committee.Params, getUnreferencedShards(tally)
	partition, referencedCount, holderCount := params.GetPartition(tally.GetID()), 0, 0
	for _, ballot := range tally.Ballots {
		for shard := range ballot.Authoritative.Subtract(unreferenced).All() {
			referencedCount++
			// A vote with neither HasLiveReference nor IsUnreferenced can never support the tombstone.
			if !ballot.HasLiveReference || ballot.Held.Has(shard) || len(tally.Committee.GetSlot(partition, shard).Sources) > 0 {
				holderCount++
			}
		}
	}
	return holderCount >= params.GetDecodeThreshold() || referencedCount >= params.GetQuorum()
}

// hasPublicReservation reports whether the lookup's reference may have the reservation of a public write above its records. A
// higher reservation replaces that in the indexes, and so must take over its evidence. One of all references hides it from the votes.
func hasPublicReservation(tally *wire.Tally) bool {
	return slices.ContainsFunc(tally.Ballots, func(ballot *wire.Ballot) bool {
		bound := ballot.Bound
		return bound != nil && bound.ID == tally.GetID() && (bound.MayCoverPublicWrite() || bound.IsReservation && bound.Reference == blob.AllReferences) &&
			(tally.Record == nil || bound.GetRank() > tally.Record.GetRank()) && tally.IsAuthentic(bound)
	})
}
