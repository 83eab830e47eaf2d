package refsync

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	// migrationConcurrency leaves most of the cluster's write capacity to requests.
	migrationConcurrency = 16
	// migrationRetryDelay follows a failure, so that an object which keeps failing does not cause a continuous scan.
	migrationRetryDelay = 10 * time.Second
)

// Migrator gives each public object of 81d8f49 a retention reference. Its old reference stays, as its grant.
type Migrator struct {
	catalog *catalog.Catalog
	cluster Cluster
}

// NewMigrator returns the Migrator of source.
func NewMigrator(source *catalog.Catalog, cluster Cluster) *Migrator {
	return &Migrator{source, cluster}
}

// MigrateObject does nothing unless object.IsLegacy is set. Any number of callers may migrate one object.
func (m *Migrator) MigrateObject(ctx context.Context, bucket *catalog.Bucket, object *catalog.Object) error {
	if !object.IsLegacy {
		return nil
	}
	reference := catalog.Reference{Name: object.Reference, BlobID: object.BlobID, Owner: bucket.Owner}
	isGrantLive := true // The row of a deleted blob stays as it is, and answers BlobDeleted.
	err := m.cluster.AddReference(ctx, reference, client.Private, nil)
	if reference.Name = object.Grant; err == nil {
		isGrantLive, err = m.cluster.IsReferenceLive(ctx, reference)
	}
	if err != nil && !errors.Is(err, ErrBlobDeleted) {
		return err
	}
	return m.catalog.MigrateObject(ctx, bucket, object, isGrantLive)
}

// Run shares the migration with the other instances, until it is finished or ctx ends.
func (m *Migrator) Run(ctx context.Context, logger *slog.Logger) {
	for delay, batchCount := time.Duration(0), 0; wait.Sleep(ctx, delay); batchCount++ {
		batch, err := m.migrateBatch(ctx)
		switch delay = 0; {
		case ctx.Err() != nil:
		case err != nil:
			logger.Warn("migrating public objects failed, and will be retried", "error", err)
			delay = migrationRetryDelay
		case batch.IsFinished:
			if batchCount > 0 {
				logger.Info("migrated all public objects")
			}
			return
		case len(batch.Rows) > 0:
			last := batch.Rows[len(batch.Rows)-1]
			logger.Info("migrated public objects", "object_count", len(batch.Rows), "last_path", "/"+last.Bucket.Name+"/"+last.Object.Key)
		case batch.IsEndOfPass: // Another instance may be migrating the last objects.
			delay = pollInterval
		}
	}
}

func (m *Migrator) migrateBatch(ctx context.Context) (catalog.MigrationBatch, error) {
	batch, err := m.catalog.ClaimLegacyObjects(ctx)
	var group errgroup.Group
	group.SetLimit(migrationConcurrency)
	for _, row := range batch.Rows {
		group.Go(func() error { return m.MigrateObject(ctx, &row.Bucket, &row.Object) })
	}
	return batch, errors.Join(err, group.Wait())
}

// executeLegacyWithdrawal migrates the object of entry, and only then ends its grant.
func (o *Outbox) executeLegacyWithdrawal(ctx context.Context, entry catalog.Entry) error {
	if err := o.cluster.AddReference(ctx, o.catalog.GetLegacyRetention(entry), client.Private, nil); err != nil && !errors.Is(err, ErrBlobDeleted) {
		return err
	}
	if err := o.catalog.ConfirmLegacyRetention(ctx, entry); err != nil {
		return err
	}
	return o.cluster.DeleteReference(ctx, entry.GetWithdrawnGrant())
}
