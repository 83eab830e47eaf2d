package restore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

// retentionConcurrency is the number of retention references that a restore adds at a time.
const retentionConcurrency = 32

var errOtherCluster = errors.New("the cluster holds none of the catalog's objects and no record of it: check --gateway, " +
	"or use --force to drop them all")

// FinishRestore makes a restored catalog agree with the cluster, and lets it serve. After a failure it can be repeated. Unless
// isForced is set, it refuses a cluster that knows nothing of the catalog.
func FinishRestore(ctx context.Context, config Config, isForced bool) (Summary, error) {
	// The revocations must precede the listing.
	token, err := config.Service.DescribeToken(ctx)
	if err != nil {
		return Summary{}, err
	}
	c, err := startComparison(ctx, config)
	if err != nil {
		return Summary{}, err
	}
	defer c.listing.close()
	c.isRestore = true
	if !isForced {
		err = c.checkCluster(ctx)
	}
	if err == nil && !c.IsDryRun {
		err = c.beginRestore(ctx, token)
	}
	if err == nil {
		err = c.Catalog.VisitObjects(ctx, func(page []catalog.ObjectRow) error { return c.correctObjects(ctx, page) })
	}
	if err == nil {
		err = c.queueUnnamed(ctx, math.MaxInt64)
	}
	if err == nil {
		err = c.applyDeletedKeys(ctx)
	}
	if err == nil && !c.IsDryRun {
		err = c.completeRestore(ctx)
	}
	return c.summary, err
}

// checkCluster returns errOtherCluster if the catalog has objects, and the listing has no trace of it.
func (c *comparison) checkCluster(ctx context.Context) error {
	errFound, isEmpty := errors.New("found"), true
	err := c.visitOwnRecords(catalog.TokenRecord, func(catalog.Record, catalog.Reference) error { return errFound })
	if err == nil {
		err = c.Catalog.VisitObjects(ctx, func(page []catalog.ObjectRow) error {
			isEmpty = false
			for _, row := range page {
				if isKept, err := c.listing.hasLiveReference(row.Object.BlobID, row.Bucket.Owner); err != nil {
					return err
				} else if isKept {
					return errFound
				}
			}
			return nil
		})
	}
	switch {
	case errors.Is(err, errFound):
		return nil
	case err == nil && !isEmpty:
		return errOtherCluster
	}
	return err
}

// beginRestore keeps the catalog from serving, and any earlier write from committing.
func (c *comparison) beginRestore(ctx context.Context, token *client.TokenInfo) error {
	if err := c.checkTokensAreRevoked(token); err != nil {
		return err
	}
	if err := c.Catalog.BeginRestore(ctx); err != nil {
		return err
	}
	arrival, err := c.Catalog.RecordArrival(ctx)
	if err != nil {
		return err
	}
	return c.Catalog.RaiseMinSequence(ctx, arrival.Sequence)
}

// correctObjects withdraws each object whose grant is not live. One whose retention reference is not live gets a new one
// if another object of its owner has kept the blob, and is otherwise dropped.
func (c *comparison) correctObjects(ctx context.Context, page []catalog.ObjectRow) error {
	var corrections []catalog.Correction
	// unretained has the indexes of the corrections that need a new retention reference.
	var unretained []int
	for _, row := range page {
		isRetained, isGranted, err := c.markObject(row)
		if err != nil {
			return err
		}
		if isGranted && row.Object.IsLegacy {
			isWithdrawn, err := c.listing.hasPrivateSuccessor(catalog.Reference{Name: row.Object.Grant, BlobID: row.Object.BlobID, Owner: row.Bucket.Owner})
			if err != nil {
				return err
			}
			isGranted = !isWithdrawn
		}
		// The migration retains a legacy object later.
		if isGranted == row.Object.IsPublic && (isRetained || row.Object.IsLegacy) {
			continue
		}
		correction := catalog.Correction{ObjectRow: row, Reference: row.Object.Reference, IsPublic: isGranted}
		if !isRetained {
			if isKept, err := c.listing.hasLiveReference(row.Object.BlobID, row.Bucket.Owner); err != nil {
				return err
			} else if isKept {
				unretained = append(unretained, len(corrections))
			} else {
				correction.Reference = ""
			}
		}
		corrections = append(corrections, correction)
	}
	if !c.IsDryRun && len(corrections) > 0 {
		if err := c.addRetentionReferences(ctx, corrections, unretained); err != nil {
			return err
		}
		if err := c.Catalog.ApplyCorrections(ctx, corrections); err != nil {
			return err
		}
	}
	for _, correction := range corrections {
		path := correction.Bucket.Name + "/" + correction.Object.Key
		if correction.Reference == "" {
			c.summary.DroppedCount++
			c.reportChange("drop", "%s  %q", correction.Object.BlobID, path)
			if correction.IsLost {
				c.summary.GarbageCount++
				c.reportChange("orphan", "%s  %q", correction.Object.BlobID, correction.Bucket.Owner)
			}
		} else if correction.IsPublic != correction.Object.IsPublic {
			c.summary.WithdrawnCount++
			c.reportChange("withdraw", "%s  %q", correction.Object.BlobID, path)
		}
	}
	return nil
}

// addRetentionReferences sets the Reference of the corrections at indexes, or clears it if the blob is deleted or lost.
func (c *comparison) addRetentionReferences(ctx context.Context, corrections []catalog.Correction, indexes []int) error {
	arrival, err := c.Catalog.RecordArrival(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(retentionConcurrency)
	for _, index := range indexes {
		group.Go(func() error {
			correction := &corrections[index]
			var err error
			correction.Reference, correction.IsLost, err = c.retainObject(ctx, correction.ObjectRow, arrival.Sequence)
			return err
		})
	}
	return group.Wait()
}

// retainObject adds a new retention reference for row, and returns its name. That is empty if the blob is deleted or lost.
func (c *comparison) retainObject(ctx context.Context, row catalog.ObjectRow, sequence int64) (name string, isLost bool, _ error) {
	reference := catalog.Reference{Name: c.Catalog.NewRetentionName(sequence), BlobID: row.Object.BlobID, Owner: row.Bucket.Owner}
	err := c.Cluster.AddReference(ctx, reference, client.Private, nil)
	switch {
	case err == nil:
		return reference.Name, false, nil
	case errors.Is(err, refsync.ErrBlobDeleted):
		return "", false, nil
	case refsync.IsContentLost(err):
		// The shards have merged the record, through which a signed token could read recovered content.
		if err = c.Cluster.DeleteReference(ctx, reference); err == nil {
			return "", true, nil
		}
	}
	return "", false, fmt.Errorf("retain %q in the bucket %s: %w", row.Object.Key, row.Bucket.Name, err)
}

// applyDeletedKeys deletes the access keys whose deletion the cluster has recorded.
func (c *comparison) applyDeletedKeys(ctx context.Context) error {
	keys, err := c.Catalog.ListKeys(ctx)
	if err != nil {
		return err
	}
	for _, key := range slices.DeleteFunc(keys, func(key catalog.Key) bool { return !c.listing.deletedKeys[deletedKey{key.Owner, key.AccessKey}] }) {
		c.summary.DeletedKeyCount++
		if c.reportChange("delete-key", "%s", key.AccessKey); !c.IsDryRun {
			if err := c.Catalog.DeleteKey(ctx, key.AccessKey); err != nil {
				return err
			}
		}
	}
	return nil
}

// completeRestore executes every tombstone first: the deletion of a key does not wait for that of a grant which no row names.
func (c *comparison) completeRestore(ctx context.Context) error {
	if err := c.queueCheckpoints(ctx); err != nil {
		return err
	}
	outbox := refsync.NewOutbox(c.Catalog, c.Cluster)
	if err := c.Catalog.VisitTombstones(ctx, func(page []catalog.Entry) error { return outbox.ExecuteEntries(ctx, page) }); err != nil {
		return err
	}
	// The backups that were made since this one are to expire too.
	if err := c.visitOwnRecords(catalog.BackupRecord, func(_ catalog.Record, part catalog.Reference) error {
		return c.Catalog.AddBackupPart(ctx, part)
	}); err != nil {
		return err
	}
	return c.Catalog.FinishRestore(ctx)
}
