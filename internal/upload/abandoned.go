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
func (u *Uploader) deleteAbandonedRecords(ctx context.Context, target Target) error {
	deletion := newDeletion(Target{ID: target.ID, Reference: blob.AllReferences, CheckAccess: target.CheckAccess}, blob.Record{})
	deletion.isIndependentOf = nil
	var quorumTime time.Time
	isAbandoned := func(tally *wire.Tally) bool { return tally.Abandoned.Count() >= tally.Committee.Params.GetQuorum() }
	deletion.isDecided = func(tally *wire.Tally) bool {
		if !tally.HasQuorum() {
			return false
		}
		quorumTime = cmp.Or(quorumTime, time.Now())
		return isAbandoned(tally) || time.Since(quorumTime) >= abandonmentTimeout ||
			tally.Answered.Subtract(tally.Abandoned).Count() >= tally.Committee.Params.GetDecodeThreshold()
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
