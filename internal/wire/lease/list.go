package lease

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// MaxRevocationCount limits a List and a Table. Beyond it they cover fewer epochs, so leases end sooner.
const MaxRevocationCount = 8192

// Revocation ends the leases of a blob from Epoch and earlier. A collision of BlobKey only ends a lease early.
type Revocation struct {
	_       struct{} `cbor:",toarray"`
	BlobKey uint64
	Epoch   uint64
}

// getBlobKey skips the bytes that select the partition.
func getBlobKey(id blob.ID) uint64 { return binary.BigEndian.Uint64(id[8:]) }

// IsRevoking reports whether record can end a lease. The deletion of a legacy reference has no epoch, but a tombstone
// of another reference always precedes it.
func IsRevoking(record blob.Record) bool {
	return !record.Reference.IsLegacy() && !record.IsReservation && !record.GetRank().IsFirst()
}

// getWindowStart returns the earliest epoch whose leases are valid in epoch.
func getWindowStart(epoch uint64) uint64 { return max(epoch, WindowEpochs) - WindowEpochs }

// List is the revocations of one partition on one node, in order of arrival. It is not safe for concurrent use.
type List struct {
	revocations []Revocation
	// firstSequence is the number of revocations that have been dropped, all of which are before minEpoch.
	firstSequence uint64
	minEpoch      uint64
}

// AddRecord lists record if it is revoking, and from the window of currentEpoch.
func (l *List) AddRecord(record blob.Record, currentEpoch uint64) {
	l.minEpoch = max(l.minEpoch, getWindowStart(currentEpoch))
	if IsRevoking(record) && record.Epoch >= l.minEpoch {
		l.revocations = append(l.revocations, Revocation{BlobKey: getBlobKey(record.ID), Epoch: record.Epoch})
	}
	for len(l.revocations) > MaxRevocationCount || len(l.revocations) > 0 && l.revocations[0].Epoch < l.minEpoch {
		l.minEpoch = max(l.minEpoch, l.revocations[0].Epoch+1)
		l.revocations, l.firstSequence = l.revocations[1:], l.firstSequence+1
	}
}

// Page continues a List or a Table.
type Page struct {
	Revocations []Revocation `cbor:"1,keyasint,omitempty"`
	// Cursor is where the next page starts. The pages so far have every revocation from MinEpoch on.
	Cursor   uint64 `cbor:"2,keyasint,omitempty"`
	MinEpoch uint64 `cbor:"3,keyasint,omitempty"`
	// Age, in the page of a Table, is the time since its check time.
	Age time.Duration `cbor:"-"`
}

// GetPage returns the rest of the list from cursor, which is 0 or from an earlier page.
func (l *List) GetPage(cursor uint64) Page {
	count := uint64(len(l.revocations))
	start := min(max(cursor, l.firstSequence)-l.firstSequence, count)
	return Page{Revocations: slices.Clone(l.revocations[start:]), Cursor: l.firstSequence + count, MinEpoch: l.minEpoch}
}
