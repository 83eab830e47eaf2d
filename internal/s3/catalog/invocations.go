package catalog

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// An invocation is one call of an SDK, whose attempts have the same Amz-Sdk-Invocation-Id. It commits at most once, so a retry
// keeps the position of the attempt that has committed. If none has, the call still overlaps every write since its first attempt,
// and may follow them.

const (
	// invocationRetention is the time after a commit for which a retry is recognized.
	invocationRetention = 24 * time.Hour
	// maxRetryInterval exceeds the read timeout and the backoff of the SDKs' defaults.
	maxRetryInterval = 5 * time.Minute
	// lagToleranceSeconds covers the truncation of two dates and two arrival times to seconds.
	lagToleranceSeconds = 2
)

// Invocation identifies an attempt of an SDK's call. It is the zero value if the request has no such headers.
type Invocation struct {
	ID string
	// Attempt counts from 1, and MaxAttempts is its limit. Either is 0 if the request does not state it.
	Attempt, MaxAttempts uint16
}

func (i Invocation) canRetry() bool {
	return i.ID != "" && i.Attempt > 0 && (i.MaxAttempts == 0 || i.Attempt < i.MaxAttempts)
}

// invocationRecord describes the attempt that has committed, or else the last one that was refused for its date.
type invocationRecord struct {
	// recordedAt is in Unix microseconds.
	recordedAt  int64
	isCommitted bool
	// blobID is that of the key's object after the commit, or zero after a deletion.
	blobID blob.ID
	// attempt and lagSeconds describe the refused attempt, and keySequence is the sequence of the write that it met.
	attempt, lagSeconds, keySequence int64
}

func (r *invocationRecord) getColumns() []any {
	return []any{&r.recordedAt, &r.isCommitted, &r.blobID, &r.attempt, &r.lagSeconds, &r.keySequence}
}

// provesClockOffset reports whether order is a retry that arrived after the refusal r, with the same lag. A delay would have
// changed since then, so the lag is the offset of the client's clock, and the client has waited until after the write last.
func (r *invocationRecord) provesClockOffset(order Order, last orderedWrite) bool {
	lagDifference := order.getLagSeconds() - r.lagSeconds
	return int64(order.Invocation.Attempt) > r.attempt && order.Sequence > r.recordedAt && last.Sequence == r.keySequence &&
		max(lagDifference, -lagDifference) <= lagToleranceSeconds
}

// getRecordID returns the same ID for all attempts of the invocation of order to write target, also if its bucket has been created again.
func (target writeTarget) getRecordID(order Order) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %q", target.bucket.Name, target.key, target.part, order.AccessKey, order.Invocation.ID))
	return sum[:16]
}

// findInvocation returns nil if no attempt of the invocation of order has been recorded for target.
func findInvocation(ctx context.Context, source querier, target writeTarget, order Order) (*invocationRecord, error) {
	if order.Invocation.ID == "" {
		return nil, nil
	}
	return queryRow[invocationRecord](ctx, source, nil, `SELECT recorded_at, is_committed, blob_id, attempt, lag_seconds, key_sequence
		FROM invocations WHERE id = $1`, target.getRecordID(order))
}

// checkPrecondition calls check for current, the object of target. It ignores a failure if an attempt of the invocation of order
// has committed, since that attempt has met the precondition, and may have ended it.
func checkPrecondition(ctx context.Context, source querier, target writeTarget, order Order, check Precondition, current *Object) error {
	failure := check(current)
	if failure == nil {
		return nil
	}
	if record, err := findInvocation(ctx, source, target, order); err != nil || record != nil && record.isCommitted {
		return err
	}
	return failure
}

// CheckPrecondition refuses a write of key early, if its commit would refuse it now. check may be nil.
func (c *Catalog) CheckPrecondition(ctx context.Context, bucket *Bucket, key string, order Order, check Precondition) error {
	if check == nil {
		return nil
	}
	current, err := c.FindObject(ctx, bucket, key)
	if err != nil {
		return err
	}
	return checkPrecondition(ctx, c, writeTarget{bucket, key, ""}, order, check, current)
}

// changeBucket runs change in a transaction, unless an attempt of the invocation of order has changed a bucket called name.
func (c *Catalog) changeBucket(ctx context.Context, name string, order Order, change func(*transaction) (isChanged bool, _ error)) error {
	target := writeTarget{bucket: &Bucket{Name: name}} // No object has the empty key.
	return c.runTransaction(ctx, func(t *transaction) error {
		if order.Invocation.ID != "" {
			if err := t.acquireLock("/invocation/"+string(target.getRecordID(order)), false); err != nil {
				return err
			}
		}
		if record, err := findInvocation(t.ctx, t, target, order); err != nil {
			return err
		} else if record != nil {
			return t.requireReplication() // The success depends on that commit.
		}
		if isChanged, err := change(t); !isChanged || err != nil {
			return err
		}
		return t.saveInvocation(target, order, invocationRecord{recordedAt: c.GetLatestTime().UnixMicro(), isCommitted: true})
	})
}

// saveInvocation never replaces the record of a commit.
func (t *transaction) saveInvocation(target writeTarget, order Order, record invocationRecord) error {
	if order.Invocation.ID == "" {
		return nil
	}
	return t.runStatement(`INSERT INTO invocations VALUES ($1, $2, $3, $4, $5, $6, $7) ON CONFLICT (id) DO UPDATE SET
		recorded_at = excluded.recorded_at, is_committed = excluded.is_committed, blob_id = excluded.blob_id, attempt = excluded.attempt,
		lag_seconds = excluded.lag_seconds, key_sequence = excluded.key_sequence WHERE NOT invocations.is_committed`,
		append([]any{target.getRecordID(order)}, record.getColumns()...)...)
}

// dateRefusal is ErrOvertaken for a write that arrived after the one with keySequence, but was signed before it.
type dateRefusal struct{ keySequence int64 }

func (dateRefusal) Error() string { return ErrOvertaken.Error() }
func (dateRefusal) Unwrap() error { return ErrOvertaken }

// recordDateRefusal takes the result err of a write's transaction, and returns its S3 error. It records a dateRefusal for
// provesClockOffset, since that transaction was rolled back.
func (c *Catalog) recordDateRefusal(ctx context.Context, target writeTarget, order Order, err error) error {
	refusal, isRefusal := errors.AsType[dateRefusal](err)
	if !isRefusal {
		return err
	} else if !order.Invocation.canRetry() {
		return ErrOvertaken
	}
	now, err := c.RecordArrival(ctx)
	if err != nil {
		return err
	}
	if err := c.runTransaction(ctx, func(t *transaction) error {
		return t.saveInvocation(target, order, invocationRecord{
			recordedAt: now.Sequence, attempt: int64(order.Invocation.Attempt), lagSeconds: order.getLagSeconds(), keySequence: refusal.keySequence,
		})
	}); err != nil {
		return err
	}
	return ErrOvertaken
}

// deleteExpiredInvocations forgets some of the invocations that were recorded over invocationRetention before now.
func (c *Catalog) deleteExpiredInvocations(ctx context.Context, now time.Time) error {
	const selectExpired = " FROM invocations WHERE recorded_at < $1 ORDER BY recorded_at LIMIT "
	cutoff := now.Add(-invocationRetention).Truncate(expiryStep).UnixMicro()
	if found, err := queryRow[number](ctx, c, nil, "SELECT recorded_at"+selectExpired+"1", cutoff); found == nil {
		return err
	}
	return c.runStatement(ctx, "DELETE FROM invocations WHERE id IN (SELECT id"+selectExpired+"$2"+c.getSkipLockedClause()+")", cutoff, expiryBatchSize)
}
