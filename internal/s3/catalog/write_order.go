package catalog

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"time"

	"github.com/versity/versitygw/s3err"
)

// A proxy may hide that a client has abandoned a write, so the concurrent writes of a key are ordered by their arrival.
// An overwrite is a write or deletion that does not depend on the key's object. A write is obsolete once an overwrite with
// a higher Sequence has committed. If it is an overwrite itself, it then succeeds without effect, as if it had committed
// immediately before that one.
//
// That is linearizable with any clocks, because a Sequence exceeds those of all overwrites that committed before
// RecordArrival. The clocks only decide which of two concurrent writes remains.

const (
	// overwriteRetention is how long an overwrite makes earlier writes obsolete.
	overwriteRetention = time.Hour
	// overwriteDeletionLimit exceeds the number of keys that an instance writes between two calls of DeleteExpiredOverwrites.
	overwriteDeletionLimit = 10000
)

var errConditionalConflict error = s3err.APIError{
	Code: "ConditionalRequestConflict", Description: "A later request has written or deleted the key during this conditional request.",
	HTTPStatusCode: http.StatusConflict,
}

// WriteOrder orders a write among the others of its key. A write with the zero value is never obsolete, and makes none so.
type WriteOrder struct {
	// Sequence is at least the request's arrival time, in Unix nanoseconds.
	Sequence    int64
	IsOverwrite bool
}

// Arrival describes the start of a request.
type Arrival struct {
	time time.Time
	// maxSequence is at least the Sequence of each overwrite of any key that had committed by then.
	maxSequence int64
}

// RecordArrival returns the Arrival of a request that begins now. Later overwrites do not raise its Sequence, however long it
// takes to reach GetWriteOrder. If the query fails, they do.
func (c *Catalog) RecordArrival(ctx context.Context) Arrival {
	arrival := Arrival{time.Now(), math.MaxInt64}
	if sequence, err := queryRow[number](ctx, c, nil, "SELECT coalesce(max(sequence), 0) FROM overwrites"); err == nil {
		arrival.maxSequence = int64(*sequence)
	}
	return arrival
}

// GetWriteOrder returns the order of a write of key whose request has arrival.
func (c *Catalog) GetWriteOrder(ctx context.Context, bucket *Bucket, key string, arrival Arrival, isOverwrite bool) (WriteOrder, error) {
	latest, err := getOverwriteSequence(ctx, c, bucket, key)
	return WriteOrder{max(arrival.time.UnixNano(), min(latest, arrival.maxSequence)+1), isOverwrite}, err
}

// IsObsolete reports whether an overwrite of key with a higher Sequence than order has committed.
func (c *Catalog) IsObsolete(ctx context.Context, bucket *Bucket, key string, order WriteOrder) (bool, error) {
	latest, err := getOverwriteSequence(ctx, c, bucket, key)
	return latest > order.Sequence, err
}

// getOverwriteSequence returns the Sequence of the latest overwrite of key, or 0.
func getOverwriteSequence(ctx context.Context, source querier, bucket *Bucket, key string) (int64, error) {
	sequence, err := queryRow[number](ctx, source, nil,
		"SELECT sequence FROM overwrites WHERE bucket_id = $1 AND object_key = $2", bucket.ID, key)
	if sequence == nil {
		return 0, err
	}
	return int64(*sequence), nil
}

// orderWrite reports whether a write is obsolete, and otherwise records it if it is an overwrite.
func (t *transaction) orderWrite(bucket *Bucket, key string, order WriteOrder) (isObsolete bool, _ error) {
	if order.Sequence == 0 || len(key) > MaxKeySize { // Such a key has no object, and may exceed the limit of an index.
		return false, nil
	}
	if latest, err := getOverwriteSequence(t.ctx, t, bucket, key); err != nil {
		return false, err
	} else if latest > order.Sequence {
		return true, t.requireReplication() // A success depends on the commit of the later overwrite.
	} else if !order.IsOverwrite {
		return false, nil
	}
	return false, t.runStatement(`INSERT INTO overwrites VALUES ($1, $2, $3)
		ON CONFLICT (bucket_id, object_key) DO UPDATE SET sequence = excluded.sequence`, bucket.ID, key, order.Sequence)
}

// skipPut ends the obsolete write of object, and makes its reference due. One that is no overwrite fails.
func (t *transaction) skipPut(bucket *Bucket, object *Object, check Precondition) error {
	if object.Order.IsOverwrite {
		object.IsSkipped = true
		return t.runStatement("UPDATE unused_references SET is_claimed = TRUE, due_at = $1 WHERE reference = $2", time.Now(), object.Reference)
	}
	current, err := findObject(t.ctx, t, bucket, object.Key)
	if err != nil {
		return err
	}
	return cmp.Or(check(current), errConditionalConflict)
}

// skipDeletion ends an obsolete deletion. One that is no overwrite fails if key has an object.
func (t *transaction) skipDeletion(bucket *Bucket, key string, order WriteOrder, check Precondition) error {
	current, err := findObject(t.ctx, t, bucket, key)
	if current == nil || order.IsOverwrite {
		return err
	}
	return cmp.Or(check(current), errConditionalConflict)
}

// DeleteExpiredOverwrites removes records that are older than overwriteRetention.
func (c *Catalog) DeleteExpiredOverwrites(ctx context.Context) error {
	return c.runStatement(ctx, `DELETE FROM overwrites WHERE sequence < $1 AND (bucket_id, object_key) IN (
		SELECT bucket_id, object_key FROM overwrites WHERE sequence < $1 ORDER BY sequence LIMIT $2)`,
		time.Now().Add(-overwriteRetention).UnixNano(), overwriteDeletionLimit)
}
