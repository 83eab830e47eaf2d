package s3

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	// referenceSearchWindow is how many consecutive absent references end a search. A change that fails before it has
	// added its reference leaves one, until the collector deletes it after the next successful change.
	referenceSearchWindow = 129
	// restoredSearchWindow replaces it for the objects of a restored catalog that show no change, since each deletion searches.
	restoredSearchWindow       = catalog.MarkerInterval
	referenceSearchConcurrency = 8
)

// findLostReferences reports whether the cluster may have later references of object than a restored catalog knows.
// Their numbers exceed object.ReferenceNumber by at most skipCount. isLive is the state of object.Reference.
func (b *backend) findLostReferences(
	ctx context.Context, cluster *client.Client, object *catalog.Object, isLive bool,
) (skipCount int, isOutdated bool, err error) {
	isRestored, err := b.Catalog.IsRestored(ctx)
	if err != nil {
		return 0, false, err
	}
	// A change that was unfinished in the backup may have been acknowledged since.
	isOutdated = !isLive || isRestored && object.HasUncommittedReference()
	firstWindow := 1
	if isOutdated {
		firstWindow = referenceSearchWindow
	} else if isRestored {
		firstWindow = restoredSearchWindow
	}
	skipCount, err = findLastReferenceOffset(ctx, cluster, object, firstWindow)
	return skipCount, isOutdated || skipCount > 0, b.translateGatewayError(err)
}

// findLastReferenceOffset returns by how much the number of the last used reference exceeds object.ReferenceNumber, or 0.
// It looks beyond firstWindow numbers only if one of them is used.
func findLastReferenceOffset(ctx context.Context, cluster *client.Client, object *catalog.Object, firstWindow int) (int, error) {
	lastOffset := 0
	for searchedCount, endCount := 0, firstWindow; searchedCount < endCount; {
		usedOffsets := make([]int, endCount-searchedCount)
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(referenceSearchConcurrency)
		for i := range usedOffsets {
			offset := searchedCount + 1 + i
			group.Go(func() error {
				_, isUsed, err := getReferenceState(ctx, cluster, object, object.GetNumberedReference(object.ReferenceNumber+offset))
				if isUsed {
					usedOffsets[i] = offset
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return 0, err
		}
		if searchedCount, lastOffset = endCount, max(lastOffset, slices.Max(usedOffsets)); lastOffset > 0 {
			endCount = lastOffset + referenceSearchWindow
		}
	}
	return lastOffset, nil
}

// writeMarkers gives a tombstone to each absent marker between the references of current and next.
func writeMarkers(ctx context.Context, cluster *client.Client, current, next *catalog.Object) error {
	for _, name := range current.ListMarkersBefore(next) {
		_, isUsed, err := getReferenceState(ctx, cluster, current, name)
		if err == nil && !isUsed {
			err = deleteReference(ctx, cluster, current.BlobID, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getReferenceState works for a blocked blob too. A used reference is live, deleted or expired.
func getReferenceState(
	ctx context.Context, cluster *client.Client, object *catalog.Object, name string,
) (isLive, isUsed bool, _ error) {
	_, err := cluster.GetCertificate(ctx, object.BlobID, client.WithReference(name))
	return parseReferenceState(err)
}

// parseReferenceState takes the error of GetCertificate.
func parseReferenceState(err error) (isLive, isUsed bool, _ error) {
	if refusal, _ := errors.AsType[*client.StatusError](err); refusal != nil && refusal.ReferenceState != "" {
		return refusal.ReferenceState == "live", refusal.ReferenceState != "absent", nil
	} else if hasGatewayCode(err, "not_found") {
		return false, false, nil
	} else if errors.Is(err, client.ErrNotFound) { // Wrapping err would report a deleted blob.
		return false, false, fmt.Errorf("get the state of a reference: 404 without a gateway's error code: %s", err.Error())
	}
	return err == nil, err == nil, err
}
