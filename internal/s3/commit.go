package s3

import (
	"crypto/rand"
	"errors"
	"time"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// An object is written in four steps, so that a crash or a pause between any two leaves no reference forever, and no
// committed object without one:
//
//  1. The cluster gets a new reference that expires after CommitTimeout.
//  2. The catalog queues the deletion of that reference for the same time.
//  3. The cluster removes the reference's expiry. This fails, however late it arrives, once the reference is deleted.
//  4. The catalog adds the object and cancels the deletion in one transaction, unless the collector has claimed it.

// assignReference gives object a new reference, and returns the options of step 1.
func (b *backend) assignReference(object *catalog.Object) []client.Option {
	object.Reference = "s3/" + rand.Text()
	visibility := client.Private
	if object.IsPublic {
		visibility = client.Public
	}
	return []client.Option{
		client.WithReference(object.Reference), client.WithVisibility(visibility), client.WithTTL(b.CommitTimeout),
	}
}

// commitObject runs steps 2 and 3, and calls writeRow for step 4.
func (b *backend) commitObject(
	cluster *client.Client, bucket *catalog.Bucket, object *catalog.Object, writeRow func() error,
) error {
	if err := b.Catalog.ReserveReference(b.ctx, bucket, object, b.CommitTimeout); err != nil {
		return err
	}
	return b.commitReservedObject(cluster, object, writeRow)
}

// commitReservedObject runs step 3, and calls writeRow for step 4.
func (b *backend) commitReservedObject(cluster *client.Client, object *catalog.Object, writeRow func() error) error {
	_, err := cluster.Extend(b.ctx, object.BlobID, client.NoExpiry, client.WithReference(object.Reference))
	if errors.Is(err, client.ErrNotFound) {
		err = catalog.ErrReservationExpired
	} else if err = b.translateGatewayError(err); err == nil {
		object.ModifiedAt = time.Now().UTC().Truncate(time.Millisecond)
		err = writeRow()
	}
	if err != nil {
		_ = b.Catalog.CancelReservation(b.ctx, object.Reference) // Without this, the deletion only comes later.
	}
	return err
}
