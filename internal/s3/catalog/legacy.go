package catalog

import (
	"context"
)

// A row of 81d8f49 has one reference. A private one is the object's retention reference. A public one is its grant, and the
// row has no grant_name until the migration has added a retention reference. The name of that is derived from the grant's,
// so that every instance adds the same one, and prune and a restore can attribute it before the row stores it.

// migrationScanSize is the number of rows that ClaimLegacyObjects reads.
const migrationScanSize = 1000

// decodeLegacyObject completes an object that was read from a row, and returns it. object may be nil.
func (c *Catalog) decodeLegacyObject(object *Object) *Object {
	if object != nil && object.IsPublic && object.Grant == "" {
		name, _ := ParseName(object.Reference)
		object.Grant, object.Reference, object.IsLegacy = object.Reference, c.formatRetentionName(0, name.Random), true
	}
	return object
}

// encodeLegacyObject reverses decodeLegacyObject on a copy.
func encodeLegacyObject(object *Object) *Object {
	if object = new(*object); object.IsLegacy {
		object.Reference, object.Grant = object.Grant, ""
	}
	return object
}

type migrationCursor struct {
	bucketID       int64
	key            string
	hasFoundObject bool
}

func (c *migrationCursor) getColumns() []any { return []any{&c.bucketID, &c.key, &c.hasFoundObject} }

// MigrationBatch is a step of a pass over all objects.
type MigrationBatch struct {
	Rows []ObjectRow
	// IsEndOfPass is set if the next step starts again. IsFinished is set once no legacy object is left.
	IsEndOfPass, IsFinished bool
}

// ClaimLegacyObjects advances the cursor that all instances share, and returns the legacy objects that it has passed.
// The next pass finds those that are not migrated by then.
func (c *Catalog) ClaimLegacyObjects(ctx context.Context) (batch MigrationBatch, _ error) {
	const selectCursor = "SELECT bucket_id, object_key, has_found_object FROM migration_cursor"
	if cursor, err := queryRow[migrationCursor](ctx, c, nil, selectCursor); cursor == nil {
		return MigrationBatch{IsFinished: err == nil}, err
	}
	err := c.runTransaction(ctx, func(t *transaction) error {
		if err := t.acquireLock("/migration", false); err != nil {
			return err
		}
		cursor, err := queryRow[migrationCursor](t.ctx, t, nil, selectCursor)
		if batch = (MigrationBatch{IsFinished: cursor == nil}); cursor == nil {
			return err
		}
		rows, err := c.scanObjects(t.ctx, t, cursor.bucketID, cursor.key, migrationScanSize)
		if err != nil {
			return err
		}
		for _, row := range rows {
			if cursor.bucketID, cursor.key = row.Bucket.ID, row.Object.Key; row.Object.IsLegacy {
				batch.Rows, cursor.hasFoundObject = append(batch.Rows, row), true
			}
		}
		if batch.IsEndOfPass = len(rows) < migrationScanSize; batch.IsEndOfPass {
			if batch.IsFinished = !cursor.hasFoundObject; batch.IsFinished {
				return t.runStatement("DELETE FROM migration_cursor")
			}
			cursor = &migrationCursor{bucketID: -1}
		}
		return t.runStatement("UPDATE migration_cursor SET bucket_id = $1, object_key = $2, has_found_object = $3", cursor.getColumns()...)
	})
	if err != nil {
		return MigrationBatch{}, err
	}
	return batch, nil
}

// MigrateObject records that the retention reference of a legacy object has been added. Unless isGrantLive is set, the
// object becomes private: a restore by 81d8f49 has then lost its withdrawal.
func (c *Catalog) MigrateObject(ctx context.Context, bucket *Bucket, object *Object, isGrantLive bool) error {
	return c.runTransaction(ctx, func(t *transaction) error {
		if err := t.lockKey(bucket, object.Key); err != nil {
			return err
		}
		current, err := t.findObject(bucket, object.Key)
		switch {
		case err != nil:
			return err
		case current == nil || current.Reference != object.Reference:
			// The collector may have deleted the reference before it was added.
			return t.queueGarbage(bucket.Name, Reference{object.Reference, object.BlobID, bucket.Owner}, t.catalog.GetLatestTime())
		case !current.IsLegacy:
			return nil
		}
		next := *current
		if next.IsLegacy, next.IsPublic = false, isGrantLive; isGrantLive {
			return t.saveObject(bucket, &next)
		}
		return t.replaceObject(bucket, current, &next)
	})
}
