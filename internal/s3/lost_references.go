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
	// referenceSearchWindow is how many consecutive absent references end a search. A change that fails before it has
	// added its reference leaves one.
	referenceSearchWindow      = 129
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
	return skipCount, isOutdated, b.translateGatewayError(err)
}

// isReferenceOutdated reports whether the reference of object has ended, or the next one has been used.
func isReferenceOutdated(ctx context.Context, cluster *client.Client, object *catalog.Object) (bool, error) {
	if isLive, _, err := getReferenceState(ctx, cluster, object, object.Reference); !isLive {
		return err == nil, err
	}
	_, isUsed, err := getReferenceState(ctx, cluster, object, object.GetNumberedReference(object.ReferenceNumber+1))
	return isUsed, err
}

// findLastReferenceOffset returns by how much the number of the last used reference exceeds object.ReferenceNumber, or 0.
func findLastReferenceOffset(ctx context.Context, cluster *client.Client, object *catalog.Object) (int, error) {
	lastOffset := 0
	for searchedCount := 0; searchedCount < lastOffset+referenceSearchWindow; {
		usedOffsets := make([]int, lastOffset+referenceSearchWindow-searchedCount)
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
		searchedCount, lastOffset = searchedCount+len(usedOffsets), max(lastOffset, slices.Max(usedOffsets))
	}
	return lastOffset, nil
}

// getReferenceState works for a blocked blob too. A used reference is live, deleted or expired.
func getReferenceState(
	ctx context.Context, cluster *client.Client, object *catalog.Object, name string,
) (isLive, isUsed bool, _ error) {
	_, err := cluster.GetCertificate(ctx, object.BlobID, client.WithReference(name))
	if refusal, _ := errors.AsType[*client.StatusError](err); refusal != nil && refusal.ReferenceState != "" {
		return refusal.ReferenceState == "live", refusal.ReferenceState != "absent", nil
	} else if errors.Is(err, client.ErrNotFound) {
		return false, false, nil
	}
	return err == nil, err == nil, err
}
