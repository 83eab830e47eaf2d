package restore

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/client"
)

const (
	// repairOwner differs from catalog.RecordOwner, so that its reference neither revives a checkpoint nor lets a read confirm one.
	repairOwner     = "s3:repair"
	repairReference = "s3-catalog/repair"
	repairTTL       = time.Hour
)

// RepairCheckpoint uploads the blob of the catalog's checkpoint again. While that blob is lost, the cluster answers neither a read
// nor a request for a certificate, so VerifyCatalog cannot decide. The upload changes no reference of catalog.RecordOwner.
func (c Check) RepairCheckpoint(ctx context.Context) error {
	checkpoint, err := c.Catalog.GetCheckpoint(ctx)
	if err != nil {
		return err
	}
	_, err = c.Service.ForOwner(repairOwner).PutBytes(ctx, []byte(checkpoint.Name),
		client.WithReference(repairReference), client.WithVisibility(client.Private), client.WithTTL(repairTTL))
	return err
}
