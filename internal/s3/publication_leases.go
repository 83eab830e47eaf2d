package s3

import (
	"time"

	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/wait"
)

// minLeaseRenewalAge exceeds the usual duration of a public write, which therefore needs no renewal.
const minLeaseRenewalAge = catalog.PublicationLeaseDuration / 5

// runPublicationLeases renews the leases of this instance's public writes, and expires those of killed or paused instances,
// until the backend stops. It never expires its own, however long the catalog takes.
func (b *backend) runPublicationLeases() {
	for wait.Sleep(b.ctx, collectionInterval) {
		now := time.Now()
		var names []string
		for name, startTime := range b.publications.Range {
			if now.Sub(startTime.(time.Time)) >= minLeaseRenewalAge {
				names = append(names, name.(string))
			}
		}
		err := b.Catalog.RenewPublicationLeases(b.ctx, names)
		if err == nil {
			err = b.Catalog.ExpirePublicationLeases(b.ctx, now)
		}
		b.logCollectionError(err)
	}
}
