// Package refsync makes the cluster's references follow the S3 catalog. It adds and tombstones the grants of the outbox,
// deletes garbage, and gives the objects of 81d8f49 their retention references.
//
// A blob is public by ID only if a row says so, or no write of that key has been acknowledged since the row changed.
// docs/internals/s3.md has the rules that keep this invariant.
package refsync

import (
	"context"
	"errors"
	"fmt"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// ErrBlobDeleted means that no reference of the owner keeps the blob.
var ErrBlobDeleted = fmt.Errorf("the blob was deleted outside S3: %w", client.ErrNotFound)

// Cluster changes the references of any owner. A failed call may still take effect, at any later time.
type Cluster interface {
	// AddReference adds a reference without expiry, or returns ErrBlobDeleted. If that needs a reservation, it calls
	// checkReservation after it has got one, and fails with its error. Any later deletion outranks that reservation.
	AddReference(ctx context.Context, reference catalog.Reference, visibility client.Visibility, checkReservation func(context.Context) error) error
	// DeleteReference leaves a tombstone, also for a reference that never existed.
	DeleteReference(ctx context.Context, reference catalog.Reference) error
	IsReferenceLive(ctx context.Context, reference catalog.Reference) (bool, error)
}

type gatewayCluster struct{ service *client.Client }

// NewCluster returns the Cluster behind a client that has a service token.
func NewCluster(service *client.Client) Cluster { return gatewayCluster{service} }

// isGatewayNotFound is false for the 404 of a proxy, which proves nothing.
func isGatewayNotFound(err error) bool {
	refusal, _ := errors.AsType[*client.StatusError](err)
	return refusal != nil && refusal.Code == "not_found"
}

// hideProxyNotFound keeps a caller from taking err for a deleted blob.
func hideProxyNotFound(err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("404 without a gateway's error code: %s", err.Error())
	}
	return err
}

func (c gatewayCluster) AddReference(
	ctx context.Context, reference catalog.Reference, visibility client.Visibility, checkReservation func(context.Context) error,
) error {
	_, err := c.service.ForOwner(reference.Owner).AddReference(ctx, reference.BlobID,
		client.WithReference(reference.Name), client.WithVisibility(visibility), client.WithReservationCheck(checkReservation))
	if isGatewayNotFound(err) {
		return ErrBlobDeleted
	}
	return hideProxyNotFound(err)
}

func (c gatewayCluster) DeleteReference(ctx context.Context, reference catalog.Reference) error {
	err := c.service.ForOwner(reference.Owner).Delete(ctx, reference.BlobID, client.WithReference(reference.Name))
	if isGatewayNotFound(err) {
		return nil
	}
	return hideProxyNotFound(err)
}

func (c gatewayCluster) IsReferenceLive(ctx context.Context, reference catalog.Reference) (bool, error) {
	_, err := c.service.ForOwner(reference.Owner).GetCertificate(ctx, reference.BlobID, client.WithReference(reference.Name))
	if refusal, _ := errors.AsType[*client.StatusError](err); refusal != nil && refusal.ReferenceState != "" {
		return refusal.ReferenceState == "live", nil // A blocked blob has no certificate.
	}
	return err == nil, hideProxyNotFound(err)
}
