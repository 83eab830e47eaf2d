package store

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

const (
	// MaxUndecidedRecordCount bounds the undecided records of a store, since the thief of a key can sign any number.
	MaxUndecidedRecordCount = 1 << 17

	undecidedRecordPrefix   = 'u'
	undecidedRecordsVersion = 1
)

// UndecidedRecord is a record of a retired writer key that may be certified or forged. It is kept beside the index, and
// replaces nothing.
type UndecidedRecord struct {
	Record blob.Record `cbor:"1,keyasint"`
	// Lacking is the shards that have denied acknowledging Record. Their later owners may do so too.
	Lacking committee.ShardSet `cbor:"2,keyasint"`
}

type undecidedState struct {
	mutex   sync.Mutex                        // serialises the changes
	records atomic.Pointer[[]UndecidedRecord] // sorted by compareRecords
}

// compareRecords orders records by blob ID, and then by their encoding.
func compareRecords(a, b blob.Record) int {
	if order := bytes.Compare(a.ID[:], b.ID[:]); order != 0 || a == b {
		return order
	}
	return bytes.Compare(a.Bytes(), b.Bytes())
}

func sortUndecidedRecords(records []UndecidedRecord) {
	slices.SortFunc(records, func(a, b UndecidedRecord) int { return compareRecords(a.Record, b.Record) })
}

func getUndecidedKey(record blob.Record) []byte {
	hash := blob.Sum(record.Bytes())
	return append([]byte{undecidedRecordPrefix}, hash[:]...)
}

func (x *RecordIndex) loadUndecidedRecords() error {
	iterator, err := x.index.db.NewIter(&pebble.IterOptions{
		LowerBound: []byte{undecidedRecordPrefix}, UpperBound: []byte{undecidedRecordPrefix + 1},
	})
	if err != nil {
		return err
	}
	defer iterator.Close()
	var records []UndecidedRecord
	for iterator.First(); iterator.Valid(); iterator.Next() {
		encoded, hasVersion := bytes.CutPrefix(iterator.Value(), []byte{undecidedRecordsVersion})
		if !hasVersion {
			return fmt.Errorf("%w: undecided record %x does not have version %d", ErrIncompatible, iterator.Key(), undecidedRecordsVersion)
		}
		var undecided UndecidedRecord
		if err := codec.Unmarshal(encoded, &undecided); err != nil {
			return err
		}
		records = append(records, undecided)
	}
	sortUndecidedRecords(records)
	x.undecided.records.Store(&records)
	return iterator.Error()
}

// ListUndecidedRecords returns all undecided records, in order of blob ID. Callers must not modify the result.
func (x *RecordIndex) ListUndecidedRecords() []UndecidedRecord {
	if records := x.undecided.records.Load(); records != nil {
		return *records
	}
	return nil
}

// GetUndecidedRecords returns the undecided records of blob id that the index does not replace. One may be merged at any
// time, so a caller that also reads the index does that second.
func (x *RecordIndex) GetUndecidedRecords(id blob.ID) (records []UndecidedRecord) {
	all := x.ListUndecidedRecords()
	first, _ := slices.BinarySearchFunc(all, id, func(undecided UndecidedRecord, id blob.ID) int {
		return bytes.Compare(undecided.Record.ID[:], id[:])
	})
	for index := first; index < len(all) && all[index].Record.ID == id; index++ {
		if isNew, err := x.IsNewRecord(all[index].Record); isNew || err != nil {
			records = append(records, all[index])
		}
	}
	return records
}

// IsUndecided reports whether ListUndecidedRecords has record.
func (x *RecordIndex) IsUndecided(record blob.Record) bool {
	_, isFound := findUndecidedRecord(x.ListUndecidedRecords(), record)
	return isFound
}

// ListUndecidedRecordsAfter returns the part of ListUndecidedRecords that follows cursor, or all of it if cursor is nil.
func (x *RecordIndex) ListUndecidedRecordsAfter(cursor *blob.Record) []UndecidedRecord {
	records := x.ListUndecidedRecords()
	if cursor == nil {
		return records
	}
	index, isFound := findUndecidedRecord(records, *cursor)
	if isFound {
		index++
	}
	return records[index:]
}

func findUndecidedRecord(records []UndecidedRecord, record blob.Record) (index int, isFound bool) {
	return slices.BinarySearchFunc(records, record, func(undecided UndecidedRecord, record blob.Record) int {
		return compareRecords(undecided.Record, record)
	})
}

// AddUndecidedRecords stores added, and extends Lacking for those that are known. The change is durable after Sync.
func (x *RecordIndex) AddUndecidedRecords(added []UndecidedRecord) error {
	x.undecided.mutex.Lock()
	defer x.undecided.mutex.Unlock()
	records, changed := x.ListUndecidedRecords(), map[blob.Record]committee.ShardSet{}
	for _, undecided := range added {
		lacking := undecided.Lacking.Union(changed[undecided.Record])
		if index, isFound := findUndecidedRecord(records, undecided.Record); !isFound {
			changed[undecided.Record] = lacking
		} else if lacking = lacking.Union(records[index].Lacking); lacking != records[index].Lacking {
			changed[undecided.Record] = lacking
		}
	}
	if len(changed) == 0 {
		return nil
	}
	updated := slices.Clone(records)
	for record, lacking := range changed {
		if index, isFound := findUndecidedRecord(records, record); isFound {
			updated[index].Lacking = lacking
		} else {
			updated = append(updated, UndecidedRecord{record, lacking})
		}
	}
	if len(updated) > MaxUndecidedRecordCount {
		return fmt.Errorf("store: %d records are undecided, expected at most %d", len(updated), MaxUndecidedRecordCount)
	}
	for record, lacking := range changed {
		x.index.putKey(getUndecidedKey(record), append([]byte{undecidedRecordsVersion}, codec.Marshal(UndecidedRecord{record, lacking})...))
	}
	sortUndecidedRecords(updated)
	x.undecided.records.Store(&updated)
	return nil
}

// RemoveUndecidedRecords removes the records that isRemoved selects. The change is durable after Sync.
func (x *RecordIndex) RemoveUndecidedRecords(isRemoved func(blob.Record) bool) {
	x.undecided.mutex.Lock()
	defer x.undecided.mutex.Unlock()
	records, removed := x.ListUndecidedRecords(), map[blob.Record]bool{}
	for _, undecided := range records {
		if isRemoved(undecided.Record) {
			removed[undecided.Record] = true
			x.index.putKey(getUndecidedKey(undecided.Record), nil)
		}
	}
	if len(removed) > 0 {
		records = slices.DeleteFunc(slices.Clone(records), func(undecided UndecidedRecord) bool { return removed[undecided.Record] })
		x.undecided.records.Store(&records)
	}
}
