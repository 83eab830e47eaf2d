package catalog

import (
	"context"
	"math"
	"time"
)

// An orphan is garbage that a restore or a prune has found without a deletion that accounts for it, so without a bucket name.
// It may hold the only copy of an acknowledged object, so it is never due before PurgeOrphans.

// neverDue is the release time of an orphan.
var neverDue = time.UnixMilli(math.MaxInt64)

// keepOrphans turns all garbage without a bucket name into orphans. That includes what a purge or an earlier release's prune
// has made due, which may have run on a catalog that was already outdated.
func (c *Catalog) keepOrphans(ctx context.Context) error {
	if err := c.repeatStatement(ctx, `UPDATE garbage SET released_at = $3 WHERE (reference, blob_id) IN (
		SELECT reference, blob_id FROM garbage WHERE bucket_name = $2 AND released_at < $3 LIMIT $1)`, "", neverDue); err != nil {
		return err
	}
	return c.QueueMissingMoves(ctx, neverDue)
}

// VisitOrphans calls visit with each page of the orphans. One that is being moved has two references.
func (c *Catalog) VisitOrphans(ctx context.Context, visit func([]Reference) error) error {
	return c.visitGarbageSince(ctx, neverDue, visit)
}

// PurgeOrphans makes the orphans due, and returns their number.
func (c *Catalog) PurgeOrphans(ctx context.Context) (int64, error) { return c.PurgeGarbage(ctx, "") }

// CountOrphans returns the number of orphans.
func (c *Catalog) CountOrphans(ctx context.Context) (int64, error) {
	return c.countRows(ctx, "SELECT count(*) FROM (SELECT DISTINCT "+objectIdentityColumns+" FROM garbage WHERE released_at = $1) AS objects", neverDue)
}
