// Package restore compares a catalog with one complete listing of the cluster's references. Prune does so while the catalog
// serves, and FinishRestore before a backup serves.
package restore

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

// Lister is the part of a client with a service token that describes the cluster.
type Lister interface {
	ListReferences(ctx context.Context, visit func([]client.ListedReference) error) error
	DescribeToken(ctx context.Context) (*client.TokenInfo, error)
}

// Config holds the dependencies of Prune and FinishRestore.
type Config struct {
	Catalog *catalog.Catalog
	Service Lister
	Cluster refsync.Cluster
	// UploadRecord stores content under the private reference of catalog.RecordOwner that is called name.
	UploadRecord func(ctx context.Context, name string, content []byte) error
	// Directory needs room for the listing.
	Directory string
	// IsDryRun reports the changes without making them.
	IsDryRun bool
	// Report gets a line for each change.
	Report io.Writer
}

// Summary counts the changes of a run.
type Summary struct {
	ObjectCount, DroppedCount, WithdrawnCount, DeletedKeyCount int
	// RepairedCount counts the objects that Prune has given a new retention reference.
	RepairedCount int
	// GarbageCount and GrantCount count the references that no row names.
	GarbageCount, GrantCount int
	// UnknownCount counts the references of 81d8f49 that may belong to another catalog, and are left alone.
	UnknownCount, UnknownPublicCount int
}

// comparison is one run of Prune or FinishRestore.
type comparison struct {
	Config
	listing *listing
	// isOwnID has the catalog's ID, and each under which it has served before a backup of 81d8f49 was restored.
	isOwnID map[string]bool
	// isRestore means that the catalog takes over the references of all IDs in isOwnID. Otherwise it owns only those of its own.
	isRestore bool
	summary   Summary
}

// startComparison lists the cluster. The caller must close the listing.
func startComparison(ctx context.Context, config Config) (*comparison, error) {
	listed, err := fetchListing(ctx, config.Service, config.Directory)
	if err != nil {
		return nil, err
	}
	c := &comparison{Config: config, listing: listed, isOwnID: map[string]bool{config.Catalog.GetID(): true}}
	for _, reference := range listed.records {
		record, _ := catalog.ParseRecord(reference)
		if isOwn, err := c.Catalog.IsIdentifiedBy(ctx, record); err != nil {
			listed.close()
			return nil, err
		} else if isOwn {
			c.isOwnID[record.CatalogID] = true
		}
	}
	return c, nil
}

// getReferences returns the retention reference and the grant of row.
func getReferences(row catalog.ObjectRow) (retention, grant catalog.Reference) {
	return catalog.Reference{Name: row.Object.Reference, BlobID: row.Object.BlobID, Owner: row.Bucket.Owner},
		catalog.Reference{Name: row.Object.Grant, BlobID: row.Object.BlobID, Owner: row.Bucket.Owner}
}

// markObject marks the references that row names, and reports which of them are live with the right visibility.
func (c *comparison) markObject(row catalog.ObjectRow) (isRetained, isGranted bool, err error) {
	c.summary.ObjectCount++
	retention, grant := getReferences(row)
	if isRetained, err = c.listing.markNamed(retention, false); err == nil && row.Object.IsPublic {
		isGranted, err = c.listing.markNamed(grant, true)
	}
	if err == nil {
		var isMoved bool
		isMoved, err = c.markMoved(retention)
		isRetained = isRetained && !isMoved // Both references of an interrupted move become garbage.
	}
	if err == nil && !isRetained {
		err = c.listing.markName(retention, stateRelated)
	}
	if err == nil {
		err = errors.Join(c.listing.markRelated(retention, stateRelated), c.listing.markRelated(grant, stateRelated))
	}
	return isRetained, isGranted, err
}

// markMoved reports whether a restore finds the live retained reference of retention, and keeps that from becoming an orphan.
// retention is or becomes garbage, with which markQueued queues it.
func (c *comparison) markMoved(retention catalog.Reference) (isMoved bool, _ error) {
	if !c.isRestore {
		return false, nil
	}
	return c.listing.markNamed(retention.GetRetainedReference(), false)
}

// markQueued marks the orphans, the garbage, and the grants whose tombstones are queued.
func (c *comparison) markQueued(ctx context.Context) error {
	markReference := func(reference catalog.Reference, isPublic bool) error {
		_, err := c.listing.markNamed(reference, isPublic)
		return errors.Join(err, c.listing.markName(reference, stateRelated), c.listing.markRelated(reference, stateRelated))
	}
	err := c.Catalog.VisitOrphans(ctx, func(page []catalog.Reference) (err error) {
		for index := 0; index < len(page) && err == nil; index++ {
			err = c.listing.markName(page[index], stateNamed)
		}
		return err
	})
	if err != nil {
		return err
	}
	err = c.Catalog.VisitGarbage(ctx, func(page []catalog.Reference) error {
		var moved []catalog.Reference
		for _, reference := range page {
			isMoved, err := c.markMoved(reference)
			if replaced, isRetained := reference.GetReplacedReference(); isRetained && !c.isRestore {
				err = errors.Join(err, c.listing.markName(replaced, stateNamed)) // Its move may have finished since the listing.
			}
			if err := errors.Join(err, markReference(reference, false)); err != nil {
				return err
			} else if isMoved {
				moved = append(moved, reference)
			}
		}
		if c.IsDryRun || len(moved) == 0 {
			return nil
		}
		return c.Catalog.QueueRetainedReferences(ctx, moved)
	})
	if err != nil {
		return err
	}
	return c.Catalog.VisitTombstones(ctx, func(page []catalog.Entry) (err error) {
		for index := 0; index < len(page) && err == nil; index++ {
			err = markReference(page[index].Grant, true)
		}
		return err
	})
}

// queueUnnamed ends the catalog's unnamed grants, and makes orphans of its unnamed retention references below minSequence. A
// missing row proves no failed write, since the catalog may lack the last commits before a crash. Every object must have been marked.
func (c *comparison) queueUnnamed(ctx context.Context, minSequence int64) error {
	if err := c.markQueued(ctx); err != nil {
		return err
	}
	if c.isRestore {
		for catalogID := range c.isOwnID {
			if err := c.listing.markMigrated(catalogID); err != nil {
				return err
			}
		}
	}
	return c.listing.visitUnnamed(func(page []listedReference) error {
		var garbage, grants []catalog.Reference
		for _, listed := range page {
			switch name, _ := catalog.ParseName(listed.Name); {
			case listed.state == stateUnknown && name.CatalogID == "":
				if c.summary.UnknownCount++; listed.isPublic {
					c.summary.UnknownPublicCount++
				}
			case listed.state == stateUnknown && name.CatalogID != c.Catalog.GetID() && (!c.isRestore || !c.isOwnID[name.CatalogID]):
			// Any other public one is a retention reference that its owner has published, and may be all that keeps the content.
			case listed.isPublic && (name.IsGrant || listed.state == stateRelated):
				grants = append(grants, listed.Reference)
				c.reportChange("unpublish", "%s  %q", listed.BlobID, listed.Owner)
			case name.Sequence < minSequence:
				garbage = append(garbage, listed.Reference)
				c.reportChange("orphan", "%s  %q", listed.BlobID, listed.Owner)
			}
		}
		c.summary.GarbageCount += len(garbage)
		c.summary.GrantCount += len(grants)
		if c.IsDryRun {
			return nil
		}
		return c.Catalog.QueueUnnamedReferences(ctx, garbage, grants)
	})
}

func (c *comparison) reportChange(verb, format string, arguments ...any) {
	fmt.Fprintf(c.Report, "%-10s  %s\n", verb, fmt.Sprintf(format, arguments...))
}
