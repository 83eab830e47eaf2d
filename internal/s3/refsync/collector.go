package refsync

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const garbageConcurrency = 32

var errRetentionEnded = errors.New("the retention period has ended")

// Collector deletes the retention references of deleted and replaced objects, and the references of parts.
type Collector struct {
	catalog   *catalog.Catalog
	cluster   Cluster
	retention time.Duration
	// moves lets the concurrent writes of one key share the move of a reference.
	moves singleflight.Group
}

// NewCollector returns a Collector that keeps garbage for retention.
func NewCollector(source *catalog.Catalog, cluster Cluster, retention time.Duration) *Collector {
	return &Collector{catalog: source, cluster: cluster, retention: retention}
}

// Run moves and deletes garbage until ctx ends.
func (c *Collector) Run(ctx context.Context, logger *slog.Logger) {
	var moves sync.WaitGroup
	defer moves.Wait()
	moves.Go(func() { c.queueMissingMoves(ctx, logger) })
	moves.Go(func() {
		queue[catalog.Reference]{
			concurrency: garbageConcurrency, failureMessage: "moving deleted content to a retained reference failed, and will be retried",
			getTime: c.catalog.GetTime, claim: c.catalog.ClaimMoves, execute: c.shareMove,
		}.run(ctx, logger)
	})
	moves.Go(func() {
		queue[catalog.Reference]{
			concurrency: garbageConcurrency, failureMessage: "ending an interrupted write failed, and will be retried",
			getTime: c.catalog.GetEarliestTime, claim: c.catalog.ClaimPendingWrites, execute: c.endPendingWrite,
		}.run(ctx, logger)
	})
	queue[catalog.Reference]{
		concurrency: garbageConcurrency, failureMessage: "deleting an unused reference failed, and will be retried",
		getTime: c.catalog.GetEarliestTime, claim: c.claimGarbage, execute: c.deleteGarbage,
	}.run(ctx, logger)
}

// queueMissingMoves queues the moves of the retained garbage that has none, such as that of an instance of d74b435e. It retries until ctx ends.
func (c *Collector) queueMissingMoves(ctx context.Context, logger *slog.Logger) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = catalog.ClaimDuration {
		err := c.catalog.QueueMissingMoves(ctx, c.catalog.GetEarliestTime().Add(catalog.ClaimDuration-c.retention))
		if err == nil || ctx.Err() != nil {
			return
		}
		logger.Warn("queueing the moves of deleted content failed, and will be retried", "error", err)
	}
}

// endPendingWrite ends a write that has timed out. Stored content becomes an orphan, since the catalog may be a snapshot that lacks the commit.
func (c *Collector) endPendingWrite(ctx context.Context, reference catalog.Reference) error {
	if isLive, err := c.cluster.IsReferenceLive(ctx, reference); err != nil {
		return err
	} else if isLive {
		return c.catalog.OrphanWrite(ctx, reference)
	}
	return c.catalog.DiscardTimedOutWrite(ctx, reference)
}

func (c *Collector) claimGarbage(ctx context.Context, now time.Time, limit int) ([]catalog.Reference, error) {
	return c.catalog.ClaimGarbage(ctx, now.Add(-c.retention), limit)
}

func (c *Collector) deleteGarbage(ctx context.Context, reference catalog.Reference) error {
	if err := c.cluster.DeleteReference(ctx, reference); err != nil {
		return err
	}
	return c.catalog.DeleteGarbage(ctx, reference)
}

// ExecuteMoves moves references, after which no signed token reads through them. It leaves those of a blocked blob, which
// nobody reads, to Run.
func (c *Collector) ExecuteMoves(ctx context.Context, references []catalog.Reference) error {
	var group errgroup.Group
	group.SetLimit(garbageConcurrency)
	for _, reference := range references {
		group.Go(func() error {
			if err := c.shareMove(ctx, reference); !errors.Is(err, client.ErrBlocked) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *Collector) shareMove(ctx context.Context, reference catalog.Reference) error {
	_, err, _ := c.moves.Do(reference.BlobID.String()+reference.Name, func() (any, error) { return nil, c.moveGarbage(ctx, reference) })
	return err
}

// moveGarbage adds the retained reference of reference, and then deletes reference. The condition keeps that add from outliving a purge.
func (c *Collector) moveGarbage(ctx context.Context, reference catalog.Reference) error {
	beginMove := func(ctx context.Context) error {
		isRetained, err := c.catalog.BeginMove(ctx, reference, c.catalog.GetEarliestTime().Add(-c.retention))
		if err == nil && !isRetained {
			return errRetentionEnded
		}
		return err
	}
	condition := &Condition{c.catalog.GetEra(), beginMove}
	err := beginMove(ctx)
	if err == nil {
		err = c.cluster.AddReference(ctx, reference.GetRetainedReference(), client.Private, condition)
	}
	// No reference to a lost blob gets a certificate. A cache may still serve the blob, so reference must end all the same.
	isReleased := err == nil || IsContentLost(err)
	if errors.Is(err, errRetentionEnded) {
		// Another instance may have finished the move, or a failover may have lost the write that released reference.
		isReleased, err = c.catalog.IsGarbage(ctx, reference)
	} else if errors.Is(err, ErrBlobDeleted) {
		// The cluster may have lost its records, and an import restores each reference without a tombstone. That must not undo a
		// client's write, but may recover an orphan or an object that a restore has dropped.
		isReleased, err = c.catalog.HasKeyMove(ctx, reference)
	}
	if isReleased {
		err = c.cluster.DeleteReference(ctx, reference)
	}
	if err != nil {
		return err
	}
	return c.catalog.FinishMove(ctx, reference, isReleased)
}

// CountDueGarbage returns the number of references whose retention period has ended, or that are still to be moved.
func (c *Collector) CountDueGarbage(ctx context.Context) (int64, error) {
	return c.catalog.CountGarbage(ctx, c.catalog.GetEarliestTime().Add(-c.retention))
}
