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
	// AddReference adds a reference without expiry, or returns ErrBlobDeleted. condition may be nil.
	AddReference(ctx context.Context, reference catalog.Reference, visibility client.Visibility, condition *Condition) error
	// DeleteReference leaves a tombstone, also for a reference that never existed.
	DeleteReference(ctx context.Context, reference catalog.Reference) error
	IsReferenceLive(ctx context.Context, reference catalog.Reference) (bool, error)
	// HasTombstone reports whether reference itself has been deleted. It is false after a deletion of all references.
	HasTombstone(ctx context.Context, reference catalog.Reference) (bool, error)
}

// Condition keeps a delayed add from reviving a reference that was deleted after the decision to add it.
type Condition struct {
	// Era is from before that decision. The add needs a reservation if the cluster has a record of the reference, or may
	// have dropped a tombstone since Era.
	Era uint32
	// CheckReservation is called once the add has a reservation, and its error ends the add. Any later deletion outranks
	// that reservation.
	CheckReservation func(context.Context) error
}

type gatewayCluster struct{ service *client.Client }

// NewCluster returns the Cluster behind a client that has a service token.
func NewCluster(service *client.Client) Cluster { return gatewayCluster{service} }

// isGatewayNotFound is false for the 404 of a proxy, which proves nothing.
func isGatewayNotFound(err error) bool {
	refusal, _ := errors.AsType[*client.StatusError](err)
	return refusal != nil && refusal.Code == "not_found"
}

// IsContentLost reports whether an add has failed because too few shards have the blob to rebuild it.
func IsContentLost(err error) bool {
	refusal, _ := errors.AsType[*client.StatusError](err)
	return refusal != nil && refusal.Code == "content_lost"
}

// hideProxyNotFound keeps a caller from taking err for a deleted blob.
func hideProxyNotFound(err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("404 without a gateway's error code: %s", err.Error())
	}
	return err
}

func (c gatewayCluster) AddReference(
	ctx context.Context, reference catalog.Reference, visibility client.Visibility, condition *Condition,
) error {
	options := []client.Option{client.WithReference(reference.Name), client.WithVisibility(visibility)}
	if condition != nil {
		options = append(options, client.WithEra(condition.Era), client.WithReservationCheck(condition.CheckReservation))
	}
	_, err := c.service.ForOwner(reference.Owner).AddReference(ctx, reference.BlobID, options...)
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
	state, err := GetReferenceState(ctx, reference, c.service)
	return state == "live", hideProxyNotFound(err)
}

func (c gatewayCluster) HasTombstone(ctx context.Context, reference catalog.Reference) (bool, error) {
	state, err := GetReferenceState(ctx, reference, c.service)
	return state == "ended", hideProxyNotFound(err)
}

// GetReferenceState returns "live", "ended" or "absent", or an error.
func GetReferenceState(ctx context.Context, reference catalog.Reference, service *client.Client) (string, error) {
	_, err := service.ForOwner(reference.Owner).GetCertificate(ctx, reference.BlobID, client.WithReference(reference.Name))
	if refusal, _ := errors.AsType[*client.StatusError](err); refusal != nil && refusal.ReferenceState != "" {
		return refusal.ReferenceState, nil // A blocked blob has no certificate.
	} else if err != nil {
		return "", err
	}
	return "live", nil
}
