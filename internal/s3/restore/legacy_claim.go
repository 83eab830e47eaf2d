package restore

import (
	"context"
	"errors"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// claimLegacyCatalog precedes the replacement of initial, the checkpoint that the copies of a catalog of 81d8f49 share. Their IDs
// differ, and so do all their later checkpoints. So each copy stores its identifying records and then lists those of the
// others. Of two that start together, at least one gets ErrOutdated.
func (c *Checkpointer) claimLegacyCatalog(ctx context.Context, initial *catalog.Checkpoint) error {
	records, err := c.catalog.ListIdentifyingRecords(ctx, 1)
	if err != nil {
		return err
	}
	for _, record := range records {
		// On the blob of GetIdentityContent, the record would outdate its own catalog; see hasAnyCopyServed.
		if _, err := c.service.ForOwner(catalog.RecordOwner).PutBytes(ctx, []byte(record.GetName()),
			client.WithReference(record.GetName()), client.WithVisibility(client.Private)); err != nil {
			return err
		}
	}
	if err = c.service.ListReferences(ctx, func(page []client.ListedReference) error {
		return c.refuseOtherClaims(ctx, page)
	}); !errors.Is(err, ErrOutdated) {
		return err
	}
	// Another instance of this catalog may have replaced initial before the other copy's claim.
	if isOutdated, err := (Check{Catalog: c.catalog, Service: c.service}).confirmOutdated(ctx, initial); err != nil || !isOutdated {
		return err
	}
	return ErrOutdated
}

// refuseOtherClaims returns ErrOutdated if page has a record of one of the catalog's buckets or access keys under another ID.
func (c *Checkpointer) refuseOtherClaims(ctx context.Context, page []client.ListedReference) error {
	for _, listed := range page {
		record, isRecord := catalog.ParseRecord(catalog.Reference{Name: listed.Reference, Owner: listed.Owner})
		if !isRecord || record.CatalogID == c.catalog.GetID() {
			continue
		}
		if isCopy, err := c.catalog.IsIdentifiedBy(ctx, record); err != nil {
			return err
		} else if isCopy {
			return ErrOutdated
		}
	}
	return nil
}
