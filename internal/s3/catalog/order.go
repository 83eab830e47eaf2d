package catalog

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/vanterra/gimbal/internal/blob"
)

// A proxy may hide that a client has abandoned a write, so the writes of a key are ordered by their arrival and their
// signatures' dates. A write with a lower sequence than the key's last one has overlapped it, and may have been abandoned before
// it. So it never commits. Its client, if that still waits, retries it with a new sequence.

const (
	// maxWriteDuration is how long after its arrival a write can commit, and so how long last_writes keeps a row.
	maxWriteDuration = 7 * 24 * time.Hour
	// expiryStep is the least amount by which DeleteExpiredWrites raises the minimum, which briefly blocks all commits.
	expiryStep        = time.Hour
	expiryBatchSize   = 10000
	minSequenceLockID = "/minimum"
	// dateToleranceSeconds exceeds the jitter of a client's dates. The AWS SDK for Go corrects its clock by the Date header of
	// each response, which lags by up to 2 s, so its next request can have an earlier date.
	dateToleranceSeconds = 5
)

var (
	// ErrOvertaken refuses a write that precedes the last one of its key. Clients retry it.
	ErrOvertaken error = s3err.APIError{
		Code: "ServiceUnavailable", HTTPStatusCode: http.StatusServiceUnavailable,
		Description: "A request that arrived later, or has a later X-Amz-Date, has written the key.",
	}
	// ErrWriteExpired refuses a write whose sequence is below the catalog's minimum, or from before a step of its clock.
	ErrWriteExpired error = s3err.APIError{
		Code: "ServiceUnavailable", HTTPStatusCode: http.StatusServiceUnavailable,
		Description: "The request began too long ago, or before a restore of the catalog or a step of its clock.",
	}
)

// Order orders a write among the others of its key.
type Order struct {
	Sequence  int64
	AccessKey string
	// SignedAt is in Unix seconds, or 0 for a presigned request.
	SignedAt   int64
	Invocation Invocation
	// ReceivedAt, if set, is the instance's time directly after RecordArrival.
	ReceivedAt time.Time
	// arrivedAt is Arrival.Time.
	arrivedAt time.Time
}

// GetOrder returns the order of a request with the X-Amz-Date signedAt, which is the zero time if it is presigned.
func (a Arrival) GetOrder(accessKey string, signedAt time.Time) Order {
	return Order{Sequence: a.Sequence, AccessKey: accessKey, SignedAt: max(min(signedAt.Unix(), a.Time.Unix()), 0), arrivedAt: a.Time}
}

// getLagSeconds returns the sum of the request's delay and the time by which its client's clock is slow.
func (o Order) getLagSeconds() int64 { return o.arrivedAt.Unix() - o.SignedAt }

// getDateDifference returns the seconds from the date of last to that of w, or 0 if they do not show an order. The dates of
// different clients count only if w can be retried, since only a retry distinguishes a slow clock from a delay.
func (w writeAttempt) getDateDifference(last orderedWrite) int64 {
	if w.SignedAt == 0 || !w.Invocation.canRetry() && (w.AccessKey != last.AccessKey || last.SignedAt == 0) {
		return 0
	}
	// Both dates have the same cap, in case the catalog's clock has stepped back.
	difference := w.SignedAt - min(cmp.Or(last.SignedAt, time.UnixMicro(last.Sequence).Unix()), w.arrivedAt.Unix())
	arrivalGap := time.Duration(w.Sequence-last.Sequence) * time.Microsecond
	switch {
	case max(difference, -difference) > dateToleranceSeconds:
		return difference
	case w.isPublication && last.kind&creationFlag != 0:
		return 0 // The key has had no other object, and no withdrawal.
	case difference <= 0 && w.getLagSeconds() > dateToleranceSeconds && arrivalGap > dateToleranceSeconds*time.Second:
		return -1 // No jitter explains that w arrives so long after last, without a later date.
	}
	return 0
}

// writeKind says how the result of a write depends on the key's object. The values are stored.
type writeKind int

const (
	// dependentWrite has a precondition, copies its own key or changes an ACL.
	dependentWrite writeKind = iota
	// overwrite replaces or deletes any object in the same way.
	overwrite
	// privacyKeepingOverwrite is public unless it replaces a private object.
	privacyKeepingOverwrite
	// creationFlag is added to the kind of a write whose key had neither an object nor a last write.
	creationFlag writeKind = 1 << 4
)

// writeTarget is a key, or its part if part is not empty.
type writeTarget struct {
	bucket    *Bucket
	key, part string
}

type orderedWrite struct {
	Order
	kind writeKind
}

func (w *orderedWrite) getColumns() []any {
	return []any{&w.Sequence, &w.AccessKey, &w.SignedAt, (*int)(&w.kind)}
}

// findLastWrite returns the zero value if the key or part has none.
func findLastWrite(ctx context.Context, source querier, target writeTarget) (orderedWrite, error) {
	last, err := queryRow[orderedWrite](ctx, source, nil, `SELECT sequence, access_key, signed_at, kind FROM last_writes
		WHERE bucket_id = $1 AND object_key = $2 AND part = $3`, target.bucket.ID, target.key, target.part)
	if last == nil {
		return orderedWrite{}, err
	}
	return *last, nil
}

// writeAttempt is a write whose transaction has locked its target.
type writeAttempt struct {
	orderedWrite
	// blobID is that of the target after the write, or zero after a deletion.
	blobID blob.ID
	// replacesObject is set if the target has an object.
	replacesObject bool
	// isPublication is set if the write publishes whatever content its key has. baseSequence is Write.BaseSequence.
	isPublication bool
	baseSequence  *int64
	// canSkip reports whether the write has had its effect through the last one, which has overtaken it. It is called only if
	// neither is a dependentWrite.
	canSkip func(last writeKind) bool
}

// followsOtherWrite reports whether w depends on the state of its key at an earlier request, and last has changed that.
// wasRefused means that an attempt was dated before a write of the key. It has preceded that write, unless hasClockOffset.
func (w writeAttempt) followsOtherWrite(last orderedWrite, wasRefused, hasClockOffset bool) bool {
	switch {
	case w.baseSequence != nil && last.Sequence > *w.baseSequence:
		return true
	case !w.isPublication:
		return false
	case wasRefused:
		return !hasClockOffset
	case !w.Invocation.canRetry() && w.getDateDifference(last) < 0:
		return true // After ErrOvertaken, its client could repeat it as a new call.
	}
	// An earlier attempt that left no record may have preceded any recent write, except the one that created the key.
	retryDuration := time.Duration(max(w.Invocation.Attempt, 1)-1) * maxRetryInterval
	return last.Sequence > w.Sequence || last.kind&creationFlag == 0 && last.Sequence > w.Sequence-retryDuration.Microseconds()
}

// orderWrite records write as the last one of target, reports that it succeeds without changing target, or refuses it.
func (t *transaction) orderWrite(target writeTarget, write writeAttempt) (isSkipped bool, _ error) {
	if err := t.checkOrder(write.Order); err != nil {
		return false, err
	}
	record, err := findInvocation(t.ctx, t, target, write.Order)
	switch {
	case err != nil:
		return false, err
	case record != nil && record.isCommitted && record.blobID != write.blobID:
		return false, ErrObjectChanged // The response would describe other content than was committed.
	case record != nil && record.isCommitted:
		return true, t.requireReplication() // The success depends on that commit.
	}
	last, err := findLastWrite(t.ctx, t, target)
	if err != nil {
		return false, err
	}
	hasClockOffset := record != nil && record.provesClockOffset(write.Order, last)
	if hasClockOffset {
		write.SignedAt = write.arrivedAt.Unix()
	}
	isEarlier, dateDifference, lastKind := write.Sequence < last.Sequence, write.getDateDifference(last), last.kind&^creationFlag
	switch {
	case write.followsOtherWrite(last, record != nil, hasClockOffset):
		return false, ErrObjectChanged // A retry could undo a withdrawal, or publish a replacement.
	case isEarlier && dateDifference <= 0 && write.kind != dependentWrite && lastKind != dependentWrite && write.canSkip(lastKind):
		isSkipped, err = true, t.requireReplication() // The success depends on the commit of last.
	case isEarlier:
		return false, ErrOvertaken
	case dateDifference < 0:
		return false, dateRefusal{last.Sequence}
	default:
		if last.Sequence == 0 && !write.replacesObject {
			write.kind |= creationFlag
		}
		err = t.saveLastWrite(target, write.orderedWrite)
	}
	if err != nil {
		return false, err
	}
	return isSkipped, t.saveInvocation(target, write.Order, invocationRecord{
		recordedAt: t.catalog.GetLatestTime().UnixMicro(), isCommitted: true, blobID: write.blobID,
	})
}

func (t *transaction) saveLastWrite(target writeTarget, write orderedWrite) error {
	return t.runStatement(`INSERT INTO last_writes VALUES ($1, $2, $3, $4, $5, $6, $7)
		ON CONFLICT (bucket_id, object_key, part) DO UPDATE SET sequence = excluded.sequence,
		access_key = excluded.access_key, signed_at = excluded.signed_at, kind = excluded.kind`,
		append([]any{target.bucket.ID, target.key, target.part}, write.getColumns()...)...)
}

// checkSequence refuses a sequence below the minimum, which then stays unchanged until t ends.
func (t *transaction) checkSequence(sequence int64) error {
	return t.checkOrder(Order{Sequence: sequence})
}

// checkOrder is checkSequence, and also refuses a request during which the catalog's clock has stepped back.
func (t *transaction) checkOrder(order Order) error {
	if err := t.acquireLock(minSequenceLockID, true); err != nil {
		return err
	}
	_, err := queryRow[number](t.ctx, t, ErrWriteExpired,
		"SELECT id FROM catalog_state WHERE min_sequence <= $1 AND "+t.catalog.getClockExpression()+" >= $2", order.Sequence, order.getMinClock())
	return err
}

// RaiseMinSequence returns once no write with a lower sequence can commit. It never lowers the minimum.
func (c *Catalog) RaiseMinSequence(ctx context.Context, sequence int64) error {
	return c.runTransaction(ctx, func(t *transaction) error { return t.raiseMinSequence(sequence) })
}

func (t *transaction) raiseMinSequence(sequence int64) error {
	if err := t.acquireLock(minSequenceLockID, false); err != nil {
		return err
	}
	if err := t.runStatement("UPDATE catalog_state SET min_sequence = $1 WHERE min_sequence < $1", sequence); err != nil {
		return err
	}
	return t.requireReplication()
}

// DeleteExpiredWrites forgets some of the last writes that arrived over maxWriteDuration before now, and refuses any
// write that they could have overtaken. It also forgets expired invocations.
func (c *Catalog) DeleteExpiredWrites(ctx context.Context, now time.Time) error {
	if err := c.deleteExpiredInvocations(ctx, now); err != nil {
		return err
	}
	cutoff := now.Add(-maxWriteDuration).Truncate(expiryStep).UnixMicro()
	minSequence, err := queryRow[number](ctx, c, nil, `SELECT min_sequence FROM catalog_state
		WHERE (SELECT min(sequence) FROM last_writes) < $1`, cutoff)
	if minSequence == nil {
		return err
	} else if int64(*minSequence) < cutoff {
		if err := c.RaiseMinSequence(ctx, cutoff); err != nil {
			return err
		}
	}
	return c.runStatement(ctx, `DELETE FROM last_writes WHERE sequence < $1 AND (bucket_id, object_key, part) IN (
		SELECT bucket_id, object_key, part FROM last_writes WHERE sequence < $1 ORDER BY sequence LIMIT $2)
		AND (SELECT min_sequence FROM catalog_state) >= $1`, cutoff, expiryBatchSize)
}
