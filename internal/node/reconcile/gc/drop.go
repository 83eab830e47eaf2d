package gc

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/wire"
)

// A lying node can withhold the tombstone of a failed deletion until it is old, and then give it to enough shards for a 404.
// If those deleted it, the others would serve the blob again. So an index deletes an old removal only after every holder
// of the partition has confirmed that it has no record which the removal replaces. Until then it spreads by index syncs.

// maxQueuedDropCount bounds the removals of one partition that wait for RunDrops. Another scan finds the others.
const maxQueuedDropCount = 2 * wire.MaxPageRecords

// dropRetryBackoff separates the scans of a partition whose removals are not all confirmed.
var dropRetryBackoff = wait.Backoff{MinDelay: 5 * time.Second, MaxDelay: time.Hour}

// unconfirmedDrops is the state of one partition's removals that are due for deletion.
type unconfirmedDrops struct {
	queued []blob.Record
	// retryTime is zero unless a removal has left the queue without a confirmation.
	retryTime  time.Time
	retryDelay time.Duration
	// hasFailed means that a holder did not answer, so nothing is queued until retryTime.
	hasFailed bool
}

// DropConfirmer returns those of at most wire.MaxPageRecords removals of partition that replace no record of any holder.
// It fails unless every holder answers.
type DropConfirmer func(ctx context.Context, partition int, removals []blob.Record) ([]blob.Record, error)

// IsDroppedRemoval reports whether record, which may be nil, satisfies IsDropped and may have replaced a live record. One from
// before a declared loss does not count, since the cluster may have reused its rank.
func (c *Collector) IsDroppedRemoval(current *assignment.Roles, record *blob.Record) bool {
	return c.IsDropped(current, record) && record.IsRemoval() && !current.View.Committee.PrecedesLoss(record)
}

// deleteRecord deletes a record that satisfies isDeletable, or queues it for RunDrops.
func (c *Collector) deleteRecord(retention Retention, record blob.Record) error {
	if retention.IsObsolete(&record) || !record.IsRemoval() || c.GetRoles().View.Committee.PrecedesLoss(&record) {
		return c.Store.DeleteRecord(record)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if drops := &c.schedules[c.Params.GetPartition(record.ID)].unconfirmed; len(drops.queued) >= maxQueuedDropCount {
		drops.scheduleRetry()
	} else if !drops.hasFailed {
		drops.queued = append(drops.queued, record)
		wait.SendSignal(c.dropSignal)
	}
	return nil
}

func (d *unconfirmedDrops) scheduleRetry() {
	if d.retryTime.IsZero() {
		d.retryDelay = dropRetryBackoff.GetNextDelay(d.retryDelay)
		d.retryTime = time.Now().Add(d.retryDelay)
	}
}

// takeDropRetry reports whether partition needs another scan for its removals.
func (c *Collector) takeDropRetry(partition int) (isDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	drops := &c.schedules[partition].unconfirmed
	if isDue = !drops.retryTime.IsZero() && !time.Now().Before(drops.retryTime); isDue {
		drops.retryTime, drops.hasFailed = time.Time{}, false
	}
	return isDue
}

// resetDropRetry precedes the scan for a new floor.
func (c *Collector) resetDropRetry(partition int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	drops := &c.schedules[partition].unconfirmed
	*drops = unconfirmedDrops{queued: drops.queued}
}

// RunDrops deletes the queued removals that confirmDrops returns, until ctx ends.
func (c *Collector) RunDrops(ctx context.Context, confirmDrops DropConfirmer) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.dropSignal:
		}
		wait.Sleep(ctx, checkDelay) // One request then serves many removals.
		for partition := range c.schedules {
			for hasMore := true; hasMore && ctx.Err() == nil; {
				hasMore = c.dropPage(ctx, partition, confirmDrops)
			}
		}
	}
}

// dropPage reports whether the queue of partition had more than one page.
func (c *Collector) dropPage(ctx context.Context, partition int, confirmDrops DropConfirmer) (hasMore bool) {
	drops := &c.schedules[partition].unconfirmed
	c.mutex.Lock()
	pageSize := min(len(drops.queued), wire.MaxPageRecords)
	page := drops.queued[:pageSize]
	drops.queued = append([]blob.Record(nil), drops.queued[pageSize:]...)
	hasMore = len(drops.queued) > 0
	c.mutex.Unlock()
	if len(page) == 0 {
		return false
	}
	confirmed, err := confirmDrops(ctx, partition, page)
	if err == nil {
		err = c.deleteRemovals(partition, confirmed)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case err != nil:
		c.Logger.Debug("cannot drop old tombstones", "partition", partition, "error", err)
		drops.queued, drops.hasFailed = nil, true
		drops.scheduleRetry()
	case len(confirmed) < len(page):
		drops.scheduleRetry()
	case drops.retryTime.IsZero():
		drops.retryDelay = 0
	}
	return hasMore
}

func (c *Collector) deleteRemovals(partition int, removals []blob.Record) error {
	lock := c.GetPartitionReadLock(partition)
	lock.Lock()
	defer lock.Unlock()
	for _, record := range removals {
		if c.Store.IsSynced(partition) && c.isDroppable(c.GetRetention(c.GetRoles()), &record) {
			if err := c.Store.DeleteRecord(record); err != nil {
				return err
			}
		}
	}
	return nil
}
