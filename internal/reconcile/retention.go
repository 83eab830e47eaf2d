package reconcile

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/store"
)

const (
	// expiryGrace is how long both clocks must be past a blob's expiry before its pairs are deleted.
	expiryGrace = 30 * time.Second
	// recordGrace is the same for its record. It is long, because a record that two wrong clocks
	// remove causes a false 404, and is cheap to keep.
	recordGrace = 7 * 24 * time.Hour
)

// retention decides which pairs are still needed.
type retention struct {
	now            time.Time
	epochStartTime time.Time
	pendingTimeout time.Duration
}

func (r *Reconciler) getRetention(current *roles) retention {
	return retention{
		now: r.config.Now(), epochStartTime: current.view.Committee.StartTime,
		pendingTimeout: r.config.PendingTimeout,
	}
}

// isRetained reports whether record requires its pairs to be kept. Expiry needs both the local
// clock and the signed committee (invariant I4).
func (t retention) isRetained(record *blob.Record) bool {
	if record == nil || record.IsTombstone() {
		return false
	}
	return !t.isExpired(record, expiryGrace)
}

func (t retention) isExpired(record *blob.Record, grace time.Duration) bool {
	return record.IsExpired(t.now.Add(-grace)) && record.IsExpired(t.epochStartTime.Add(-grace))
}

// isObsolete reports whether an index can do without record. Only generation 0 qualifies: whatever it
// supersedes has expired too, so an old disk can bring back nothing that matters. The committee's start
// time makes all nodes drop a record in the same epoch, which keeps their digests equal.
func (t retention) isObsolete(record *blob.Record) bool {
	return record != nil && record.Generation == 0 && t.isExpired(record, recordGrace)
}

// isDeleted reports whether a tombstone covers pair. No later record can need that pair without
// a new upload, so it can be deleted even if the index is not fresh.
func isDeleted(record *blob.Record, pair store.Pair) bool {
	return record != nil && record.IsTombstone() && pair.Generation < record.Generation
}

// isCollectable reports whether pair has expired or was never committed. The index must be fresh
// before it is deleted, since this node may have missed a commit or an extension.
func (t retention) isCollectable(record *blob.Record, pair store.Pair) bool {
	if t.isRetained(record) {
		return false
	}
	// A pair that was written after the expiry belongs to a new upload, so it is pending.
	isPending := record == nil || !record.IsLive(pair.UpdatedAt.Add(-expiryGrace))
	return !isPending || t.now.Sub(pair.UpdatedAt).Abs() >= t.pendingTimeout
}
