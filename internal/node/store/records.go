package store

import (
	"github.com/vanterra/gimbal/internal/blob"
)

// updateEntry atomically replaces the entry of id by the result of update, if that reports a change.
func (x *RecordIndex) updateEntry(id blob.ID, update func(Entry) (Entry, bool)) error {
	return x.updateRecords(id, func(records *recordSet) (isChanged bool, _ error) {
		records.entry, isChanged = update(records.entry)
		return isChanged, nil
	})
}

// updateRecords atomically applies what update changes in the entry and the rows of id, if it reports a change.
func (x *RecordIndex) updateRecords(id blob.ID, update func(*recordSet) (bool, error)) error {
	return x.updateBatch([]blob.ID{id}, func(_ int, records *recordSet) (bool, error) { return update(records) })
}

// applyChanges stores records in place of previous. The caller holds the partition's updateMutex.
func (x *RecordIndex) applyChanges(previous Entry, records *recordSet) {
	if previous.IsUnacknowledged {
		records.dropUnacknowledgedRow()
	}
	next := records.entry
	x.partitions[x.params.GetPartition(next.ID)].invalidateChanges(previous, records)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	sequence := x.index.putEntryAndRows(next, records.changes)
	x.countRecords(previous, -1)
	x.countRecords(next, 1)
	x.applyPairChanges(previous, next, sequence)
}

// applyPairChanges tells the statistics, the segments and the location table which pairs the change with this sequence
// number added, deleted and relocated. The caller holds x.mutex.
func (x *RecordIndex) applyPairChanges(previous, next Entry, sequence uint64) {
	if len(previous.Pairs)+len(next.Pairs) == 0 {
		return
	}
	partition := x.params.GetPartition(next.ID)
	x.locations[partition].putEntry(next)
	for before, after := previous.Pairs, next.Pairs; len(before)+len(after) > 0; {
		switch {
		case len(after) == 0 || len(before) > 0 && before[0].Shard < after[0].Shard:
			x.countPair(partition, before[0], -1)
			x.extents.freeExtent(before[0].location, x.getPairLength(before[0]), 0)
			before = before[1:]
		case len(before) == 0 || after[0].Shard < before[0].Shard:
			x.countPair(partition, after[0], 1)
			x.extents.claimExtent(partition, after[0].location, x.getPairLength(after[0]))
			after = after[1:]
		default:
			if before[0].location != after[0].location {
				x.countLayout(partition, before[0], -1)
				x.countLayout(partition, after[0], 1)
				x.extents.claimExtent(partition, after[0].location, x.getPairLength(after[0]))
				x.extents.freeExtent(before[0].location, x.getPairLength(before[0]), sequence)
			}
			before, after = before[1:], after[1:]
		}
	}
}

// GetEntry returns the entry of id, which is empty if the blob is unknown.
func (x *RecordIndex) GetEntry(id blob.ID) (Entry, error) {
	if err := x.getFailure(); err != nil {
		return Entry{}, err
	}
	return x.index.getEntry(id)
}

// MergeRecords keeps each record that no stored one replaces, and returns those. The changes
// are visible at once and durable after Sync.
func (x *RecordIndex) MergeRecords(records ...blob.Record) (changed []blob.Record, err error) {
	if x.onRecordMerged != nil {
		defer func() {
			for _, record := range changed {
				x.onRecordMerged(record)
			}
		}()
	}
	changed = make([]blob.Record, 0, len(records))
	err = x.updateBatch(getRecordIDs(records), func(index int, stored *recordSet) (bool, error) {
		isChanged, err := stored.mergeRecord(new(records[index]))
		if isChanged {
			changed = append(changed, records[index])
			x.visibility.countRecord(&records[index])
			x.visibility.digests.addEntry(stored.entry)
		}
		return isChanged, err
	})
	return changed, err
}

// DeleteRecord removes record, unless another has replaced it. The change is durable after Sync.
func (x *RecordIndex) DeleteRecord(record blob.Record) error {
	return x.updateRecords(record.ID, func(records *recordSet) (bool, error) {
		stored, err := records.getRecord(record.GetKey())
		if stored == nil || *stored != record {
			return false, err
		}
		x.dropped.count.Add(1)
		return true, records.removeRecord(stored)
	})
}

// GetRecord returns the record at position, or nil.
func (x *RecordIndex) GetRecord(position blob.Position) (record *blob.Record, err error) {
	err = x.readRecords(position.ID, func(records *recordSet) error {
		record, err = records.getRecord(position.Key)
		return err
	})
	return record, err
}
