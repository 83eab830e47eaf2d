package reconcile

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/store"
)

// expiryGrace is how long both clocks must be past a blob's expiry before its pairs are deleted.
const expiryGrace = 30 * time.Second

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
	return !record.IsExpired(t.now.Add(-expiryGrace)) || !record.IsExpired(t.epochStartTime.Add(-expiryGrace))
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
	isPending := record == nil || record.IsTombstone() || record.IsExpired(pair.UpdatedAt.Add(-expiryGrace))
	return !isPending || t.now.Sub(pair.UpdatedAt).Abs() >= t.pendingTimeout
}
