package node

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// A gateway signs a public record only after a quorum has its reservation, its intent, or an earlier record of its
// generation. So the quorum of a private upload learns of every failed write that the new pairs could make readable.

// maxReferencedRecordCount replaces maxScannedRecordCount for a blob with a live reference, whose evidence rarely matters.
const maxReferencedRecordCount = 16

// describePublicWrites sets PublicWriteEvidence and IsUnreferenced of vote from entry.
func (s *service) describePublicWrites(entry store.Entry, undecided []store.UndecidedRecord, now time.Time, vote *wire.Vote) error {
	// As in invariant I4, an expiry allows a deletion only if the controller's clock is past it too.
	controllerTime := s.config.Agent.GetControllerTime()
	isLive := func(record *blob.Record) bool {
		return record != nil && (record.IsLive(now) || record.IsLive(controllerTime))
	}
	vote.IsUnreferenced = !isLive(entry.Record) &&
		!slices.ContainsFunc(undecided, func(other store.UndecidedRecord) bool { return isLive(&other.Record) })
	if count := entry.GetRecordCount(); count > maxScannedRecordCount || !vote.IsUnreferenced && count > maxReferencedRecordCount {
		vote.PublicWriteEvidence = entry.Record // False evidence costs at most a tombstone, which also removes those records.
		return nil
	}
	_, err := s.store.ScanBlobRecords(entry, nil, func(record blob.Record) bool {
		if isPublicWriteEvidence(record, now) {
			vote.PublicWriteEvidence = &record
		}
		return vote.PublicWriteEvidence == nil
	})
	return err
}

// isPublicWriteEvidence reports whether another node may hold a live public record of the reference of record.
func isPublicWriteEvidence(record blob.Record, now time.Time) bool {
	kind := record.GetRank().GetKind()
	switch {
	case record.Purpose != blob.PurposeNone:
		return record.Purpose == blob.PurposeIntent && kind == blob.KindPublic && !record.IsExpired(now)
	case !record.IsReservation: // A failed write may have renewed an expired record.
		return kind == blob.KindPublic
	}
	return record.Reference != blob.AllReferences && record.MayCoverPublicWrite()
}
