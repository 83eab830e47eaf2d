package upload

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// A failed write can spread its record after the blob's pairs have been collected. The blob is then abandoned: its
// shards call it absent. New pairs would make that record live again, so an upload first deletes it.

// abandonmentTimeout is how long that deletion waits for votes beyond a quorum's.
const abandonmentTimeout = time.Second

var (
	errAbandoned    = errors.New("the blob may have the record of a failed write")
	errNotAbandoned = errors.New("too few shards call the blob abandoned")
)

// deleteAbandonedRecords commits a tombstone of all references of the blob, if it is abandoned. The quorum that says so
// has reserved the tombstone's rank, so no lower record has or can get a certificate.
// Without that quorum, a private upload whose pairs would revive a public record gets ErrUnavailable.
func (u *Uploader) deleteAbandonedRecords(ctx context.Context, request PutRequest) error {
	deletion := newDeletion(Target{ID: request.ID, Reference: blob.AllReferences, CheckAccess: request.CheckAccess}, blob.Record{})
	deletion.isIndependentOf = nil
	if request.isPrivate() {
		deletion.audience = new("")
	}
	var quorumTime time.Time
	isAbandoned := func(tally *wire.Tally) bool { return tally.Abandoned.Count() >= tally.Committee.Params.GetQuorum() }
	deletion.isDecided = func(tally *wire.Tally) bool {
		if !tally.HasQuorum() || !isAbandoned(tally) && hasRevivablePublicRecord(tally) {
			return false
		}
		quorumTime = cmp.Or(quorumTime, time.Now())
		contradicting := tally.Answered.Subtract(tally.Abandoned)
		if request.isPrivate() && tally.Answered.Count() < tally.Committee.Params.ShardCount {
			contradicting = tally.Held // Later votes may still satisfy hasRevivablePublicRecord.
		}
		return isAbandoned(tally) || time.Since(quorumTime) >= abandonmentTimeout ||
			contradicting.Count() >= tally.Committee.Params.GetDecodeThreshold()
	}
	planDeletion := deletion.makePlan
	deletion.makePlan = func(tally *wire.Tally) (plan, error) {
		if quorumTime = (time.Time{}); !isAbandoned(tally) {
			return plan{}, errNotAbandoned
		}
		return planDeletion(tally)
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
