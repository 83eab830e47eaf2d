package catalog

import (
	"context"
	"time"
)

// A signed token reads through a retention reference as soon as the cluster has it. So a write records that reference first, and
// its commit removes the record. Whichever transaction removes it decides the outcome, so no write commits after its release.

// PendingWriteTimeout is how long a pending write lasts without RenewPendingWrite.
const PendingWriteTimeout = 30 * time.Second

// BeginWrite records the retention reference of a write, before the cluster gets it.
func (c *Catalog) BeginWrite(ctx context.Context, reference Reference) error {
	return c.runStatement(ctx, "INSERT INTO pending_writes VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING",
		append(reference.getColumns(), c.GetLatestTime().Add(PendingWriteTimeout))...)
}

// RenewPendingWrite restarts the timeout of the write whose retention reference is called name.
func (c *Catalog) RenewPendingWrite(ctx context.Context, name string) error {
	return c.runStatement(ctx, "UPDATE pending_writes SET due_at = $2 WHERE reference = $1", name, c.GetLatestTime().Add(PendingWriteTimeout))
}

// RequirePendingWrite returns ErrWriteExpired unless the write whose retention reference is called name still has blobCount records.
func (c *Catalog) RequirePendingWrite(ctx context.Context, name string, blobCount int) error {
	rowCount, err := c.countRows(ctx, "SELECT count(*) FROM pending_writes WHERE reference = $1", name)
	if err == nil && rowCount < int64(blobCount) {
		return ErrWriteExpired
	}
	return err
}

const deletePendingWrite = "DELETE FROM pending_writes WHERE reference = $1 AND blob_id = $2"

// DiscardWrite makes the reference of a failed write of key due, unless the write has committed. It does so also after the write
// has timed out, since the cluster may have got reference after the deletion that followed the timeout.
func (c *Catalog) DiscardWrite(ctx context.Context, bucket *Bucket, key string, reference Reference) error {
	return c.runTransaction(ctx, func(t *transaction) error {
		// This statement waits for a commit in progress, and no later one is possible.
		if err := t.runStatement(deletePendingWrite, reference.Name, &reference.BlobID); err != nil {
			return err
		}
		current, err := t.findObject(bucket, key)
		if err != nil || current != nil && current.Reference == reference.Name && current.BlobID == reference.BlobID {
			return err
		}
		return t.queueGarbage(bucket.Name, reference, dueNow)
	})
}

// DiscardTimedOutWrite makes reference due, unless its write has committed.
func (c *Catalog) DiscardTimedOutWrite(ctx context.Context, reference Reference) error {
	return c.releasePendingWrite(ctx, reference, dueNow)
}

// OrphanWrite makes reference an orphan, unless its write has committed.
func (c *Catalog) OrphanWrite(ctx context.Context, reference Reference) error {
	return c.releasePendingWrite(ctx, reference, neverDue)
}

func (c *Catalog) releasePendingWrite(ctx context.Context, reference Reference, releasedAt time.Time) error {
	return c.runTransaction(ctx, func(t *transaction) error {
		if rowCount, err := t.countChanges(deletePendingWrite, reference.Name, &reference.BlobID); rowCount == 0 {
			return err
		}
		return t.queueGarbage("", reference, releasedAt)
	})
}

// ClaimPendingWrites returns the references of up to limit writes that have timed out at now, and makes them due again after ClaimDuration.
func (c *Catalog) ClaimPendingWrites(ctx context.Context, now time.Time, limit int) ([]Reference, error) {
	return c.claimDueReferences(ctx, "pending_writes", "due_at <= $1", now, limit)
}
