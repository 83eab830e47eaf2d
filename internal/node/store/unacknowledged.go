package store

import (
	"maps"
	"slices"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// MaxListedBlobCount bounds the result of ListUnacknowledgedBlobs, which is kept in memory.
const MaxListedBlobCount = 65536

// ListUnacknowledgedBlobs returns the blobs with Entry.IsUnacknowledged that are not deleted, in no order.
func (x *RecordIndex) ListUnacknowledgedBlobs() []blob.ID {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Collect(maps.Keys(x.unacknowledgedIDs))
}

// countUnacknowledged is the part of countRecords that maintains x.unacknowledgedIDs.
func (x *RecordIndex) countUnacknowledged(entry Entry, sign int) {
	switch {
	case !entry.IsUnacknowledged:
	case sign < 0:
		delete(x.unacknowledgedIDs, entry.ID)
	case entry.Record != nil && !entry.Record.IsTombstone() && len(x.unacknowledgedIDs) < MaxListedBlobCount:
		if x.unacknowledgedIDs == nil {
			x.unacknowledgedIDs = map[blob.ID]struct{}{}
		}
		x.unacknowledgedIDs[entry.ID] = struct{}{}
	}
}

// MarkUnacknowledged notes that those of shards without a pair in observed have acknowledged no live record of its blob.
// It does nothing if the blob has no record, or has gained a pair since observed was read. The change is durable after
// Sync, and needs format 2.
func (x *RecordIndex) MarkUnacknowledged(observed Entry, shards committee.ShardSet) error {
	shards = shards.Subtract(observed.GetShards())
	return x.updateRecords(observed.ID, func(records *recordSet) (bool, error) {
		if records.entry.Record == nil || !records.entry.GetShards().Subtract(observed.GetShards()).IsEmpty() {
			return false, nil
		}
		marked, err := records.getUnacknowledgedShards()
		records.entry.IsUnacknowledged = true
		records.changes = rowChanges{unacknowledgedRow: codec.Marshal(marked.Union(shards))}
		return !shards.Subtract(marked).IsEmpty(), err
	})
}

// ClearUnacknowledged undoes MarkUnacknowledged for blob id. So does every pair that a PairWriter commits.
func (x *RecordIndex) ClearUnacknowledged(id blob.ID) error {
	return x.updateEntry(id, func(entry Entry) (_ Entry, isChanged bool) {
		entry.IsUnacknowledged, isChanged = false, entry.IsUnacknowledged
		return entry, isChanged
	})
}

// SelectUnacknowledgedRecords returns those of records whose blob has Entry.IsUnacknowledged.
func (x *RecordIndex) SelectUnacknowledgedRecords(records []blob.Record) ([]blob.Record, error) {
	return x.selectRecords(records, func(entry Entry) bool { return entry.IsUnacknowledged })
}

// RestrictUnacknowledged undoes MarkUnacknowledged for blob id, except for shards.
func (x *RecordIndex) RestrictUnacknowledged(id blob.ID, shards committee.ShardSet) (isChanged bool, err error) {
	err = x.updateRecords(id, func(records *recordSet) (bool, error) {
		marked, err := records.getUnacknowledgedShards()
		remaining := marked.Intersect(shards)
		records.entry.IsUnacknowledged, isChanged = !remaining.IsEmpty(), remaining != marked
		records.changes = rowChanges{unacknowledgedRow: codec.Marshal(remaining)}
		return isChanged, err
	})
	return isChanged, err
}

// GetUnacknowledgedShards returns the shards that are marked for blob id.
func (x *RecordIndex) GetUnacknowledgedShards(id blob.ID) (shards committee.ShardSet, err error) {
	err = x.readRecords(id, func(records *recordSet) error {
		shards, err = records.getUnacknowledgedShards()
		return err
	})
	return shards, err
}

func (r *recordSet) getUnacknowledgedShards() (shards committee.ShardSet, _ error) {
	if !r.entry.IsUnacknowledged {
		return shards, nil
	}
	value, err := r.index.getRow(r.entry.ID, unacknowledgedRow)
	if err != nil {
		return shards, err
	}
	if value == nil {
		return committee.NewFullSet(r.index.params.ShardCount), nil
	}
	err = codec.Unmarshal(value, &shards)
	return shards, r.index.classifyReadError(err)
}

// dropUnacknowledgedRow deletes the row of an entry that was marked, once it has lost the mark or its last record.
func (r *recordSet) dropUnacknowledgedRow() {
	if r.entry.IsUnacknowledged && r.entry.Record != nil {
		return
	}
	if r.entry.IsUnacknowledged = false; r.changes == nil {
		r.changes = rowChanges{}
	}
	r.changes[unacknowledgedRow] = nil
}
