package catalog

import (
	"context"
	"time"
)

// scanPageSize is the number of rows that a scan reads in one transaction.
const scanPageSize = 1000

// visitPages calls visit with each page of readPage, which gets the last row of the preceding one, or nil. The synchronous
// replicas have what a page shows, so that no failover brings back a row that the scan has missed.
func visitPages[T any](ctx context.Context, c *Catalog, readPage func(t *transaction, last *T) ([]T, error), visit func([]T) error) error {
	for last := (*T)(nil); ; {
		var page []T
		err := c.runTransaction(ctx, func(t *transaction) (err error) {
			if page, err = readPage(t, last); err != nil {
				return err
			}
			return t.requireReplication()
		})
		if err != nil || len(page) == 0 {
			return err
		}
		last = new(page[len(page)-1])
		if err := visit(page); err != nil {
			return err
		}
	}
}

// VisitObjects calls visit with each page of the objects of all buckets. It is not a snapshot.
func (c *Catalog) VisitObjects(ctx context.Context, visit func([]ObjectRow) error) error {
	return visitPages(ctx, c, func(t *transaction, last *ObjectRow) ([]ObjectRow, error) {
		if last == nil {
			return c.scanObjects(t.ctx, t, -1, "", scanPageSize)
		}
		return c.scanObjects(t.ctx, t, last.Bucket.ID, last.Object.Key, scanPageSize)
	}, visit)
}

// VisitGarbage calls visit with each page of the garbage.
func (c *Catalog) VisitGarbage(ctx context.Context, visit func([]Reference) error) error {
	return c.visitGarbageSince(ctx, dueNow, visit)
}

func (c *Catalog) visitGarbageSince(ctx context.Context, releasedAt time.Time, visit func([]Reference) error) error {
	return visitPages(ctx, c, func(t *transaction, last *Reference) ([]Reference, error) {
		if last == nil {
			last = &Reference{}
		}
		// The addition keeps the planner from using the index of released_at, which would need a sort for each page.
		return queryRows[Reference](t.ctx, t, `SELECT reference, blob_id, owner FROM garbage WHERE (reference, blob_id) > ($1, $2)
			AND released_at + 0 >= $3 ORDER BY reference, blob_id LIMIT $4`, last.Name, &last.BlobID, releasedAt, scanPageSize)
	}, visit)
}

// VisitTombstones calls visit with each page of the outbox's tombstones, due or not. It may execute them.
func (c *Catalog) VisitTombstones(ctx context.Context, visit func([]Entry) error) error {
	return visitPages(ctx, c, func(t *transaction, last *Entry) ([]Entry, error) {
		if last == nil {
			last = &Entry{}
		}
		return queryRows[Entry](t.ctx, t, selectEntries+" WHERE id > $1 AND is_tombstone ORDER BY id LIMIT $2", last.ID, scanPageSize)
	}, visit)
}

// QueueUnnamedReferences queues references that no row names or ever will: retention references as orphans, and a
// tombstone for each of grants.
func (c *Catalog) QueueUnnamedReferences(ctx context.Context, retentionReferences, grants []Reference) error {
	return c.runTransaction(ctx, func(t *transaction) error {
		for _, reference := range retentionReferences {
			if err := t.runStatement(deletePendingWrite, reference.Name, &reference.BlobID); err != nil {
				return err
			} else if err := t.queueGarbage("", reference, neverDue); err != nil {
				return err
			}
		}
		for _, grant := range grants {
			if err := t.queueTombstone(-1, "", grant); err != nil {
				return err
			}
		}
		return nil
	})
}

// ReplaceRetentionReference makes row name the live private reference called name, and queues its previous one as garbage.
// If a write has replaced the row meanwhile, it queues name instead and returns false.
func (c *Catalog) ReplaceRetentionReference(ctx context.Context, row ObjectRow, name string) (isReplaced bool, err error) {
	err = c.changeKey(ctx, &row.Bucket, row.Object.Key, func(t *transaction) error {
		parsed, _ := ParseName(name)
		if err := t.checkSequence(parsed.Sequence); err != nil { // A concurrent prune may have made it an orphan.
			return err
		}
		current, err := t.findObject(&row.Bucket, row.Object.Key)
		if err != nil {
			return err
		}
		if isReplaced = current != nil && current.Reference == row.Object.Reference; !isReplaced {
			return t.queueGarbage(row.Bucket.Name, Reference{name, row.Object.BlobID, row.Bucket.Owner}, t.catalog.GetLatestTime())
		}
		next := *current
		next.Reference, next.IsLegacy = name, false
		if err := t.queueGarbage(row.Bucket.Name, Reference{current.Reference, current.BlobID, row.Bucket.Owner}, t.catalog.GetLatestTime()); err != nil {
			return err
		}
		return t.saveObject(&row.Bucket, &next)
	})
	return isReplaced && err == nil, err
}
