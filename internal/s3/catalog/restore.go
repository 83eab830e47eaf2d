package catalog

import (
	"context"
	"math"
	"time"
)

// neverDue is the due_at of a public reservation of a backup. Only a withdrawal or deletion of its key and blob makes it due.
const neverDue int64 = math.MaxInt64

// FinishRestore cancels the deletion of all reserved references. In a backup, they belong to writes that may have been
// acknowledged since. It also marks the catalog and all keys and buckets as restored.
func (c *Catalog) FinishRestore(ctx context.Context) error {
	return c.runTransaction(ctx, func(t *transaction) error {
		const condition = " WHERE NOT is_claimed AND reference IN (SELECT reference FROM reservations WHERE is_public = $1)"
		if err := t.runStatement("DELETE FROM unused_references"+condition, false); err != nil {
			return err
		}
		if err := t.runStatement("UPDATE unused_references SET due_at = $2"+condition, true, neverDue); err != nil {
			return err
		}
		if err := t.runStatement("INSERT INTO restores VALUES ($1)", time.Now()); err != nil {
			return err
		}
		if err := t.runStatement(`INSERT INTO restored_buckets SELECT id, $1 FROM buckets WHERE TRUE
			ON CONFLICT (bucket_id) DO UPDATE SET checked_key = excluded.checked_key`, ""); err != nil {
			return err
		}
		return t.runStatement("INSERT INTO restored_keys SELECT access_key FROM access_keys WHERE TRUE ON CONFLICT DO NOTHING")
	})
}

// IsRestored reports whether FinishRestore has ever run on the catalog.
func (c *Catalog) IsRestored(ctx context.Context) (bool, error) {
	found, err := queryRow[number](ctx, c, nil, "SELECT finished_at FROM restores LIMIT 1")
	return found != nil, err
}

// recordDeletedObject marks the queued reference of object, if the catalog has ever been restored.
func (t *transaction) recordDeletedObject(object *Object) error {
	return t.runStatement("INSERT INTO deleted_objects SELECT $1, $2, $3 FROM restores LIMIT 1",
		object.Reference, &object.BlobID, object.ReferenceNumber)
}

// FindDeletedObject returns the object of a restored catalog whose last reference was reference, or nil. The result has
// only BlobID, Reference and ReferenceNumber.
func (c *Catalog) FindDeletedObject(ctx context.Context, reference Reference) (*Object, error) {
	found, err := queryRow[number](ctx, c, nil,
		"SELECT reference_number FROM deleted_objects WHERE reference = $1 AND blob_id = $2", reference.Name, &reference.BlobID)
	if found == nil {
		return nil, err
	}
	return &Object{BlobID: reference.BlobID, Reference: reference.Name, Details: Details{ReferenceNumber: int(*found)}}, nil
}

// ForgetDeletedObject records that the later references of the object of FindDeletedObject are queued.
func (c *Catalog) ForgetDeletedObject(ctx context.Context, reference Reference) error {
	return c.runStatement(ctx, "DELETE FROM deleted_objects WHERE reference = $1 AND blob_id = $2", reference.Name, &reference.BlobID)
}

// QueueLaterReferences makes the references of a deleted object due now, up to referenceCount after its ReferenceNumber.
func (c *Catalog) QueueLaterReferences(ctx context.Context, owner string, object *Object, referenceCount int) error {
	return c.runTransaction(ctx, func(t *transaction) error {
		if err := t.acquireLock("/collector", false); err != nil {
			return err
		}
		return t.queueNumberedReferences(owner, object, object.ReferenceNumber+1+referenceCount, publicDeletionPriority)
	})
}
