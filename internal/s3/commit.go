package s3

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/versity/versitygw/auth"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// An object is written in four steps, so that a crash or a pause between any two leaves no reference forever, and no
// committed object without one:
//
//  1. The cluster gets a new private reference that expires after CommitTimeout.
//  2. The catalog queues the deletion of that reference for the same time, or for the end of its lease if it is public.
//  3. The cluster publishes the reference of a public object, and removes the expiry. Both fail, however late they
//     arrive, once the reference is deleted.
//  4. The catalog adds the object and cancels the deletion in one transaction, unless the collector has claimed it.
//
// Between steps 3 and 4 the write confirms that its client is still waiting. A request that the client sends after
// abandoning this one therefore finds the reservation of step 2 and marks it, and step 4 then confirms the client again.

// writer is the origin of a write.
type writer struct {
	account       auth.Account
	confirmCaller func() error
	isRepair      bool
}

func (b *backend) getWriter(ctx context.Context) writer {
	return writer{account: getAccount(ctx), confirmCaller: func() error { return b.confirmCaller(ctx) }}
}

// assignReference gives object a new reference, and returns the options of step 1.
func (b *backend) assignReference(object *catalog.Object) []client.Option {
	object.Reference = "s3/" + rand.Text()
	return b.getReferenceOptions(object)
}

// getReferenceOptions returns the options of step 1.
func (b *backend) getReferenceOptions(object *catalog.Object) []client.Option {
	return []client.Option{
		client.WithReference(object.Reference), client.WithVisibility(client.Private), client.WithTTL(b.CommitTimeout),
	}
}

// commitObject runs steps 2 and 3, and calls writeRow for step 4. It publishes nothing unless check accepts the key's
// object and the caller is confirmed after step 2, from when on a withdrawal finds the reservation.
func (b *backend) commitObject(
	w writer, bucket *catalog.Bucket, object *catalog.Object, check catalog.Precondition, writeRow func() error,
) (err error) {
	// The reference of step 1 expires unaided, but after step 3 its deletion needs a token of the owner.
	if err := b.accounts.checkAccount(w.account, true); err != nil {
		return err
	}
	if object.IsPublic {
		b.publications.Store(object.Reference, time.Now())
		defer b.publications.Delete(object.Reference)
	}
	if err := b.Catalog.ReserveReference(b.ctx, bucket, object, b.CommitTimeout); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			_ = b.Catalog.CancelReservation(b.ctx, object.Reference) // Without this, the deletion only comes later.
		}
		// A change of the key may have ended the reservation. A failed precondition is then the definite answer.
		if errors.Is(err, catalog.ErrReservationExpired) {
			err = cmp.Or(b.checkCurrentObject(bucket, object.Key, check), err)
		}
	}()
	cluster, reference := b.accounts.getClient(w.account.SessionToken), client.WithReference(object.Reference)
	if object.IsPublic {
		if err := b.checkCurrentObject(bucket, object.Key, check); err != nil {
			return err
		}
		if err := w.confirmCaller(); err != nil {
			return err
		}
		_, err = cluster.Publish(b.ctx, object.BlobID, reference)
	}
	if err == nil {
		_, err = cluster.Extend(b.ctx, object.BlobID, client.NoExpiry, reference)
	}
	if errors.Is(err, client.ErrNotFound) {
		return catalog.ErrReservationExpired
	} else if err != nil {
		return b.translateGatewayError(err)
	}
	if err := b.accounts.checkAccount(w.account, true); err != nil {
		return err
	}
	if err := w.confirmCaller(); err != nil {
		return err
	}
	object.ModifiedAt = time.Now().UTC().Truncate(time.Millisecond)
	return writeRow()
}
