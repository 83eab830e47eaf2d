package wire

import (
	"cmp"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// oldRecords holds the votes' records below the floor. A lying node can show one whose tombstone has been dropped. Every
// honest shard has each certified one or a higher record, and that outranks all deleted ones. So they count once f + 1
// shards have voted with any record of the reference.
type oldRecords struct {
	record, liveRecord *blob.Record
	holders            committee.ShardSet
}

// isObsolete reports whether no honest node votes with record. One may keep the tombstone of a reference without a name.
func (t *Tally) isObsolete(record *blob.Record) bool {
	return t.Committee.IsOld(record) && record.IsTombstone() && (record.Reference.Name != "" || record.Reference.IsLegacy())
}

func (t *Tally) addOldRecord(record *blob.Record) {
	if !t.isObsolete(record) {
		t.old.record, t.old.liveRecord = t.selectHighestRecords(t.old.record, t.old.liveRecord, record)
		t.addHolders(committee.ShardSet{})
	}
}

// addHolders counts authoritative shards that have voted with a record.
func (t *Tally) addHolders(shards committee.ShardSet) {
	if t.old.holders = t.old.holders.Union(shards); t.old.holders.Count() >= t.Committee.Params.GetDecodeThreshold() {
		t.raiseRecords(t.old.record)
		t.raiseRecords(t.old.liveRecord)
	}
}

// GetShownRecord is Record, or else an old record that too few shards have supported so far.
func (t *Tally) GetShownRecord() *blob.Record { return cmp.Or(t.Record, t.old.record) }

// inheritRecords takes over the records and bounds of the tally of an earlier epoch, unless they are old.
func (t *Tally) inheritRecords(earlier *Tally) {
	for _, record := range []*blob.Record{earlier.Record, earlier.LiveRecord} {
		if record != nil && !t.Committee.IsOld(record) {
			t.raiseRecords(record)
		}
	}
	if floor := t.Committee.Era.GetFloor(); earlier.TrustedMinRank >= floor {
		t.MinRank, t.TrustedMinRank = earlier.MinRank, earlier.TrustedMinRank
	}
}
