package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// maxSampledIntentCount limits the rows that a vote reads.
const maxSampledIntentCount = 256

// ErrRecordsChanged means that a write has finished since the caller read the entry, which is no evidence of absence.
var ErrRecordsChanged = errors.New("a live record was merged during the lookup")

// FindOpenIntent returns an unexpired intent that forbids calling the blob of observed absent to audience, or nil.
// observed had no record that lets audience read the blob at now.
func (x *RecordIndex) FindOpenIntent(observed Entry, audience string, now time.Time) (intent *blob.Record, err error) {
	find := func(records *recordSet) error {
		for _, owner := range slices.Compact([]string{"", audience}) {
			if intent, err = records.sampleOpenIntent(owner, now); intent != nil || err != nil {
				break
			}
		}
		return err
	}
	if observed.others.count == 0 { // The entry has all records, so no lock is needed.
		err = find(&recordSet{index: x.index, entry: observed})
		return intent, err
	}
	err = x.readRecords(observed.ID, func(records *recordSet) error {
		if records.entry.GetDigest() != observed.GetDigest() {
			for _, owner := range []string{"", audience} {
				if live, err := records.findLiveRecord(owner, now); live != nil || err != nil {
					return errors.Join(ErrRecordsChanged, err)
				}
			}
		}
		return find(records)
	})
	return intent, err
}

// sampleOpenIntent returns a random one of the open intents with exactly that audience, or nil. The votes of a lookup thus
// name different intents, which a gateway resolves concurrently.
func (r *recordSet) sampleOpenIntent(audience string, now time.Time) (_ *blob.Record, err error) {
	var rows []row
	if r.entry.others.count > 0 {
		prefix := intentRows + getAudienceRows(audience)
		if rows, err = r.index.readRows(r.entry.ID, prefix, prefix+string(encodeExpiry(now.UnixMilli())), maxSampledIntentCount, r.changes); err != nil {
			return nil, err
		}
	}
	if inline := r.entry.Record; isOpenIntent(inline, now) && inline.GetIntentAudience() == audience && rand.N(len(rows)+1) == 0 {
		return inline, nil
	}
	if len(rows) == 0 {
		return nil, nil
	}
	return r.getIndexedRecord(rows[rand.N(len(rows))])
}

// FindOpenIntentOfReference is FindOpenIntent for the intents of reference, which was not live in observed.
func (x *RecordIndex) FindOpenIntentOfReference(observed Entry, reference blob.Reference, now time.Time) (intent *blob.Record, err error) {
	err = x.readRecords(observed.ID, func(records *recordSet) error {
		if records.entry.GetDigest() != observed.GetDigest() {
			if record, err := records.getRecord(reference.GetKey()); record != nil && record.IsLive(now) || err != nil {
				return errors.Join(ErrRecordsChanged, err)
			}
		}
		related, err := records.listIntentRecords(reference)
		for _, record := range related {
			if isOpenIntent(&record, now) && (intent == nil || record.Supersedes(*intent)) {
				intent = &record
			}
		}
		return err
	})
	return intent, err
}

// NeedsSettlement reports whether the settlement of record would remove a record with another key from the index. observed is
// an entry of its blob that has record.
func (x *RecordIndex) NeedsSettlement(observed Entry, record blob.Record) (isNeeded bool, err error) {
	if observed.others.count == 0 {
		return false, nil
	}
	settlement := blob.NewSettlement(record)
	replaced, err := x.ListReplacedRecords(settlement)
	return slices.ContainsFunc(replaced, settlement.Obsoletes), err
}

func isOpenIntent(record *blob.Record, now time.Time) bool {
	return record != nil && record.Purpose == blob.PurposeIntent && !record.IsExpired(now)
}

// listIntentRecords returns the intents, withdrawals and settlements of reference.
func (r *recordSet) listIntentRecords(reference blob.Reference) (records []blob.Record, err error) {
	if r.entry.Record != nil {
		records = append(records, *r.entry.Record)
	}
	if r.entry.others.count > 0 {
		_, key := reference.GetSettlementKeys()
		prefix := recordRows + string(key[:blob.IntentKeyPrefixSize])
		rows, err := r.index.readRows(r.entry.ID, prefix, getPrefixEnd(prefix), math.MaxInt, r.changes)
		if err != nil {
			return nil, err
		}
		for _, found := range rows {
			record, err := r.parseRecord(found.value)
			if err != nil {
				return nil, err
			}
			records = append(records, *record)
		}
	}
	return slices.DeleteFunc(records, func(record blob.Record) bool {
		return record.Purpose == blob.PurposeNone || record.Reference != reference
	}), nil
}
