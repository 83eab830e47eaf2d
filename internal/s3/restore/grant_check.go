package restore

import (
	"context"
	"hash/maphash"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

// The cluster drops the tombstone of a marker after its retention, but keeps the grant that followed it. So an absent marker proves
// nothing once Checkpoint.Era is that old, and a listing of the grants decides. A serving instance advances that era, and needs no listing.

// mayHaveDroppedMarker reports whether the cluster may have dropped a tombstone of the marker of checkpoint by era.
func mayHaveDroppedMarker(checkpoint *catalog.Checkpoint, era uint32) bool {
	return !checkpoint.IsFirst() && !blob.Era(era).KeepsTombstonesSince(blob.Era(checkpoint.Era))
}

// confirmAbsentMarker follows lookups that have found checkpoint live and its marker absent. It returns "ended" if the catalog
// lacks a grant, and otherwise "live" or an error.
func (c Check) confirmAbsentMarker(ctx context.Context, checkpoint *catalog.Checkpoint) (string, error) {
	era := c.Service.GetEra()
	if mayHaveDroppedMarker(checkpoint, era) {
		if isFound, err := c.hasUnnamedGrant(ctx); err != nil {
			return "", err
		} else if isFound {
			return "ended", nil
		}
	}
	if !checkpoint.IsFirst() && int64(era) > checkpoint.Era {
		ctx, cancel := context.WithTimeout(ctx, markTimeout)
		defer cancel()
		_ = c.Catalog.AdvanceCheckpointEra(ctx, checkpoint, era) // The next check repeats it.
	}
	return "live", nil
}

// hasUnnamedGrant reports whether the cluster has a live grant with the catalog's ID that neither a row nor the outbox names.
func (c Check) hasUnnamedGrant(ctx context.Context) (bool, error) {
	isNamed, err := c.loadGrantNames(ctx)
	if err != nil {
		return false, err
	}
	var candidates []catalog.Reference
	// A grant is as old as the dropped tombstone that preceded it, and a lookup confirms each candidate. So this needs no quorum.
	err = c.Service.ListReferencesWithoutQuorum(ctx, func(page []client.ListedReference) error {
		for _, listed := range page {
			if name, _ := catalog.ParseName(listed.Reference); name.IsGrant && name.CatalogID == c.Catalog.GetID() && !isNamed(listed.Reference) {
				candidates = append(candidates, catalog.Reference{Name: listed.Reference, BlobID: listed.ID, Owner: listed.Owner})
			}
		}
		return nil
	})
	if err != nil || len(candidates) == 0 {
		return false, err
	}
	// Another instance may have committed a candidate since the first scan. A grant is in a row before its add, then in the
	// outbox, and leaves that only with a tombstone. So one that is missed in this order, and then live, was never committed here.
	if isNamed, err = c.loadGrantNames(ctx); err != nil {
		return false, err
	}
	for _, grant := range candidates {
		if isNamed(grant.Name) {
			continue
		} else if isLive, err := refsync.NewCluster(c.Service).IsReferenceLive(ctx, grant); isLive || err != nil {
			return isLive, err
		}
	}
	return false, nil
}

// loadGrantNames scans the rows, and then the outbox's tombstones. It keeps only a hash of each name, to limit its memory.
func (c Check) loadGrantNames(ctx context.Context) (isNamed func(name string) bool, _ error) {
	seed, hashes := maphash.MakeSeed(), map[uint64]bool{}
	err := c.Catalog.VisitObjects(ctx, func(page []catalog.ObjectRow) error {
		for _, row := range page {
			hashes[maphash.String(seed, row.Object.Grant)] = true
		}
		return nil
	})
	if err == nil {
		err = c.Catalog.VisitTombstones(ctx, func(page []catalog.Entry) error {
			for _, entry := range page {
				hashes[maphash.String(seed, entry.Grant.Name)] = true
			}
			return nil
		})
	}
	return func(name string) bool { return hashes[maphash.String(seed, name)] }, err
}
