package store

import (
	"errors"
	"slices"
	"strings"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
)

// GetNode implements merkle.Index. The result covers every change that preceded the call. The first call for a
// partition reads all its records, and later ones only the leaves that have changed.
func (x *RecordIndex) GetNode(partition int, prefix merkle.Prefix) (merkle.Node, error) {
	state := &x.partitions[partition]
	state.updateMutex.Lock()
	defer state.updateMutex.Unlock()
	return state.trie.GetNode(func(prefix merkle.Prefix, after *blob.Position, limit int) ([]blob.Record, error) {
		return x.listRecords(partition, prefix, after, limit)
	}, prefix)
}

// ListRecords implements merkle.Index.
func (x *RecordIndex) ListRecords(
	partition int,
	prefix merkle.Prefix,
	after *blob.Position,
	limit int,
) ([]blob.Record, error) {
	state := &x.partitions[partition]
	state.updateMutex.Lock()
	defer state.updateMutex.Unlock()
	return x.listRecords(partition, prefix, after, limit)
}

// listRecords requires the partition's updateMutex.
func (x *RecordIndex) listRecords(
	partition int,
	prefix merkle.Prefix,
	after *blob.Position,
	limit int,
) ([]blob.Record, error) {
	first, last := prefix.GetBounds()
	if after != nil {
		first.ID = after.ID
	} else if first.Key != (blob.RecordKey{}) {
		after = &blob.Position{ID: first.ID, Key: getPreviousKey(first.Key)}
	}
	records := make([]blob.Record, 0, min(limit, x.GetRecordCount(partition)))
	var rowError error
	err := x.ScanEntryRange(partition, first.ID, last.ID, func(entry Entry) bool {
		var afterKey *blob.RecordKey
		if after != nil && after.ID == entry.ID {
			afterKey = &after.Key
		}
		if entry.GetRecordCount() == 1 && afterKey == nil {
			records = append(records, *entry.Record)
		} else {
			var listed []blob.Record
			listed, rowError = (&recordSet{index: x.index, entry: entry}).listRecords(afterKey, limit-len(records))
			records = append(records, listed...)
		}
		return rowError == nil && len(records) < limit
	})
	if first.ID == last.ID {
		records = slices.DeleteFunc(records, func(record blob.Record) bool {
			return blob.ComparePositions(record.GetPosition(), last) > 0
		})
	}
	return records, errors.Join(err, rowError)
}

// getPreviousKey returns the highest key below key, which is not zero.
func getPreviousKey(key blob.RecordKey) blob.RecordKey {
	for index := len(key) - 1; ; index-- {
		if key[index]--; key[index] != 0xff {
			return key
		}
	}
}

// invalidateChanges tells the trie of the records that differ between previous and updated.
func (p *partitionState) invalidateChanges(previous Entry, updated *recordSet) {
	for _, record := range [...]*blob.Record{previous.Record, updated.entry.Record} {
		if record != nil && previous.Record != updated.entry.Record {
			p.trie.InvalidatePosition(record.GetPosition())
		}
	}
	for row := range updated.changes {
		if key, isRecord := strings.CutPrefix(row, recordRows); isRecord {
			p.trie.InvalidatePosition(blob.Position{ID: previous.ID, Key: blob.RecordKey([]byte(key))})
		}
	}
}
