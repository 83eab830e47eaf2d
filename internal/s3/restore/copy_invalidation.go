package restore

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

// CopyInvalidator ends the checkpoints of a serving catalog on demand, beside the instance's periodic Checkpointer.
type CopyInvalidator struct {
	// startCount counts the replacements that have started.
	startCount atomic.Int64

	// lock guards the remaining fields. finishedCount is startCount as of the last replacement that has ended, with lastError.
	lock          *semaphore.Weighted
	checkpointer  *Checkpointer
	finishedCount int64
	lastError     error
}

// NewCopyInvalidator returns the CopyInvalidator of served.
func NewCopyInvalidator(served *catalog.Catalog, service *client.Client) *CopyInvalidator {
	return &CopyInvalidator{lock: semaphore.NewWeighted(1), checkpointer: NewCheckpointer(served, service)}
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
		i.lastError = i.endCheckpoints(ctx)
	}
	return i.lastError
}

// endCheckpoints ends the checkpoint that the catalog names now, and all earlier ones. Another instance may have replaced them.
func (i *CopyInvalidator) endCheckpoints(ctx context.Context) error {
	c := i.checkpointer
	if _, _, err := c.replaceCheckpoint(ctx, true); err != nil {
		return err
	}
	entries, err := c.catalog.ListCheckpointEntries(ctx)
	if err != nil {
		return err
	}
	return refsync.NewOutbox(c.catalog, refsync.NewCluster(c.service)).ExecuteEntries(ctx, entries)
}
