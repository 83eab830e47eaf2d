package store

import (
	"cmp"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// indexedLoadCost is about how many records a scan passes in the time that it takes to load one through an expiry index.
	indexedLoadCost     = 64
	minIndexedLoadCount = 16
	// scopeScanPageSize is the number of records that a scan passes while it locks the partition.
	scopeScanPageSize = 8 * scanPageSize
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
	// The index of the owner does not show the scope. A scan takes over once the loads have cost as much as it will.
	loadCount, needsScan := 0, false
	readPage := func(records *recordSet) (err error) {
		pageStart := start
		entry, start = records.entry, end
		var rows []row
		var record *blob.Record
		maxLoadCount := max(minIndexedLoadCount, int(entry.others.count)/indexedLoadCost)
		limit := min(scanPageSize, max(maxLoadCount-loadCount, 1))
		switch {
		case audience.Scope == blob.ScopeReference:
			record, err = records.getRecord(blob.Reference{Owner: audience.Owner, Name: audience.ReferenceName}.GetKey())
		case isUsable(entry.Record) || entry.others.count == 0:
			record = entry.Record
		default:
			rows, err = x.index.readRows(id, pageStart, end, limit, nil)
		}
		for index := 0; index < len(rows) && err == nil && !isUsable(record); index++ {
			record, err = records.getIndexedRecord(rows[index])
		}
		if isUsable(record) {
			found = record
		} else if loadCount += len(rows); len(rows) == limit {
			start, needsScan = rows[len(rows)-1].key+"\x00", loadCount >= maxLoadCount
		}
		return err
	}
	for start != end && !needsScan && err == nil {
		err = x.readRecords(id, readPage)
	}
	if needsScan && err == nil {
		entry, found, err = x.scanScopedRecords(id, audience, isUsable)
	}
	if err == nil && found == nil && version != x.GetVisibilityVersion(id, audience.Owner) {
		err = ErrRecordsChanged
	}
	return entry, found, err
}

// scanScopedRecords returns the usable record of blob id that expires last, with the entry as of its page. It decodes no record
// outside the scope of audience.
func (x *RecordIndex) scanScopedRecords(id blob.ID, audience blob.Audience, isUsable func(*blob.Record) bool) (entry Entry, found *blob.Record, err error) {
	start, end := recordRows, getPrefixEnd(recordRows)
	readPage := func(records *recordSet) (err error) {
		compareRecord := func(record *blob.Record) {
			if isUsable(record) && (found == nil || keepsContentLonger(record, found)) {
				entry, found = records.entry, record
			}
		}
		if compareRecord(records.entry.Record); found == nil {
			entry = records.entry
		}
		var parseErr error
		start, err = x.index.visitRowValues(id, start, end, scopeScanPageSize, func(value []byte) {
			if parseErr == nil && !audience.ExcludesEncodedReference(value) {
				var record *blob.Record
				record, parseErr = records.parseRecord(value)
				compareRecord(record)
			}
		})
		return cmp.Or(err, parseErr)
	}
	for start != end && err == nil {
		err = x.readRecords(id, readPage)
	}
	return entry, found, err
}
