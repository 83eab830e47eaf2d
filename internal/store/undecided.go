package store

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/codec"
	"github.com/vanterra/gimbal/internal/committee"
)

const (
	// MaxUndecidedRecordCount bounds the undecided records of a store.
	MaxUndecidedRecordCount = 1024

	undecidedRecordsKey     = 'u'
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
	mutex   sync.Mutex // serialises the changes
	records atomic.Pointer[[]UndecidedRecord]
}

func (s *Store) loadUndecidedRecords() error {
	value, err := readValue(s.index.db.DB, undecidedRecordsKey)
	var records []UndecidedRecord
	if len(value) > 0 {
		if value[0] != undecidedRecordsVersion {
			return fmt.Errorf("%w: its undecided records have version %d, expected %d", ErrIncompatible, value[0], undecidedRecordsVersion)
		}
		err = codec.Unmarshal(value[1:], &records)
	}
	s.undecided.records.Store(&records)
	return err
}

// ListUndecidedRecords returns all undecided records. Callers must not modify the result.
func (s *Store) ListUndecidedRecords() []UndecidedRecord {
	if records := s.undecided.records.Load(); records != nil {
		return *records
	}
	return nil
}

// GetUndecidedRecords returns the undecided records of blob id that the index does not replace. One may be merged at any
// time, so a caller that also reads the index does that second.
func (s *Store) GetUndecidedRecords(id blob.ID) (records []UndecidedRecord) {
	all := s.ListUndecidedRecords()
	for index := range all {
		if all[index].Record.ID != id {
			continue
		}
		if isNew, err := s.IsNewRecord(all[index].Record); isNew || err != nil {
			records = append(records, all[index])
		}
	}
	return records
}

// IsUndecided reports whether ListUndecidedRecords has record.
func (s *Store) IsUndecided(record blob.Record) bool {
	return findUndecidedRecord(s.ListUndecidedRecords(), record) >= 0
}

func findUndecidedRecord(records []UndecidedRecord, record blob.Record) int {
	return slices.IndexFunc(records, func(undecided UndecidedRecord) bool { return undecided.Record == record })
}

// AddUndecidedRecords stores added, and extends Lacking for those that are known. The change is durable after Sync.
func (s *Store) AddUndecidedRecords(added []UndecidedRecord) error {
	return s.updateUndecidedRecords(func(records []UndecidedRecord) []UndecidedRecord {
		for _, undecided := range added {
			if index := findUndecidedRecord(records, undecided.Record); index >= 0 {
				records[index].Lacking = records[index].Lacking.Union(undecided.Lacking)
			} else {
				records = append(records, undecided)
			}
		}
		return records
	})
}

// RemoveUndecidedRecords removes the records that isRemoved selects. The change is durable after Sync.
func (s *Store) RemoveUndecidedRecords(isRemoved func(blob.Record) bool) error {
	return s.updateUndecidedRecords(func(records []UndecidedRecord) []UndecidedRecord {
		return slices.DeleteFunc(records, func(undecided UndecidedRecord) bool { return isRemoved(undecided.Record) })
	})
}

func (s *Store) updateUndecidedRecords(update func([]UndecidedRecord) []UndecidedRecord) error {
	s.undecided.mutex.Lock()
	defer s.undecided.mutex.Unlock()
	previous := s.ListUndecidedRecords()
	records := update(slices.Clone(previous))
	if len(records) > MaxUndecidedRecordCount {
		return fmt.Errorf("store: %d records are undecided, expected at most %d", len(records), MaxUndecidedRecordCount)
	}
	if !slices.Equal(records, previous) {
		s.index.putValue(undecidedRecordsKey, append([]byte{undecidedRecordsVersion}, codec.Marshal(records)...))
		s.undecided.records.Store(&records)
	}
	return nil
}
