package gc

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// A failed deletion can leave its tombstone on one node, and the cluster loses that with the node's index or the writer key. The blob
// then stays live. So a pair is erased only after a quorum has each removal of its blob, which every later index sync then finds.

const (
	// maxQueuedErasureCount bounds the blobs of one partition that wait for RunErasures. The others are postponed.
	maxQueuedErasureCount = 4 * wire.MaxPageRecords
	// erasureScanInterval separates two scans of the partitions' queues.
	erasureScanInterval = 50 * time.Millisecond
)

// ErasureConfirmer returns the digests of those entries of partition whose removals a quorum has.
type ErasureConfirmer func(ctx context.Context, partition int, entries []store.Entry) (map[blob.ID]store.Digest, error)

// erasureState is the blobs of one partition whose pairs are collectable, apart from their confirmation.
type erasureState struct {
	queuedIDs    map[blob.ID]bool
	isConfirming bool
	// confirmedDigests is the result of an ErasureConfirmer, until Run takes it.
	confirmedDigests map[blob.ID]store.Digest
}

// IsErasureConfirmed reports whether entry, which no record retains, needs no confirmation other than confirmedDigests.
func IsErasureConfirmed(entry store.Entry, confirmedDigests map[blob.ID]store.Digest) bool {
	mayHaveRemoval := entry.GetRecordCount() > 1 || entry.Record != nil && entry.Record.IsRemoval()
	digest, isConfirmed := confirmedDigests[entry.ID]
	return !mayHaveRemoval || isConfirmed && digest == entry.GetDigest()
}

// queueErasure passes blob id to RunErasures.
func (c *Collector) queueErasure(id blob.ID) {
	c.mutex.Lock()
	erasures := &c.schedules[c.Params.GetPartition(id)].erasures
	isFull := len(erasures.queuedIDs) >= maxQueuedErasureCount
	if erasures.queuedIDs == nil {
		erasures.queuedIDs = map[blob.ID]bool{id: true}
	} else if !isFull {
		erasures.queuedIDs[id] = true
	}
	c.mutex.Unlock()
	if wait.SendSignal(c.erasureSignal); isFull {
		c.postponeBlob(id, retryDelay)
	}
}

// RunErasures lets Run erase the queued pairs that confirmErasures returns, until ctx ends. It confirms many partitions
// concurrently, so that one call to a peer can serve them all.
func (c *Collector) RunErasures(ctx context.Context, confirmErasures ErasureConfirmer) {
	var group sync.WaitGroup
	defer group.Wait()
	window := newConfirmationWindow()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.erasureSignal:
		}
		for partition := range c.schedules {
			if ids := c.takeQueuedErasures(partition, window.getLimit()); len(ids) > 0 {
				weight := max(len(ids), min(len(c.GetRoles().View.Committee.Members), c.Params.ShardCount))
				if !window.acquireWeight(ctx, weight) {
					return
				}
				group.Go(func() {
					startTime := time.Now()
					window.releaseWeight(weight, startTime, c.confirmQueuedErasures(ctx, partition, ids, confirmErasures))
				})
			}
		}
		wait.Sleep(ctx, erasureScanInterval)
	}
}

// takeQueuedErasures returns up to maxCount blobs, and none until Run has taken the previous result of partition.
func (c *Collector) takeQueuedErasures(partition, maxCount int) []blob.ID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	erasures := &c.schedules[partition].erasures
	if len(erasures.queuedIDs) == 0 || erasures.isConfirming || len(erasures.confirmedDigests) > 0 {
		return nil
	}
	ids := slices.SortedFunc(maps.Keys(erasures.queuedIDs), blob.CompareIDs)
	remainingIDs := erasures.queuedIDs
	*erasures = erasureState{isConfirming: true}
	if len(ids) > maxCount {
		ids, erasures.queuedIDs = ids[:maxCount], remainingIDs
		for _, id := range ids {
			delete(remainingIDs, id)
		}
	}
	return ids
}

func (c *Collector) confirmQueuedErasures(ctx context.Context, partition int, ids []blob.ID, confirmErasures ErasureConfirmer) (isComplete bool) {
	var confirmedDigests map[blob.ID]store.Digest
	entries, err := c.Store.GetEntries(ids)
	if err == nil {
		confirmedDigests, err = confirmErasures(ctx, partition, entries)
	}
	if err != nil {
		c.LogStoreFailure("cannot confirm the deletion of blobs", "partition", partition, "error", err)
	}
	for _, id := range ids {
		if _, isConfirmed := confirmedDigests[id]; !isConfirmed {
			c.postponeBlob(id, retryDelay)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	erasures := &c.schedules[partition].erasures
	erasures.isConfirming, erasures.confirmedDigests = false, confirmedDigests
	wait.SendSignal(c.wakeSignal)
	wait.SendSignal(c.erasureSignal)
	return len(confirmedDigests) == len(ids)
}

// collectConfirmedBlobs erases the confirmed pairs of partition. collectBlobs has paused for them when it queued them.
func (c *Collector) collectConfirmedBlobs(partition int) {
	c.mutex.Lock()
	erasures := &c.schedules[partition].erasures
	confirmedDigests := erasures.confirmedDigests
	erasures.confirmedDigests = nil
	c.mutex.Unlock()
	if len(confirmedDigests) == 0 {
		return
	}
	wait.SendSignal(c.erasureSignal)
	for batch := range slices.Chunk(slices.SortedFunc(maps.Keys(confirmedDigests), blob.CompareIDs), batchEntryCount) {
		c.collectBatch(partition, batch, confirmedDigests)
	}
	c.resumedAt = time.Now()
}
