package gc

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
)

const (
	// expiryGrace is how long both clocks must be past a blob's expiry before its pairs are deleted.
	expiryGrace = 30 * time.Second
	// recordGrace is the same for its record. It is long, because a record that two wrong clocks
	// remove causes a false 404, and is cheap to keep.
	recordGrace = 7 * 24 * time.Hour
)

// Retention decides which pairs are still needed.
type Retention struct {
	now            time.Time
	epochStartTime time.Time
	pendingTimeout time.Duration
	// startTime is the wall clock time from which pendingWrites is complete.
	startTime time.Time
	// keepsFirstGeneration means that eras have begun, and that generation 0 is not yet old.
	keepsFirstGeneration bool
}

// GetRetention returns the decisions at the present time.
func (c *Collector) GetRetention(current *assignment.Roles) Retention {
	policy := Retention{
		now: c.Now(), epochStartTime: current.View.Committee.StartTime,
		pendingTimeout: c.pendingTimeout, startTime: c.pending.startTime,
		keepsFirstGeneration: !current.View.Committee.EraStartTime.IsZero() && current.View.Committee.Era.GetFloor() == 0,
	}
	for {
		known := c.maxExpiryTime.Load()
		if policy.getExpiryTime() <= known || c.maxExpiryTime.CompareAndSwap(known, policy.getExpiryTime()) {
			return policy
		}
	}
}

// DetectClockReversal reports, once, that a clock has gone back so far that a pair which an earlier Retention gave up
// may belong to a live blob.
func (c *Collector) DetectClockReversal(current *assignment.Roles) bool {
	known := c.maxExpiryTime.Load()
	expiryTime := c.GetRetention(current).getExpiryTime()
	return known-expiryTime >= expiryGrace.Milliseconds() && c.maxExpiryTime.CompareAndSwap(known, expiryTime)
}

// IsRetained reports whether record requires its pairs to be kept. Expiry needs both the local
// clock and the signed committee (invariant I4).
func (t Retention) IsRetained(record *blob.Record) bool {
	if record == nil || record.IsTombstone() {
		return false
	}
	return !t.isExpired(record, expiryGrace)
}

func (t Retention) isExpired(record *blob.Record, grace time.Duration) bool {
	return record.IsExpired(t.now.Add(-grace)) && record.IsExpired(t.epochStartTime.Add(-grace))
}

// IsLocallyExpired reports whether record is past its expiry and the grace period by the local clock alone.
func (t Retention) IsLocallyExpired(record *blob.Record) bool {
	return record.IsExpired(t.now.Add(-expiryGrace))
}

// getExpiryTime returns the Unix milliseconds that both clocks have reached.
func (t Retention) getExpiryTime() int64 { return min(t.now.UnixMilli(), t.epochStartTime.UnixMilli()) }

// getNextExpiry returns the first time above after, in Unix milliseconds, at which record stops being retained or
// may become obsolete. It returns blob.NoExpiry if there is none.
func getNextExpiry(record *blob.Record, after int64) int64 {
	if record == nil || record.ExpiresAt > blob.NoExpiry-recordGrace.Milliseconds() {
		return blob.NoExpiry
	}
	if collectAt := record.ExpiresAt + expiryGrace.Milliseconds(); collectAt > after && !record.IsTombstone() {
		return collectAt
	}
	if obsoleteAt := record.ExpiresAt + recordGrace.Milliseconds(); obsoleteAt > after {
		return obsoleteAt
	}
	return blob.NoExpiry
}

// IsObsolete reports whether an index can do without record, whatever the other indexes hold. The committee's start
// time makes all nodes drop a record in the same epoch, which keeps their digests equal.
func (t Retention) IsObsolete(record *blob.Record) bool {
	return record != nil && t.canBecomeObsolete(record) && t.isExpired(record, recordGrace)
}

// canBecomeObsolete selects generation 0 and the records with a purpose: whatever they supersede has expired too, so an
// old disk can bring back nothing that matters. Until generation 0 is old, a node may hide a failed renewal of it, and the
// expired record is a private upload's only evidence of that.
func (t Retention) canBecomeObsolete(record *blob.Record) bool {
	return record.Generation == 0 && !t.keepsFirstGeneration || record.Purpose != blob.PurposeNone
}

// isCollectable reports whether no reference keeps pair, given the record that would keep it longest. Before it is
// deleted, pendingWrites must agree and the index must be fresh, since this node may have missed a commit.
func (t Retention) isCollectable(record *blob.Record, pair store.Pair) bool {
	return !t.IsRetained(record) && t.getPendingTime(record, pair) <= 0
}

// getPendingTime returns how much longer pair, which record does not retain, may belong to a write that pendingWrites
// does not list.
func (t Retention) getPendingTime(record *blob.Record, pair store.Pair) time.Duration {
	remaining := t.pendingTimeout - t.now.Sub(pair.UpdatedAt).Abs()
	if record == nil {
		return remaining
	}
	if pair.UpdatedAt.After(t.startTime) || record.IsLive(pair.UpdatedAt.Add(-expiryGrace)) {
		return 0
	}
	// A restart forgets the pending writes, so an earlier pair that no live record explains waits for a commit.
	return min(remaining, pendingCommitTimeout-t.now.Sub(t.startTime).Abs())
}
