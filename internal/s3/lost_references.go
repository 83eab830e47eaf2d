package s3

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	// maxLostReferenceCount is how many changes of an object's visibility after a backup can be undone after its restore.
	maxLostReferenceCount = 64
	// referenceSearchWindow also covers one change of a blocked blob, which skips maxLostReferenceCount numbers.
	referenceSearchWindow      = 2*maxLostReferenceCount + 1
	referenceSearchConcurrency = 8
)

// findLostReferences reports whether the cluster may have later references of object than a restored catalog knows.
// Their numbers exceed object.ReferenceNumber by at most skipCount.
func (b *backend) findLostReferences(
	ctx context.Context, cluster *client.Client, object *catalog.Object,
) (skipCount int, isOutdated bool, err error) {
	isRestored, err := b.Catalog.IsRestored(ctx)
	if err != nil {
		return 0, false, err
	}
	// A change that was unfinished in the backup may have been acknowledged since.
	if isOutdated = isRestored && object.HasUncommittedReference(); !isOutdated {
		isOutdated, err = isReferenceOutdated(ctx, cluster, object)
	}
	if isOutdated {
		skipCount, err = findLastReferenceOffset(ctx, cluster, object)
	}
	switch {
	case !errors.Is(err, client.ErrBlocked):
		return skipCount, isOutdated, b.translateGatewayError(err)
	case isRestored:
		return maxLostReferenceCount, true, nil // The gateway certifies no reference of a blocked blob.
	}
	return 0, true, nil
}

// isReferenceOutdated reports whether the reference of object is deleted, or the next one is live.
func isReferenceOutdated(ctx context.Context, cluster *client.Client, object *catalog.Object) (bool, error) {
	if isLive, err := isReferenceLive(ctx, cluster, object, object.Reference); !isLive {
		return err == nil, err
	}
	return isReferenceLive(ctx, cluster, object, object.GetNumberedReference(object.ReferenceNumber+1))
}

// findLastReferenceOffset returns by how much the number of the last live reference exceeds object.ReferenceNumber, or 0.
func findLastReferenceOffset(ctx context.Context, cluster *client.Client, object *catalog.Object) (int, error) {
	lastOffset := 0
	for searchedCount := 0; searchedCount < lastOffset+referenceSearchWindow; {
		liveOffsets := make([]int, lastOffset+referenceSearchWindow-searchedCount)
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(referenceSearchConcurrency)
		for i := range liveOffsets {
			offset := searchedCount + 1 + i
			group.Go(func() error {
				isLive, err := isReferenceLive(ctx, cluster, object, object.GetNumberedReference(object.ReferenceNumber+offset))
				if isLive {
					liveOffsets[i] = offset
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return 0, err
		}
		searchedCount, lastOffset = searchedCount+len(liveOffsets), max(lastOffset, slices.Max(liveOffsets))
	}
	return lastOffset, nil
}

func isReferenceLive(ctx context.Context, cluster *client.Client, object *catalog.Object, name string) (bool, error) {
	_, err := cluster.GetCertificate(ctx, object.BlobID, client.WithReference(name))
	if errors.Is(err, client.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}
