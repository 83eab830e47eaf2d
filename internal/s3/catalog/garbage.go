package catalog

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	purgeBatchSize = 10000
	// purgeLockID keeps a purge from missing the row that a concurrent BeginMove copies from one of its own.
	purgeLockID = "/purge"
)

// objectIdentityColumns are equal for the two names of a move, whose common end is random.
const objectIdentityColumns = "substr(reference, length(reference) - 25), blob_id"

// dueNow is the release time of garbage that no retention period keeps.
var dueNow = time.UnixMilli(0)

func (t *transaction) queueGarbage(bucketName string, reference Reference, releasedAt time.Time) error {
	if releasedAt.After(dueNow) {
		if err := t.queueMove(reference); err != nil {
			return err
		}
	}
	return t.saveGarbage(bucketName, reference, releasedAt)
}

func (t *transaction) saveGarbage(bucketName string, reference Reference, releasedAt time.Time) error {
	return t.runStatement("INSERT INTO garbage VALUES ($1, $2, $3, $4, $5) ON CONFLICT DO NOTHING",
		append(reference.getColumns(), bucketName, releasedAt)...)
}

// ClaimGarbage returns up to limit references that were released by cutoff. It moves them to the end of the queue, so
// that they are due again after ClaimDuration, and failing deletions delay no others.
func (c *Catalog) ClaimGarbage(ctx context.Context, cutoff time.Time, limit int) ([]Reference, error) {
	const condition = " FROM garbage WHERE released_at <= $1 ORDER BY released_at LIMIT "
	return claimRows[Reference](ctx, c, "SELECT released_at"+condition+"1",
		"UPDATE garbage SET released_at = $3 WHERE (reference, blob_id) IN (SELECT reference, blob_id"+condition+"$2"+
			c.getSkipLockedClause()+") RETURNING reference, blob_id, owner", wait.GetLaterTime(cutoff, dueNow), limit)
}

// DeleteGarbage removes a reference that the cluster has deleted.
func (c *Catalog) DeleteGarbage(ctx context.Context, reference Reference) error {
	return c.runStatement(ctx, "DELETE FROM garbage WHERE reference = $1 AND blob_id = $2", reference.Name, &reference.BlobID)
}

// PurgeGarbage ends the retention period of the objects that have been deleted or replaced in any bucket called
// bucketName, and returns their number.
func (c *Catalog) PurgeGarbage(ctx context.Context, bucketName string) (int64, error) {
	referenceCount, err := c.countRows(ctx,
		"SELECT count(*) FROM (SELECT DISTINCT "+objectIdentityColumns+" FROM garbage WHERE bucket_name = $1) AS objects", bucketName)
	for changeCount := int64(purgeBatchSize); changeCount == purgeBatchSize && err == nil; {
		err = c.runTransaction(ctx, func(t *transaction) (err error) {
			if err := t.acquireLock(purgeLockID, false); err != nil {
				return err
			}
			changeCount, err = t.countChanges(`UPDATE garbage SET released_at = 0 WHERE (reference, blob_id) IN (
				SELECT reference, blob_id FROM garbage WHERE bucket_name = $1 AND released_at > 0 LIMIT $2`+
				c.getSkipLockedClause()+")", bucketName, purgeBatchSize)
			return err
		})
	}
	return referenceCount, err
}

// CountGarbage returns the number of references that were released by cutoff, are claimed for it, or wait for a move. A claim that
// precedes the query can have a cutoff that is later by up to readTimeout.
func (c *Catalog) CountGarbage(ctx context.Context, cutoff time.Time) (int64, error) {
	return c.countRows(ctx, `SELECT (SELECT count(*) FROM garbage WHERE released_at <= $1) + (SELECT count(*) FROM retention_moves
		JOIN garbage USING (reference, blob_id) WHERE released_at > $1)`, wait.GetLaterTime(cutoff, dueNow).Add(ClaimDuration+readTimeout))
}
