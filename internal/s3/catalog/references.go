package catalog

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/vanterra/gimbal/internal/blob"
)

// ErrReservationExpired means that the deletion of an object's reference began before the object was committed.
var ErrReservationExpired = s3err.APIError{
	Code: "ServiceUnavailable", Description: "The reservation of the object's reference has expired.",
	HTTPStatusCode: http.StatusServiceUnavailable,
}

// Reference names a reference in the cluster.
type Reference struct {
	Name   string
	BlobID blob.ID
	Owner  string
}

func (r *Reference) getColumns() []any { return []any{&r.Name, &r.BlobID, &r.Owner} }

// ReserveReference queues the deletion of the reference of object for after timeout. Committing object cancels that.
// A public object also gets a lease. For a change of visibility, it fails if the object has been deleted or replaced, or a later change has committed.
func (c *Catalog) ReserveReference(ctx context.Context, bucket *Bucket, object *Object, timeout time.Duration) error {
	insertRows := func(t *transaction) error {
		if err := t.queueReference(Reference{object.Reference, object.BlobID, bucket.Owner}, timeout); err != nil {
			return err
		}
		if object.IsPublic {
			if err := t.createPublicationLease(object); err != nil {
				return err
			}
		}
		return t.runStatement("INSERT INTO reservations VALUES ($1, $2, $3, $4, $5, FALSE)",
			object.Reference, &object.BlobID, bucket.ID, object.Key, object.IsPublic)
	}
	_, number := object.splitReference()
	if number == 0 {
		return c.runTransaction(ctx, insertRows)
	}
	return c.changeKey(ctx, bucket, object.Key, func(t *transaction) error {
		if latest, err := findObject(t.ctx, t, bucket, object.Key); err != nil {
			return err
		} else if !object.hasSameOrigin(latest) {
			return ErrObjectChanged
		} else if _, latestNumber := latest.splitReference(); latestNumber > number {
			return ErrObjectChanged // ReplaceReference has queued the deletion of this reference.
		}
		return insertRows(t)
	})
}

// The priorities of public deletions. One request can delete a thousand objects, but withdraw only one.
const (
	withdrawalPriority = iota
	publicDeletionPriority
	// retryPriorityOffset is added to the priority of a deletion that has failed.
	retryPriorityOffset
)

// prioritizeDeletion makes ClaimReferences prefer a queued reference, which is or may be public.
func (t *transaction) prioritizeDeletion(name string, priority int) error {
	return t.runStatement(`INSERT INTO public_deletions
		SELECT reference, blob_id, owner, due_at, $1 FROM unused_references WHERE reference = $2
		ON CONFLICT (reference, blob_id) DO UPDATE SET priority = excluded.priority`, priority, name)
}

func (t *transaction) queueReference(reference Reference, delay time.Duration) error {
	return t.runStatement("INSERT INTO unused_references VALUES ($1, $2, $3, $4, FALSE)",
		append(reference.getColumns(), time.Now().Add(delay))...)
}

// CancelReservation makes a reserved reference due now. It does nothing if the object was committed.
func (c *Catalog) CancelReservation(ctx context.Context, name string) error {
	return c.runStatement(ctx, "UPDATE unused_references SET due_at = $1 WHERE reference = $2", time.Now(), name)
}

// supersedeReservations makes each unfinished write of key confirm its caller again before it commits.
func (t *transaction) supersedeReservations(bucket *Bucket, key string) error {
	return t.runStatement(`UPDATE reservations SET is_superseded = TRUE
		WHERE bucket_id = $1 AND object_key = $2 AND NOT is_superseded AND NOT (
			SELECT is_claimed FROM unused_references WHERE reference = reservations.reference)`, bucket.ID, key)
}

// expirePublicReservations gives the unfinished public writes of the key and blob of current DeletionDelay to commit. So
// the reference of a killed one keeps the blob public no longer than that of current.
func (t *transaction) expirePublicReservations(bucket *Bucket, current *Object) error {
	return t.runStatement(`UPDATE unused_references SET due_at = $1 WHERE due_at > $1 AND `+isPublicReservation,
		time.Now().Add(t.catalog.DeletionDelay), &current.BlobID, bucket.ID, current.Key)
}

// minCommitTime is how long limitPublicReservations leaves a concurrent write, whatever DeletionDelay is.
const minCommitTime = 5 * time.Second

// limitPublicReservations is expirePublicReservations for the writes of any blob to key, except those of a backup.
func (t *transaction) limitPublicReservations(bucket *Bucket, key string) error {
	return t.runStatement(`UPDATE unused_references SET due_at = $1 WHERE due_at > $1 AND due_at < $2 AND `+isPublicReservationOfKey,
		time.Now().Add(max(t.catalog.DeletionDelay, minCommitTime)), neverDue, bucket.ID, key)
}

// isPublicReservation selects the unused references of the unfinished public writes of blob $2 to key $4 of bucket $3.
const isPublicReservation = "blob_id = $2 AND " + isPublicReservationOfKey

const isPublicReservationOfKey = `NOT is_claimed AND reference IN (
	SELECT reference FROM reservations WHERE bucket_id = $3 AND object_key = $4 AND is_public)`

// ListKeysWithDueReferences returns the keys of the owners who have a reference whose deletion is due. Their
// retained tokens come last, as keys with an empty AccessKey.
func (c *Catalog) ListKeysWithDueReferences(ctx context.Context) ([]Key, error) {
	return queryRows[Key](ctx, c, `SELECT * FROM (`+selectKeys+`
		UNION ALL SELECT $2, $2, owner, token, deleted_at FROM retained_tokens) AS candidates
		WHERE (SELECT min(due_at) FROM unused_references WHERE unused_references.owner = candidates.owner) <= $1
		ORDER BY access_key DESC`, time.Now(), "")
}

// isMarkedReferenceDue is a subquery, because a join may be planned as a scan of the owner's whole backlog.
const isMarkedReferenceDue = `(SELECT owner = $2 AND due_at <= $3 FROM unused_references
	WHERE reference = marked.reference AND blob_id = marked.blob_id)`

func selectPublicDeletions(priority int, direction, limit string) string {
	return fmt.Sprintf(`SELECT reference, blob_id FROM public_deletions AS marked
		WHERE owner = $2 AND priority = %d AND due_at <= $3 AND %s ORDER BY due_at %s LIMIT %s`,
		priority, isMarkedReferenceDue, direction, limit)
}

// claimOrder selects up to $4 references of the owner $2 that are due at $3: unfinished public writes, withdrawals, public
// deletions, and then any. Retries get half of the remaining limit, so that a failed partition cannot fill every batch.
// The latest public deletions get a quarter, so that one which follows a backlog does not wait for all of it.
var claimOrder = []string{
	"SELECT reference, blob_id FROM reservations AS marked WHERE is_public AND " + isMarkedReferenceDue + " LIMIT $4",
	selectPublicDeletions(withdrawalPriority, "ASC", "$4"),
	selectPublicDeletions(withdrawalPriority+retryPriorityOffset, "ASC", "$4 / 2"),
	selectPublicDeletions(publicDeletionPriority, "DESC", "$4 / 4"),
	selectPublicDeletions(publicDeletionPriority, "ASC", "$4"),
	selectPublicDeletions(publicDeletionPriority+retryPriorityOffset, "ASC", "$4 / 2"),
	"SELECT reference, blob_id FROM unused_references WHERE owner = $2 AND due_at <= $3 ORDER BY due_at LIMIT $4",
}

// maxPublicRetryDelay bounds how long the crash of a collector keeps a blob public. A repeated deletion is harmless.
const maxPublicRetryDelay = 5 * time.Second

// ClaimReferences returns up to limit references of owner whose deletion is due, the public ones first. No object can be
// committed with them any more. Unless ForgetReferences is called, they are due again after retryDelay, and the public
// ones after at most maxPublicRetryDelay.
func (c *Catalog) ClaimReferences(
	ctx context.Context, owner string, limit int, retryDelay time.Duration,
) ([]Reference, error) {
	var claimed []Reference
	err := c.runTransaction(ctx, func(t *transaction) error {
		if err := t.acquireLock("/collector", false); err != nil {
			return err
		}
		claimed = nil
		now := time.Now()
		for i, selection := range claimOrder {
			delay := retryDelay
			if i < len(claimOrder)-1 {
				delay = min(delay, maxPublicRetryDelay)
			}
			references, err := queryRows[Reference](t.ctx, t, `UPDATE unused_references SET is_claimed = TRUE, due_at = $1
				WHERE (reference, blob_id) IN (`+selection+`) RETURNING reference, blob_id, owner`,
				now.Add(delay), owner, now, limit-len(claimed))
			if err != nil {
				return err
			}
			claimed = append(claimed, references...)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return claimed, nil
}

// ForgetReferences records that the cluster has deleted references.
func (c *Catalog) ForgetReferences(ctx context.Context, references []Reference) error {
	return c.changeClaims(ctx, references, func(t *transaction, r Reference) error {
		return t.runStatement("DELETE FROM unused_references WHERE reference = $1 AND blob_id = $2", r.Name, &r.BlobID)
	})
}

// DeferReferences records that the deletion of references has failed, and makes them due after retryDelay.
func (c *Catalog) DeferReferences(ctx context.Context, references []Reference, retryDelay time.Duration) error {
	dueAt := time.Now().Add(retryDelay)
	return c.changeClaims(ctx, references, func(t *transaction, r Reference) error {
		const condition = " WHERE reference = $2 AND blob_id = $3"
		if err := t.runStatement("UPDATE unused_references SET due_at = $1"+condition, dueAt, r.Name, &r.BlobID); err != nil {
			return err
		}
		return t.runStatement("UPDATE public_deletions SET due_at = $1, priority = priority % $4 + $4"+condition,
			dueAt, r.Name, &r.BlobID, retryPriorityOffset)
	})
}

func (c *Catalog) changeClaims(ctx context.Context, references []Reference, change func(*transaction, Reference) error) error {
	if len(references) == 0 {
		return nil
	}
	return c.runTransaction(ctx, func(t *transaction) error {
		err := t.acquireLock("/collector", false)
		for i := 0; i < len(references) && err == nil; i++ {
			err = change(t, references[i])
		}
		return err
	})
}

// IsDeletionQueued reports whether the reference called name is reserved or awaits deletion. That includes neverDue.
func (c *Catalog) IsDeletionQueued(ctx context.Context, name string) (bool, error) {
	dueAt, err := queryRow[number](ctx, c, nil, "SELECT due_at FROM unused_references WHERE reference = $1", name)
	return dueAt != nil, err
}

// CountUnusedReferences returns the number of references that are reserved or await deletion.
func (c *Catalog) CountUnusedReferences(ctx context.Context) (int64, error) {
	rowCount, err := queryRow[number](ctx, c, nil, "SELECT count(*) FROM unused_references WHERE due_at < $1", neverDue)
	if err != nil {
		return 0, err
	}
	return int64(*rowCount), nil
}
