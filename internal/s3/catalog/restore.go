package catalog

import (
	"context"
	"errors"
)

// restoreBatchSize is the number of queued references or uploads that a restore changes in one transaction.
const restoreBatchSize = 10000

// OpenBackup is Open for a catalog that is about to be restored. In one of 81d8f49, it first marks the writes in progress as
// that release's restore did, since they may have been acknowledged later. The migration then leaves their content alone.
func OpenBackup(ctx context.Context, location string) (*Catalog, error) {
	keys, err := OpenKeys(ctx, location)
	if err != nil {
		return nil, err
	}
	isLegacy, err := keys.HasLegacySchema(ctx)
	if isLegacy && err == nil {
		err = keys.runStatement(ctx, `UPDATE unused_references SET due_at = $1
			WHERE NOT is_claimed AND reference IN (SELECT reference FROM reservations)`, neverDue)
	}
	if err := errors.Join(err, keys.Close()); err != nil {
		return nil, err
	}
	return Open(ctx, location)
}

// IsBackup reports whether the catalog is a backup whose restore has not finished. It must not serve.
func (c *Catalog) IsBackup(ctx context.Context) (bool, error) {
	found, err := queryRow[number](ctx, c, nil, "SELECT id FROM catalog_state WHERE is_backup")
	return found != nil, err
}

// BeginRestore sets IsBackup.
func (c *Catalog) BeginRestore(ctx context.Context) error {
	return c.runStatement(ctx, "UPDATE catalog_state SET is_backup = TRUE")
}

// Correction brings an object of a backup in line with the cluster.
type Correction struct {
	ObjectRow
	// Reference is a live retention reference of the object. If it is empty, the object is dropped.
	Reference string
	// IsPublic may be set only if the object's grant is live.
	IsPublic bool
	// IsLost makes an orphan of a dropped object, whose content an import may still recover.
	IsLost bool
}

// ApplyCorrections changes the objects, and queues the references that they no longer name.
func (c *Catalog) ApplyCorrections(ctx context.Context, corrections []Correction) error {
	return c.runTransaction(ctx, func(t *transaction) error {
		for _, correction := range corrections {
			var next *Object
			if correction.Reference != "" {
				next = new(correction.Object)
				next.Reference, next.IsPublic, next.IsLegacy = correction.Reference, correction.IsPublic, false
			} else if err := t.queueDroppedObject(correction); err != nil {
				return err
			}
			if err := t.replaceObject(&correction.Bucket, &correction.Object, next); err != nil {
				return err
			}
		}
		return nil
	})
}

// queueDroppedObject precedes replaceObject, which keeps these rows. The move has no key, since no client has deleted the object.
func (t *transaction) queueDroppedObject(correction Correction) error {
	reference := Reference{correction.Object.Reference, correction.Object.BlobID, correction.Bucket.Owner}
	if correction.IsLost {
		return t.queueGarbage("", reference, neverDue)
	}
	return t.queueMove(reference)
}

// QueueRetainedReferences makes the retained reference of each of garbage due together with it. Its move would skip that after a purge.
func (c *Catalog) QueueRetainedReferences(ctx context.Context, garbage []Reference) error {
	return c.runTransaction(ctx, func(t *transaction) (err error) {
		for index := 0; index < len(garbage) && err == nil; index++ {
			err = t.runStatement(`INSERT INTO garbage SELECT $1, blob_id, owner, bucket_name, released_at FROM garbage
				WHERE reference = $2 AND blob_id = $3 ON CONFLICT DO NOTHING`,
				garbage[index].GetRetainedReference().Name, garbage[index].Name, &garbage[index].BlobID)
		}
		return err
	})
}

// FinishRestore keeps the orphans, restarts the retention period of all other garbage, removes the multipart uploads, whose
// parts expire by themselves, and clears IsBackup. The caller has applied the records of deleted access keys, and ended the
// checkpoints.
func (c *Catalog) FinishRestore(ctx context.Context) error {
	if err := c.keepOrphans(ctx); err != nil {
		return err
	}
	now := c.GetLatestTime()
	if err := c.repeatStatement(ctx, `UPDATE garbage SET released_at = $2 WHERE (reference, blob_id) IN (
		SELECT reference, blob_id FROM garbage WHERE released_at < $2 LIMIT $1)`, now); err != nil {
		return err
	}
	if err := c.repeatStatement(ctx, "DELETE FROM uploads WHERE id IN (SELECT id FROM uploads LIMIT $1)"); err != nil {
		return err
	}
	return c.runTransaction(ctx, func(t *transaction) error {
		if err := t.runStatement("DELETE FROM restored_keys"); err != nil {
			return err
		} else if err := t.runStatement("DELETE FROM pending_writes"); err != nil { // The restore has found their references.
			return err
		}
		return t.runStatement("UPDATE catalog_state SET is_backup = FALSE, checkpoint_name = $1, checkpoint_era = $2", c.newCheckpointName(), restoredEra)
	})
}

// repeatStatement runs statement, with restoreBatchSize before its other arguments, until it changes fewer rows.
func (c *Catalog) repeatStatement(ctx context.Context, statement string, arguments ...any) (err error) {
	for rowCount := int64(restoreBatchSize); rowCount == restoreBatchSize && err == nil; {
		err = c.runTransaction(ctx, func(t *transaction) (err error) {
			rowCount, err = t.countChanges(statement, append([]any{restoreBatchSize}, arguments...)...)
			return err
		})
	}
	return err
}
