package restore

import (
	"context"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// RecordCatalog stores the records from which a restore learns that served has used the token of service, and
// its unused copies that they are outdated. It must follow UpdateCheckpoint.
func RecordCatalog(ctx context.Context, served *catalog.Catalog, service *client.Client) error {
	token, err := service.DescribeToken(ctx)
	if err != nil {
		return err
	}
	records, err := served.ListIdentifyingRecords(ctx, 1)
	if err != nil {
		return err
	}
	for _, record := range append(records, catalog.Record{CatalogID: served.GetID(), Kind: catalog.TokenRecord, Value: token.Fingerprint}) {
		content := []byte(record.GetName()) // No takedown of an owner's file removes this blob.
		if record.Kind != catalog.TokenRecord {
			content = record.GetIdentityContent()
		}
		if err := NewRecordUploader(service)(ctx, record.GetName(), content); err != nil {
			return err
		}
	}
	return nil
}

// NewRecordUploader returns the Config.UploadRecord of a client with a service token.
func NewRecordUploader(service *client.Client) func(context.Context, string, []byte) error {
	return func(ctx context.Context, name string, content []byte) error {
		_, err := service.ForOwner(catalog.RecordOwner).PutBytes(ctx, content, client.WithReference(name), client.WithVisibility(client.Private))
		return err
	}
}

// visitOwnRecords calls visit for each of the catalog's records of kind.
func (c *comparison) visitOwnRecords(kind catalog.RecordKind, visit func(catalog.Record, catalog.Reference) error) error {
	for _, reference := range c.listing.records {
		if record, _ := catalog.ParseRecord(reference); record.Kind == kind && c.isOwnID[record.CatalogID] {
			if err := visit(record, reference); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkTokensAreRevoked returns an error if the catalog has served with one of the unrevoked service tokens. A stalled
// request could then change the cluster after the listing, and the restore may be the trial of a catalog that still serves.
func (c *comparison) checkTokensAreRevoked(token *client.TokenInfo) error {
	var names []string
	_ = c.visitOwnRecords(catalog.TokenRecord, func(record catalog.Record, _ catalog.Reference) error {
		if name, isUnrevoked := token.ServiceTokenNames[record.Value]; isUnrevoked {
			names = append(names, name)
		}
		return nil
	})
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return &UnrevokedTokensError{slices.Compact(names)}
}

// UnrevokedTokensError refuses a restore.
type UnrevokedTokensError struct{ Names []string }

func (e *UnrevokedTokensError) Error() string {
	return fmt.Sprintf(`the catalog has served with the unrevoked service tokens %q: stop all its instances, run "gimbal token revoke" `+
		`for each, and restore with a new one from "gimbal token create NAME --s3-service"; or use --dry-run`, e.Names)
}
