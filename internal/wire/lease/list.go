package lease

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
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

// GetWindowStart returns the earliest epoch whose leases are valid in the epoch of current.
func GetWindowStart(current *committee.Committee) uint64 {
	start := max(current.Epoch, WindowEpochs) - WindowEpochs
	if current.EraStartTime.IsZero() { // A committee before format 3 has no era.
		return start
	}
	return min(start, current.GetFirstEpoch(1))
}

// List is the revocations of one partition, in order of arrival. It is not safe for concurrent use.
type List struct {
	// entries has every revocation from minEpoch on. addedCount includes the dropped ones.
	entries    []listEntry
	addedCount uint64
	minEpoch   uint64
}

type listEntry struct {
	index      uint64
	revocation Revocation
}

// AddRecord lists record if it is revoking, and from the window of current.
func (l *List) AddRecord(record blob.Record, current *committee.Committee) {
	l.dropRevocations(GetWindowStart(current))
	if IsRevoking(record) {
		l.addRevocation(Revocation{BlobKey: getBlobKey(record.ID), Epoch: record.Epoch})
	}
}

// addRevocation drops the earliest epoch if the list exceeds MaxRevocationCount.
func (l *List) addRevocation(revocation Revocation) {
	if revocation.Epoch < l.minEpoch {
		return
	}
	l.entries, l.addedCount = append(l.entries, listEntry{l.addedCount, revocation}), l.addedCount+1
	if len(l.entries) > MaxRevocationCount {
		earliest := slices.MinFunc(l.entries, func(a, b listEntry) int { return cmp.Compare(a.revocation.Epoch, b.revocation.Epoch) })
		l.dropRevocations(earliest.revocation.Epoch + 1)
	}
}

func (l *List) dropRevocations(minEpoch uint64) {
	if minEpoch > l.minEpoch {
		l.minEpoch = minEpoch
		l.entries = slices.DeleteFunc(l.entries, func(entry listEntry) bool { return entry.revocation.Epoch < minEpoch })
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
	start, _ := slices.BinarySearchFunc(l.entries, cursor, func(entry listEntry, index uint64) int { return cmp.Compare(entry.index, index) })
	page := Page{Cursor: l.addedCount, MinEpoch: l.minEpoch}
	for _, entry := range l.entries[start:] {
		page.Revocations = append(page.Revocations, entry.revocation)
	}
	return page
}
