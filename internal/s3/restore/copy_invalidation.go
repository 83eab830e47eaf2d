package restore

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

// CopyInvalidator ends the markers of a serving catalog.
type CopyInvalidator struct {
	catalog *catalog.Catalog
	service *client.Client
	cluster refsync.Cluster
	// listings lets concurrent calls of findMarker share one listing.
	listings singleflight.Group
	// isMarkerVerified is set by the first success of findMarker.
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
	// An outdated copy would otherwise skip the marker that shows it to be one.
	checkpoint, err := i.findMarker(ctx)
	if err != nil {
		return err
	}
	entries, err := i.catalog.ReplaceMarker(ctx, checkpoint)
	if err != nil {
		return err
	}
	return refsync.NewOutbox(i.catalog, i.cluster).ExecuteEntries(ctx, entries)
}

// findMarker returns the checkpoint as of the call. It returns ErrOutdated if the catalog still names its marker after that has ended.
func (i *CopyInvalidator) findMarker(ctx context.Context) (*catalog.Checkpoint, error) {
	checkpoint, err := i.catalog.GetCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	isOutdated, err := i.cluster.HasTombstone(ctx, checkpoint.GetMarker())
	if isOutdated {
		isOutdated, err = Check{Catalog: i.catalog}.confirmOutdated(ctx, checkpoint)
	} else if err == nil && mayHaveDroppedMarker(checkpoint, i.service.GetEra()) {
		_, err, _ = i.listings.Do("", func() (any, error) { return nil, Check{Catalog: i.catalog, Service: i.service}.VerifyCatalog(ctx) })
	}
	if isOutdated {
		return nil, ErrOutdated
	} else if err == nil {
		i.isMarkerVerified.Store(true)
	}
	return checkpoint, err
}

// VerifyMarker returns nil once the cluster has shown that the catalog lacks no grant, which Check.AcceptsRead leaves open.
func (i *CopyInvalidator) VerifyMarker(ctx context.Context) (err error) {
	if !i.isMarkerVerified.Load() {
		_, err = i.findMarker(ctx)
	}
	return err
}
