package catalog

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// A signed token reads an object through its retention reference. So once the object is deleted, replaced or orphaned, a move replaces that
// reference with a retained one, which no signed token can use. Both are garbage throughout, so neither a crash nor a purge leaves one behind.

// GetRetainedReference returns the reference that replaces the retention reference r in a move.
func (r Reference) GetRetainedReference() Reference {
	r.Name = blob.RetainedPrefix + strings.TrimPrefix(r.Name, referencePrefix)
	return r
}

// GetReplacedReference reverses GetRetainedReference. It returns false unless r is a retained reference.
func (r Reference) GetReplacedReference() (_ Reference, isRetained bool) {
	rest, isRetained := strings.CutPrefix(r.Name, blob.RetainedPrefix)
	r.Name = referencePrefix + rest
	return r, isRetained
}

func (t *transaction) queueMove(reference Reference) error {
	if _, isRetained := reference.GetReplacedReference(); isRetained {
		return nil
	}
	return t.runStatement("INSERT INTO retention_moves (reference, blob_id, owner, due_at) VALUES ($1, $2, $3, 0) ON CONFLICT DO NOTHING",
		reference.getColumns()...)
}

// QueueMissingMoves queues the move of each retention reference that has been garbage since releasedAt or later, and has none.
func (c *Catalog) QueueMissingMoves(ctx context.Context, releasedAt time.Time) error {
	return c.visitGarbageSince(ctx, releasedAt, func(page []Reference) error {
		return c.runTransaction(ctx, func(t *transaction) (err error) {
			for index := 0; index < len(page) && err == nil; index++ {
				if strings.HasPrefix(page[index].Name, referencePrefix) {
					err = t.queueMove(page[index])
				}
			}
			return err
		})
	})
}

// queueKeyMove is queueMove for the reference that a write of key has released. isClaimed means that the write executes the move,
// which the collector of another instance would only repeat.
func (t *transaction) queueKeyMove(bucketID int64, key string, reference Reference, isClaimed bool) error {
	dueAt := dueNow
	if isClaimed {
		dueAt = t.catalog.GetTime().Add(ClaimDuration)
	}
	return t.runStatement("INSERT INTO retention_moves VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT DO NOTHING",
		append(reference.getColumns(), dueAt, bucketID, key)...)
}

// listMoves returns the references of key that await their moves, except those to the blob of current, which may be nil.
func (t *transaction) listMoves(bucketID int64, key string, current *Object) ([]Reference, error) {
	references, err := queryRows[Reference](t.ctx, t,
		"SELECT reference, blob_id, owner FROM retention_moves WHERE bucket_id = $1 AND object_key = $2", bucketID, key)
	return slices.DeleteFunc(references, func(reference Reference) bool { return current != nil && reference.BlobID == current.BlobID }), err
}

// ListMoves is ListEntries for Commit.Moves.
func (c *Catalog) ListMoves(ctx context.Context, bucket *Bucket, key string) (references []Reference, err error) {
	err = c.runTransaction(ctx, func(t *transaction) error {
		current, err := t.findObject(bucket, key)
		if err == nil {
			references, err = t.listMoves(bucket.ID, key, current)
		}
		return err
	})
	return references, err
}

// IsGarbage reports whether reference is garbage. The result is confirmed by the replicas.
func (c *Catalog) IsGarbage(ctx context.Context, reference Reference) (bool, error) {
	return c.hasReplicatedRow(ctx, "SELECT released_at FROM garbage WHERE reference = $1 AND blob_id = $2", reference)
}

// HasKeyMove reports whether reference awaits a move that a write of its key has queued. The result is confirmed by the replicas.
func (c *Catalog) HasKeyMove(ctx context.Context, reference Reference) (bool, error) {
	return c.hasReplicatedRow(ctx, "SELECT due_at FROM retention_moves WHERE reference = $1 AND blob_id = $2 AND bucket_id <> -1", reference)
}

func (c *Catalog) hasReplicatedRow(ctx context.Context, query string, reference Reference) (isFound bool, err error) {
	err = c.runTransaction(ctx, func(t *transaction) error {
		rows, err := queryRows[number](t.ctx, t, query, reference.Name, &reference.BlobID)
		if isFound = len(rows) > 0; err != nil {
			return err
		}
		return t.requireReplication()
	})
	return isFound && err == nil, err
}

// ClaimMoves returns up to limit retention references whose moves are due at now, and makes them due again after ClaimDuration.
func (c *Catalog) ClaimMoves(ctx context.Context, now time.Time, limit int) ([]Reference, error) {
	return c.claimDueReferences(ctx, "retention_moves", claimableCondition, now, limit)
}

func (c *Catalog) claimDueReferences(ctx context.Context, table, dueCondition string, now time.Time, limit int) ([]Reference, error) {
	condition := " FROM " + table + " WHERE " + dueCondition + " ORDER BY due_at LIMIT "
	return claimRows[Reference](ctx, c, "SELECT due_at"+condition+"1",
		"UPDATE "+table+" SET due_at = $3 WHERE (reference, blob_id) IN (SELECT reference, blob_id"+condition+"$2"+
			c.getSkipLockedClause()+") RETURNING reference, blob_id, owner", now, limit)
}

// BeginMove makes the retained reference of reference garbage with the same release time. It reports whether that may be added,
// which is while neither is due or claimed at cutoff. The result is confirmed by the replicas.
func (c *Catalog) BeginMove(ctx context.Context, reference Reference, cutoff time.Time) (isRetained bool, err error) {
	retainedName, claimEnd := reference.GetRetainedReference().Name, cutoff.Add(ClaimDuration)
	if cutoff.Before(dueNow) {
		claimEnd = dueNow.Add(ClaimDuration)
	}
	err = c.runTransaction(ctx, func(t *transaction) error {
		if err := t.acquireLock(purgeLockID, true); err != nil {
			return err
		}
		if err := t.runStatement(`INSERT INTO garbage SELECT $1, blob_id, owner, bucket_name, released_at FROM garbage
			WHERE reference = $2 AND blob_id = $3 AND released_at > $4 ON CONFLICT DO NOTHING`,
			retainedName, reference.Name, &reference.BlobID, claimEnd); err != nil {
			return err
		}
		rows, err := queryRows[number](t.ctx, t, "SELECT released_at FROM garbage WHERE reference IN ($1, $2) AND blob_id = $3 AND released_at > $4",
			retainedName, reference.Name, &reference.BlobID, claimEnd)
		if isRetained = len(rows) == 2; err != nil {
			return err
		}
		return t.requireReplication()
	})
	return isRetained && err == nil, err
}

// FinishMove removes the move of reference. If isMoved, the cluster has deleted reference, which is no garbage any more.
func (c *Catalog) FinishMove(ctx context.Context, reference Reference, isMoved bool) error {
	return c.runTransaction(ctx, func(t *transaction) error {
		if isMoved {
			if err := t.runStatement("DELETE FROM garbage WHERE reference = $1 AND blob_id = $2", reference.Name, &reference.BlobID); err != nil {
				return err
			}
		}
		return t.runStatement("DELETE FROM retention_moves WHERE reference = $1 AND blob_id = $2", reference.Name, &reference.BlobID)
	})
}
