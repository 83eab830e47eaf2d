package restore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// Prune makes orphans of the references that no row names, and repairs the rows whose retention reference has ended. Writes
// that began over minAge ago can no longer commit afterwards. The order matters: once the minimum is raised, a listed reference
// that the scan finds in no row is never named again.
func Prune(ctx context.Context, config Config, minAge time.Duration) (Summary, error) {
	if isBackup, err := config.Catalog.IsBackup(ctx); err != nil {
		return Summary{}, err
	} else if isBackup {
		return Summary{}, errors.New("the catalog is a backup: run finish-restore instead")
	}
	minSequence := config.Catalog.GetTime().Add(-minAge).UnixMicro()
	if !config.IsDryRun { // RecordArrival may write, and needs the current schema.
		arrival, err := config.Catalog.RecordArrival(ctx)
		if err != nil {
			return Summary{}, err
		}
		minSequence = arrival.Sequence - minAge.Microseconds()
		if err := config.Catalog.RaiseMinSequence(ctx, minSequence); err != nil {
			return Summary{}, err
		}
	}
	c, err := startComparison(ctx, config)
	if err != nil {
		return Summary{}, err
	}
	defer c.listing.close()
	if err := c.visitOwnRecords(catalog.CheckpointRecord, c.refuseOtherCopy); err != nil {
		return Summary{}, err
	}
	err = c.Catalog.VisitObjects(ctx, func(page []catalog.ObjectRow) (err error) {
		for index := 0; index < len(page) && err == nil; index++ {
			err = c.keepObject(ctx, page[index])
		}
		return err
	})
	if err == nil {
		err = c.queueUnnamed(ctx, minSequence)
	}
	return c.summary, err
}

// refuseOtherCopy fails for the live checkpoint of a copy with another ID. Both may name the same references of 81d8f49.
func (c *comparison) refuseOtherCopy(checkpoint catalog.Record, _ catalog.Reference) error {
	if checkpoint.CatalogID == c.Catalog.GetID() {
		return nil
	}
	return fmt.Errorf(`another copy of the catalog has served with the ID %s: make one of them current with "gimbal-s3 finish-restore"`, checkpoint.CatalogID)
}

// keepObject marks the references of row. Unless it is known to have a live retention reference, it keeps all that are
// related to it, whatever their visibility.
func (c *comparison) keepObject(ctx context.Context, row catalog.ObjectRow) error {
	isRetained, isGranted, err := c.markObject(row)
	if err != nil || isRetained || row.Object.IsLegacy && isGranted {
		return err
	}
	if !row.Object.IsLegacy { // The migration retains the others.
		if isRepaired, err := c.repairObject(ctx, row); isRepaired || err != nil {
			return err
		}
	}
	retention, _ := getReferences(row)
	return errors.Join(c.listing.markName(retention, stateNamed), c.listing.markRelated(retention, stateNamed))
}

// repairObject gives row a new retention reference if its own is public or has ended, and its owner still has the blob.
func (c *comparison) repairObject(ctx context.Context, row catalog.ObjectRow) (isRepaired bool, _ error) {
	retention, _ := getReferences(row)
	if isKept, err := c.listing.hasLiveReference(retention.BlobID, retention.Owner); !isKept {
		return false, err
	}
	if isPublic, err := c.listing.isListedAsPublic(retention); err != nil {
		return false, err
	} else if !isPublic { // The write may have followed the listing.
		if isLive, err := c.Cluster.IsReferenceLive(ctx, retention); isLive || err != nil {
			return false, err
		}
	}
	if !c.IsDryRun {
		arrival, err := c.Catalog.RecordArrival(ctx)
		if err != nil {
			return false, err
		}
		name, isLost, err := c.retainObject(ctx, row, arrival.Sequence)
		if isLost {
			c.reportChange("skip-lost", "%s  %q", row.Object.BlobID, row.Bucket.Name+"/"+row.Object.Key)
		}
		if name == "" {
			return false, err
		}
		if isReplaced, err := c.Catalog.ReplaceRetentionReference(ctx, row, name); !isReplaced {
			return false, err
		}
	}
	c.summary.RepairedCount++
	c.reportChange("retain", "%s  %q", row.Object.BlobID, row.Bucket.Name+"/"+row.Object.Key)
	return true, nil
}
