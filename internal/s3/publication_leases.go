package s3

import (
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// minLeaseRenewalAge exceeds the usual duration of a public write, which therefore needs no renewal.
const minLeaseRenewalAge = catalog.PublicationLeaseDuration / 5

// runPublicationLeases renews the leases of this instance's public writes, and expires those of killed or paused instances,
// until the backend stops. It never expires its own, however long the catalog takes.
func (b *backend) runPublicationLeases() {
	var isExpiring atomic.Bool
	for wait.Sleep(b.ctx, collectionInterval) {
		now := time.Now()
		var names []string
		for name, startTime := range b.publications.Range {
			if now.Sub(startTime.(time.Time)) >= minLeaseRenewalAge {
				names = append(names, name.(string))
			}
		}
		if err := b.Catalog.RenewPublicationLeases(b.ctx, names); err != nil {
			b.logCollectionError(err)
		} else if isExpiring.CompareAndSwap(false, true) {
			b.tasks.Go(func() { // This waits for a writing connection, which must not delay the next renewal.
				defer isExpiring.Store(false)
				b.logCollectionError(b.Catalog.ExpirePublicationLeases(b.ctx, now))
			})
		}
	}
}
