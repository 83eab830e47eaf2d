package store

import (
	"math"

	"github.com/vanterra/gimbal/internal/blob"
)

// ListReplacedRecords returns the stored records that a merge of record, which is new, would remove.
func (x *RecordIndex) ListReplacedRecords(record blob.Record) (replaced []blob.Record, err error) {
	err = x.readRecords(record.ID, func(records *recordSet) error {
		replaced, err = records.listReplacedRecords(&record)
		return err
	})
	return replaced, err
}

// ReplaceRecord atomically removes record and merges restored, which are records of the same blob. It does nothing if
// the index does not have exactly record. The change is durable after Sync.
func (x *RecordIndex) ReplaceRecord(record blob.Record, restored []blob.Record) (isReplaced bool, err error) {
	err = x.updateRecords(record.ID, func(records *recordSet) (bool, error) {
		stored, err := records.getRecord(record.GetKey())
		if stored == nil || *stored != record {
			return false, err
		}
		err = records.removeRecord(stored)
		for index := 0; index < len(restored) && err == nil; index++ {
			_, err = records.mergeRecord(new(restored[index]))
		}
		if err == nil {
			err = records.recomputeHighestRecord()
		}
		isReplaced = err == nil
		return isReplaced, err
	})
	if isReplaced && x.onRecordMerged != nil {
		for _, merged := range restored {
			x.onRecordMerged(merged)
		}
	}
	return isReplaced, err
}

// recomputeHighestRecord follows the removal of a record that no higher one has replaced.
func (r *recordSet) recomputeHighestRecord() error {
	others := &r.entry.others
	if others.count == 0 {
		return nil
	}
	records, err := r.listRecords(nil, math.MaxInt)
	others.highestRank = 0
	for _, record := range records {
		others.raiseHighestRank(&record)
	}
	return err
}
