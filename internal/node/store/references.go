package store

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

var allReferencesKey = blob.AllReferences.GetKey()

// ReferenceState is what the index holds for one reference of a blob.
type ReferenceState struct {
	Entry Entry
	// Record is the reference's record, or else the tombstone of blob.AllReferences, or nil.
	Record *blob.Record
	// Bound is the record or reservation with the highest blob.Record.GetBound for the reference, or nil.
	Bound *blob.Record
}

// readRecords calls read with the records of blob id, which do not change meanwhile.
func (x *RecordIndex) readRecords(id blob.ID, read func(*recordSet) error) error {
	state := &x.partitions[x.params.GetPartition(id)]
	state.updateMutex.Lock()
	defer state.updateMutex.Unlock()
	entry, err := x.GetEntry(id)
	if err != nil {
		return err
	}
	return read(new(x.newRecordSet(entry)))
}

// IsNewRecord reports whether MergeRecords would keep record.
func (x *RecordIndex) IsNewRecord(record blob.Record) (isNew bool, err error) {
	err = x.readRecords(record.ID, func(records *recordSet) error {
		isNew, err = records.isNewRecord(&record)
		return err
	})
	return isNew, err
}

// GetReference returns the state of reference, which may be blob.AllReferences.
func (x *RecordIndex) GetReference(id blob.ID, reference blob.Reference) (state ReferenceState, err error) {
	raiseBound := func(record *blob.Record) {
		if record != nil && (state.Bound == nil || record.GetBound(id, reference) > state.Bound.GetBound(id, reference)) {
			state.Bound = record
		}
	}
	err = x.readRecords(id, func(records *recordSet) error {
		key := reference.GetKey()
		related, err := records.getRecords(allReferencesKey, allReferencesKey.GetReservationKey(), key, key.GetReservationKey())
		for _, record := range related {
			if raiseBound(&record); !record.IsReservation {
				state.Record = &record
			}
		}
		if state.Entry = records.entry; err != nil || reference != blob.AllReferences {
			return err
		}
		highest, err := records.getHighestRecord()
		raiseBound(highest)
		return err
	})
	if err == nil && (reference.IsLegacy() || reference == blob.AllReferences) {
		var reserved Entry
		reserved, err = x.GetEntry(blob.GetReservationID(id))
		raiseBound(reserved.Record)
	}
	return state, err
}

// FindVisibleRecord returns the entry of blob id, and the live record that lets audience read the blob longest, or
// nil. It prefers any public record to a private one.
func (x *RecordIndex) FindVisibleRecord(id blob.ID, audience string, now time.Time) (Entry, *blob.Record, error) {
	entry, err := x.GetEntry(id)
	if err != nil {
		return entry, nil, err
	}
	var visible *blob.Record
	find := func(records *recordSet) (err error) {
		entry = records.entry
		if visible, err = records.findLiveRecord("", now); visible == nil && err == nil && audience != "" {
			visible, err = records.findLiveRecord(audience, now)
		}
		return err
	}
	// The lock is needed only to read rows, and the entry's record answers nearly every read.
	if entry.others.count > 0 && entry.Record.IsLive(now) && entry.Record.IsPrivate() {
		err = x.readRecords(id, find)
	} else {
		err = find(&recordSet{index: x.index, entry: entry})
	}
	return entry, visible, err
}

// findLiveRecord returns the public record that expires last if owner is empty, and otherwise the private one of
// owner. It returns nil if that is not live.
func (r *recordSet) findLiveRecord(owner string, now time.Time) (record *blob.Record, err error) {
	if record = r.entry.Record; record == nil || !record.IsLive(now) {
		return nil, nil
	}
	if record.IsPrivate() != (owner != "") || !record.IsVisibleTo(owner) {
		record, err = r.findFirstRow(getAudienceRows(owner))
	}
	if record == nil || !record.IsLive(now) {
		return nil, err
	}
	return record, nil
}

// ScanBlobRecords visits the records of entry's blob whose key is above after, which may be nil, in key order. It
// reports whether visit accepted them all. visit may block and may call the store.
func (x *RecordIndex) ScanBlobRecords(entry Entry, after *blob.RecordKey, visit func(blob.Record) bool) (bool, error) {
	if entry.others.count == 0 && after == nil {
		return entry.Record == nil || visit(*entry.Record), nil
	}
	for {
		var page []blob.Record
		if err := x.readRecords(entry.ID, func(records *recordSet) (err error) {
			page, err = records.listRecords(after, scanPageSize)
			return err
		}); err != nil {
			return false, err
		}
		for _, record := range page {
			if !visit(record) {
				return false, nil
			}
		}
		if len(page) < scanPageSize {
			return true, nil
		}
		after = new(page[len(page)-1].GetKey())
	}
}
