package refsync

import (
	"context"
	"log/slog"
	"time"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const garbageConcurrency = 32

// Collector deletes the retention references of deleted and replaced objects, and the references of parts.
type Collector struct {
	catalog   *catalog.Catalog
	cluster   Cluster
	retention time.Duration
}

// NewCollector returns a Collector that keeps garbage for retention.
func NewCollector(source *catalog.Catalog, cluster Cluster, retention time.Duration) *Collector {
	return &Collector{source, cluster, retention}
}

// Run deletes garbage until ctx ends.
func (c *Collector) Run(ctx context.Context, logger *slog.Logger) {
	queue[catalog.Reference]{
		concurrency: garbageConcurrency, failureMessage: "deleting an unused reference failed, and will be retried",
		getTime: c.catalog.GetEarliestTime, claim: c.claimGarbage, execute: c.deleteGarbage,
	}.run(ctx, logger)
}

func (c *Collector) claimGarbage(ctx context.Context, now time.Time, limit int) ([]catalog.Reference, error) {
	return c.catalog.ClaimGarbage(ctx, now.Add(-c.retention), limit)
}

func (c *Collector) deleteGarbage(ctx context.Context, reference catalog.Reference) error {
	if err := c.cluster.DeleteReference(ctx, reference); err != nil {
		return err
	}
	return c.catalog.DeleteGarbage(ctx, reference)
}

// CountDueGarbage returns the number of references whose retention period has ended.
func (c *Collector) CountDueGarbage(ctx context.Context) (int64, error) {
	return c.catalog.CountGarbage(ctx, c.catalog.GetEarliestTime().Add(-c.retention))
}
