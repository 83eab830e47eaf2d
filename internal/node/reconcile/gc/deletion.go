package gc

import (
	"context"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
)

// A deletion costs more afterwards than in the collector, since the index is flushed and compacted. So the collector
// pauses for maxDeletionPause per blob, or less if all blobs of the node would then take over maxTotalPause.
const (
	maxDeletionPause = 2 * time.Millisecond
	maxTotalPause    = 30 * time.Minute
)

// collectBlobs calls deleteBatch for the sorted ids of partition, and pauses after each batch.
func (c *Collector) collectBlobs(ctx context.Context, partition int, ids []blob.ID) {
	for batch := range slices.Chunk(ids, batchEntryCount) {
		c.collectBatch(partition, batch, nil)
		wait.Sleep(ctx, time.Duration(len(batch))*c.getDeletionPause())
		c.resumedAt = time.Now()
	}
}

// collectBatch calls deleteBatch, and postpones ids if that fails.
func (c *Collector) collectBatch(partition int, ids []blob.ID, confirmedDigests map[blob.ID]store.Digest) {
	if err := c.deleteBatch(partition, ids, confirmedDigests); err != nil {
		c.LogStoreFailure("cannot collect blobs", "partition", partition, "error", err)
		for _, id := range ids {
			c.postponeBlob(id, retryDelay)
		}
	}
}

// getDeletionPause returns the pause per blob. It is 0 while the disk refuses writes, which deletions may end.
func (c *Collector) getDeletionPause() time.Duration {
	if !c.Store.GetUsage().Writable {
		return 0
	}
	recordCount := 1
	for partition := range c.schedules {
		recordCount += c.Store.GetRecordCount(partition)
	}
	return min(maxDeletionPause, maxTotalPause/time.Duration(recordCount))
}

func (c *Collector) postponeBlob(id blob.ID, delay time.Duration) {
	// A shorter delay could round to zero, and the loop would then never sleep.
	c.scheduleBlob(id, c.getDueTimesAfter(max(delay, checkDelay)))
}

// deleteBatch deletes the pairs of ids that are deleted, expired or abandoned, and then their obsolete records. The
// partition's lock excludes commits from the check until the deletion (invariant I7). It queues a blob that fails IsErasureConfirmed.
func (c *Collector) deleteBatch(partition int, ids []blob.ID, confirmedDigests map[blob.ID]store.Digest) error {
	lock := c.GetPartitionLock(partition)
	lock.Lock()
	defer lock.Unlock()
	entries, err := c.Store.GetEntries(ids)
	if err != nil {
		return err
	}
	var (
		retention       = c.GetRetention(c.GetRoles())
		collectedIDs    []blob.ID
		obsoleteRecords []*blob.Record
		totalPairCount  int
	)
	for _, entry := range entries {
		entry = c.Store.IncludeUnreadablePairs(entry)
		pairCount := c.countDeletablePairs(retention, entry)
		if pairCount > 0 && !IsErasureConfirmed(entry, confirmedDigests) {
			c.queueErasure(entry.ID)
			continue
		}
		if totalPairCount += pairCount; pairCount > 0 {
			collectedIDs = append(collectedIDs, entry.ID)
		}
		if pairCount == len(entry.Pairs) && c.isDeletable(retention, entry.Record) {
			obsoleteRecords = append(obsoleteRecords, entry.Record)
		}
	}
	if err := c.Store.DeletePairs(collectedIDs, func(_ int, record *blob.Record, pair store.Pair) bool {
		return retention.isCollectable(record, pair)
	}); err != nil {
		return err
	}
	c.Metrics.DeletedPairs.WithLabelValues("collected").Add(float64(totalPairCount))
	for _, record := range obsoleteRecords {
		if err := c.deleteRecord(retention, *record); err != nil {
			return err
		}
	}
	return nil
}

// countDeletablePairs returns the number of the collectable pairs of entry, or 0 if their deletion must wait. It
// postpones a blob that is not retained and will still have a pair.
func (c *Collector) countDeletablePairs(retention Retention, entry store.Entry) (pairCount int) {
	if retention.IsRetained(entry.Record) {
		return 0
	}
	for _, pair := range entry.Pairs {
		if retention.isCollectable(entry.Record, pair) {
			pairCount++
		} else {
			c.postponeBlob(entry.ID, retention.getPendingTime(entry.Record, pair))
		}
	}
	switch {
	case pairCount == 0:
	case c.pending.hasWrite(entry.ID, c.pendingTimeout):
		c.postponeBlob(entry.ID, commitTimeout)
	case !c.AreStoredBlobsFresh(c.Params.GetPartition(entry.ID)):
		c.postponeBlob(entry.ID, retryDelay)
	default:
		return pairCount
	}
	return 0
}
