package restore

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

// CopyInvalidator ends the markers of a serving catalog.
type CopyInvalidator struct {
	catalog *catalog.Catalog
	service *client.Client
	cluster refsync.Cluster
	// listings lets concurrent calls of checkMarker share one listing.
	listings singleflight.Group
	// listedEra is the era in which the last listing that found no unnamed grant began.
	listedEra atomic.Uint32
	// isMarkerVerified is set by the first success of checkMarker.
	isMarkerVerified atomic.Bool
	// startCount counts the replacements that have started.
	startCount atomic.Int64

	// lock guards the remaining fields. finishedCount is startCount as of the last replacement that has ended, with lastError.
	lock          *semaphore.Weighted
	finishedCount int64
	lastError     error
}

// NewCopyInvalidator returns the CopyInvalidator of served.
func NewCopyInvalidator(served *catalog.Catalog, service *client.Client) *CopyInvalidator {
	return &CopyInvalidator{catalog: served, service: service, cluster: refsync.NewCluster(service), lock: semaphore.NewWeighted(1)}
}

// OutdateCopies is refsync.Outbox.OutdateCopies. The calls that arrive during one replacement share the next.
func (i *CopyInvalidator) OutdateCopies(ctx context.Context) error {
	earlierCount := i.startCount.Load()
	if err := i.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer i.lock.Release(1)
	if i.finishedCount <= earlierCount {
		i.finishedCount = i.startCount.Add(1)
		i.lastError = i.endMarkers(ctx)
	}
	return i.lastError
}

// endMarkers ends the marker that the catalog names now, and all earlier markers and checkpoints.
func (i *CopyInvalidator) endMarkers(ctx context.Context) error {
	checkpoint, err := i.catalog.GetCheckpoint(ctx)
	if err != nil {
		return err
	}
	var next *catalog.Checkpoint
	lookups, lookupContext := errgroup.WithContext(ctx)
	lookups.Go(func() (err error) {
		next, err = refsync.ChooseNextMarker(lookupContext, i.cluster, checkpoint)
		return err
	})
	// An outdated copy would otherwise skip the marker that shows it to be one.
	lookups.Go(func() error { return i.checkMarker(ctx, checkpoint) })
	if err := lookups.Wait(); err != nil {
		return err
	}
	entries, err := i.catalog.ReplaceMarker(ctx, checkpoint, next)
	if err != nil {
		return err
	}
	return refsync.NewOutbox(i.catalog, i.cluster).ExecuteEntries(ctx, entries)
}

// checkMarker returns ErrOutdated if the catalog still names the marker of checkpoint after that has ended.
func (i *CopyInvalidator) checkMarker(ctx context.Context, checkpoint *catalog.Checkpoint) error {
	isOutdated, err := refsync.HasMarkerEnded(ctx, i.cluster, checkpoint.GetMarker())
	if !isOutdated && err == nil && mayHaveDroppedMarker(checkpoint, i.service.GetEra()) {
		isOutdated, err = i.hasUnnamedGrant(ctx)
	}
	if isOutdated {
		isOutdated, err = Check{Catalog: i.catalog}.confirmOutdated(ctx, checkpoint)
	}
	if isOutdated {
		return ErrOutdated
	} else if err == nil {
		i.isMarkerVerified.Store(true)
	}
	return err
}

// hasUnnamedGrant lists once in a retention. Checkpoint.Era does not advance while the partition of the checkpoint has failed.
func (i *CopyInvalidator) hasUnnamedGrant(ctx context.Context) (bool, error) {
	result, err, _ := i.listings.Do("", func() (any, error) {
		era := i.service.GetEra()
		if blob.Era(era).KeepsTombstonesSince(blob.Era(i.listedEra.Load())) {
			return false, nil
		}
		isFound, err := Check{Catalog: i.catalog, Service: i.service}.hasUnnamedGrant(ctx)
		if !isFound && err == nil {
			i.listedEra.Store(era)
		}
		return isFound, err
	})
	return result.(bool), err
}

// VerifyMarker returns nil once the cluster has shown that the catalog lacks no grant, which Check.AcceptsRead leaves open.
func (i *CopyInvalidator) VerifyMarker(ctx context.Context) error {
	if i.isMarkerVerified.Load() {
		return nil
	}
	checkpoint, err := i.catalog.GetCheckpoint(ctx)
	if err != nil {
		return err
	}
	return i.checkMarker(ctx, checkpoint)
}
