package store

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// FindScopedRecord returns the entry of blob id, and the live private record that lets audience read the blob longest, or
// nil. The owner may have any number of records outside the scope, so it unlocks the partition between pages. version is the
// GetVisibilityVersion from before the caller found no public record. If that has changed, ErrRecordsChanged replaces nil.
func (x *RecordIndex) FindScopedRecord(id blob.ID, audience blob.Audience, version uint64, now time.Time) (entry Entry, found *blob.Record, err error) {
	isUsable := func(record *blob.Record) bool {
		return record != nil && record.IsPrivate() && record.IsLive(now) && audience.CanRead(record)
	}
	prefix := getAudienceRows(audience.Owner)
	start, end := prefix, prefix+string(encodeExpiry(now.UnixMilli()))
	readPage := func(records *recordSet) (err error) {
		pageStart := start
		entry, start = records.entry, end
		var rows []row
		var record *blob.Record
		switch {
		case audience.Scope == blob.ScopeReference:
			record, err = records.getRecord(blob.Reference{Owner: audience.Owner, Name: audience.ReferenceName}.GetKey())
		case isUsable(entry.Record) || entry.others.count == 0:
			record = entry.Record
		default:
			rows, err = x.index.readRows(id, pageStart, end, scanPageSize, nil)
		}
		for index := 0; index < len(rows) && err == nil && !isUsable(record); index++ {
			record, err = records.getIndexedRecord(rows[index])
		}
		if isUsable(record) {
			found = record
		} else if len(rows) == scanPageSize {
			start = rows[len(rows)-1].key + "\x00"
		}
		return err
	}
	for start != end && err == nil {
		err = x.readRecords(id, readPage)
	}
	if err == nil && found == nil && version != x.GetVisibilityVersion(id, audience.Owner) {
		err = ErrRecordsChanged
	}
	return entry, found, err
}
