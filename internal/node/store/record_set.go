package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
)

// The first byte of a row's key; see docs/internals/disk-format.md. The rows of the expiry index have empty values, and keys that
// continue with the inverted expiry, the kind and the record's key.
const (
	recordRows        = "\x00" // by record key
	anyExpiryRows     = "\x01" // the expiry index of every reference
	publicExpiryRows  = "\x02" // that of the public references
	ownerExpiryRows   = "\x03" // that of one owner's private references, after a hash of the owner
	unacknowledgedRow = "\x04" // the shards of Store.MarkUnacknowledged
	intentRows        = "\x05" // the expiry index of the intents, which continues as that of their audience
)

// recordSet reads and changes the records of one blob. Each is stored once: the one that keeps the content longest in
// the entry, and every other in a row. So a blob with one reference has no row, and a read of one with many needs at
// most one seek per audience. Its user holds the partition's updateMutex.
type recordSet struct {
	index   *index
	entry   Entry
	changes rowChanges
	losses  blob.Losses
}

func getRecordRowKey(key blob.RecordKey) string { return recordRows + string(key[:]) }

func getAudienceRows(audience string) string {
	if audience == "" {
		return publicExpiryRows
	}
	key := blob.Reference{Owner: audience}.GetKey()
	return ownerExpiryRows + string(key[:])
}

// getExpiryOrder sorts the records that are not tombstones: latest expiry first, then public ones.
func getExpiryOrder(record *blob.Record) []byte {
	key := record.GetKey()
	return append(append(encodeExpiry(record.ExpiresAt), byte(record.GetRank().GetKind())), key[:]...)
}

// encodeExpiry returns a key that sorts after those of all later expiries.
func encodeExpiry(expiresAt int64) []byte {
	return binary.BigEndian.AppendUint64(nil, math.MaxInt64-uint64(expiresAt))
}

// keepsContentLonger reports whether record belongs in the entry instead of other.
func keepsContentLonger(record, other *blob.Record) bool {
	return !record.IsTombstone() &&
		(other.IsTombstone() || bytes.Compare(getExpiryOrder(record), getExpiryOrder(other)) < 0)
}

func (r *recordSet) parseRecord(value []byte) (*blob.Record, error) {
	record := new(blob.Record)
	if err := record.UnmarshalBinary(value); err != nil {
		return nil, r.index.classifyReadError(fmt.Errorf("row of blob %s: %w", r.entry.ID, err))
	}
	return record, nil
}

// getRecord returns the record with key, or nil.
func (r *recordSet) getRecord(key blob.RecordKey) (_ *blob.Record, err error) {
	if r.entry.Record != nil && r.entry.Record.GetKey() == key {
		return r.entry.Record, nil
	}
	value, isChanged := r.changes[getRecordRowKey(key)]
	if !isChanged && r.entry.others.count > 0 {
		value, err = r.index.getRow(r.entry.ID, getRecordRowKey(key))
	}
	if value == nil {
		return nil, err
	}
	return r.parseRecord(value)
}

// findFirstRow returns the record that the first row under prefix names, or nil.
func (r *recordSet) findFirstRow(prefix string) (*blob.Record, error) {
	if r.entry.others.count == 0 {
		return nil, nil
	}
	rows, err := r.index.readRows(r.entry.ID, prefix, getPrefixEnd(prefix), 1, r.changes)
	if len(rows) == 0 {
		return nil, err
	}
	return r.getIndexedRecord(rows[0])
}

// getIndexedRecord returns the record that a row of an expiry index names.
func (r *recordSet) getIndexedRecord(indexRow row) (*blob.Record, error) {
	key := []byte(indexRow.key)
	return r.getRecord(blob.RecordKey(key[len(key)-len(blob.RecordKey{}):]))
}

// listRecords returns the first limit records with keys above after, which may be nil, in key order.
func (r *recordSet) listRecords(after *blob.RecordKey, limit int) (records []blob.Record, err error) {
	start := recordRows
	if after != nil {
		start = getRecordRowKey(*after) + "\x00"
	}
	var rows []row
	if r.entry.others.count > 0 {
		if rows, err = r.index.readRows(r.entry.ID, start, getPrefixEnd(recordRows), limit, r.changes); err != nil {
			return nil, err
		}
	}
	if record := r.entry.Record; record != nil && getRecordRowKey(record.GetKey()) >= start {
		inline := row{getRecordRowKey(record.GetKey()), record.Bytes()}
		index := slices.IndexFunc(append(rows, inline), func(other row) bool { return other.key >= inline.key })
		rows = slices.Insert(rows, index, inline)
	}
	for _, found := range rows[:min(limit, len(rows))] {
		record, err := r.parseRecord(found.value)
		if err != nil {
			return nil, err
		}
		records = append(records, *record)
	}
	return records, nil
}

// setRows writes the rows of record if isPresent, and otherwise deletes them.
func (r *recordSet) setRows(record *blob.Record, isPresent bool) {
	if r.changes == nil {
		r.changes = rowChanges{}
	}
	var encoded, empty []byte
	if isPresent {
		encoded, empty = record.Bytes(), []byte{}
		r.entry.others.count++
	} else {
		r.entry.others.count--
	}
	if r.entry.others.digest.toggleRecord(record); r.entry.others.count == 0 {
		r.entry.others = otherRecords{}
	}
	r.changes[getRecordRowKey(record.GetKey())] = encoded
	if record.Purpose == blob.PurposeIntent {
		r.changes[intentRows+getAudienceRows(record.GetIntentAudience())+string(getExpiryOrder(record))] = empty
	}
	if record.IsTombstone() {
		return
	}
	audience, order := "", string(getExpiryOrder(record))
	if record.IsPrivate() {
		audience = record.Reference.Owner
	}
	r.changes[anyExpiryRows+order], r.changes[getAudienceRows(audience)+order] = empty, empty
}

// removeRecord removes a stored record.
func (r *recordSet) removeRecord(record *blob.Record) error {
	if *record != *r.entry.Record {
		r.setRows(record, false)
		return nil
	}
	next, err := r.findFirstRow(anyExpiryRows)
	if next == nil && err == nil {
		next, err = r.findFirstRow(recordRows)
	}
	if r.entry.Record = next; next != nil {
		r.setRows(next, false)
	}
	return err
}

// insertRecord adds a record whose key has none.
func (r *recordSet) insertRecord(record *blob.Record) {
	inline, others := r.entry.Record, &r.entry.others
	if inline == nil {
		r.entry.Record = record
		return
	}
	if others.count == 0 {
		others.highestKey, others.highestRank = inline.GetKey(), getBoundRank(inline)
	}
	others.raiseHighestRank(record)
	if keepsContentLonger(record, inline) {
		r.entry.Record, record = record, inline
	}
	r.setRows(record, true)
}

// getBoundRank returns the rank with which record bounds a tombstone of all references.
func getBoundRank(record *blob.Record) blob.Rank { return record.GetBound(record.ID, record.Reference) }

func (o *otherRecords) raiseHighestRank(record *blob.Record) {
	if rank := getBoundRank(record); rank >= o.highestRank {
		o.highestKey, o.highestRank = record.GetKey(), rank
	}
}

// getHighestRecord returns a record with the highest rank, reservations included. It may return nil if that is 0.
func (r *recordSet) getHighestRecord() (*blob.Record, error) {
	if r.entry.others.count == 0 {
		return r.entry.Record, nil
	}
	return r.getRecord(r.entry.others.highestKey)
}

// getRecords returns the records that exist among keys.
func (r *recordSet) getRecords(keys ...blob.RecordKey) (records []blob.Record, err error) {
	for index, key := range keys {
		if slices.Contains(keys[:index], key) {
			continue
		}
		record, err := r.getRecord(key)
		if err != nil {
			return nil, err
		}
		if record != nil {
			records = append(records, *record)
		}
	}
	return records, nil
}

// isNewRecord reports whether merging record would change the set.
func (r *recordSet) isNewRecord(record *blob.Record) (bool, error) {
	key := record.GetKey()
	keys := [...]blob.RecordKey{key, record.Reference.GetKey(), allReferencesKey, key}
	if record.Purpose != blob.PurposeNone {
		keys[1], keys[2] = record.Reference.GetSettlementKeys()
		_, keys[3] = blob.AllReferences.GetSettlementKeys()
	}
	related, err := r.getRecords(keys[:]...)
	if key == allReferencesKey && err == nil && len(r.losses) > 0 && record.Epoch < r.losses[len(r.losses)-1].Epoch {
		related, err = r.listRecords(nil, math.MaxInt) // A later record of any reference may invalidate it.
	}
	return !slices.ContainsFunc(related, func(stored blob.Record) bool {
		isIncluded := stored.Obsoletes(*record) || stored.GetKey() == key && !record.Supersedes(stored)
		return isIncluded && !r.losses.Invalidates(record, &stored) || r.losses.Invalidates(&stored, record)
	}), err
}

// listReplacedRecords returns the stored records that the new record would replace.
func (r *recordSet) listReplacedRecords(record *blob.Record) (related []blob.Record, err error) {
	key := record.GetKey()
	switch isSettlement := record.Purpose == blob.PurposeSettlement; {
	case key == allReferencesKey, isSettlement && record.Reference == blob.AllReferences:
		related, err = r.listRecords(nil, math.MaxInt)
	case isSettlement:
		related, err = r.listIntentRecords(record.Reference)
	case len(r.losses) > 0:
		related, err = r.getRecords(key, key.GetReservationKey(), allReferencesKey)
	default:
		related, err = r.getRecords(key, key.GetReservationKey())
	}
	return slices.DeleteFunc(related, func(stored blob.Record) bool {
		return stored.GetKey() != key && !record.Obsoletes(stored) && !r.losses.Invalidates(record, &stored)
	}), err
}

// mergeRecord adds record if it is new, and removes the records that it replaces.
func (r *recordSet) mergeRecord(record *blob.Record) (isChanged bool, err error) {
	if isNew, err := r.isNewRecord(record); !isNew || err != nil {
		return false, err
	}
	replaced, err := r.listReplacedRecords(record)
	if err != nil {
		return false, err
	}
	// The entry's record goes last, so that its successor is searched for only once.
	inline, isInlineReplaced := r.entry.Record, false
	for _, stored := range replaced {
		if stored == *inline {
			isInlineReplaced = true
		} else {
			r.setRows(&stored, false)
		}
	}
	if isInlineReplaced {
		if err := r.removeRecord(inline); err != nil {
			return false, err
		}
	}
	r.insertRecord(record)
	if slices.ContainsFunc(replaced, func(stored blob.Record) bool { return r.losses.Invalidates(record, &stored) }) {
		err = r.recomputeHighestRecord()
	}
	return true, err
}
