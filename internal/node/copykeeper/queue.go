package copykeeper

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
)

const (
	// offerDelay gives the gateway of an upload time to send its copy.
	offerDelay = 5 * time.Second
	// A blob beyond maxQueuedCount, or after maxAttemptCount checks, waits for a read or for the next scan.
	maxQueuedCount  = 1 << 16
	maxAttemptCount = 16
	// minRoundInterval separates two searches of the queue for due blobs.
	minRoundInterval = 200 * time.Millisecond
)

var retryBackoff = wait.Backoff{MinDelay: 3 * time.Second, MaxDelay: 20 * time.Minute}

// checkQueue has the blobs that await a check.
type checkQueue struct {
	added chan struct{}

	mutex   sync.Mutex
	entries map[blob.ID]queueEntry
	// epoch is that of the last search. A new one makes every retry due, since it ends the effect of a revocation.
	epoch uint64
}

type queueEntry struct {
	dueTime      time.Time
	retryDelay   time.Duration
	attemptCount int
}

// addEntry keeps the backoff of a blob that has failed several checks, so that reads cannot repeat them at will.
func (q *checkQueue) addEntry(id blob.ID, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entry, isQueued := q.entries[id]
	if dueTime := time.Now().Add(delay); !isQueued && len(q.entries) < maxQueuedCount ||
		isQueued && entry.attemptCount == 0 && dueTime.Before(entry.dueTime) {
		q.entries[id] = queueEntry{dueTime: dueTime}
		wait.SendSignal(q.added)
	}
}

// resetBackoff follows a check that has had its effect.
func (q *checkQueue) resetBackoff(id blob.ID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if entry, isQueued := q.entries[id]; isQueued {
		q.entries[id] = queueEntry{dueTime: entry.dueTime}
	}
}

// listDueBlobs also returns the time until the next blob is due.
func (q *checkQueue) listDueBlobs(epoch uint64) (ids []blob.ID, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, isNewEpoch := time.Now(), epoch != q.epoch
	q.epoch, delay = epoch, time.Hour
	for id, entry := range q.entries {
		if remaining := entry.dueTime.Sub(now); remaining <= 0 || isNewEpoch && entry.attemptCount > 0 {
			ids, delay = append(ids, id), 0
		} else {
			delay = min(delay, remaining)
		}
	}
	return ids, delay
}

func (q *checkQueue) finishCheck(id blob.ID, isSettled bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entry := q.entries[id]
	if isSettled || entry.attemptCount >= maxAttemptCount {
		delete(q.entries, id)
		return
	}
	delay := retryBackoff.GetNextDelay(entry.retryDelay)
	q.entries[id] = queueEntry{time.Now().Add(delay), delay, entry.attemptCount + 1}
}

// ScheduleCheck follows a read that found no usable copy of blob id. It does not block.
func (k *Keeper) ScheduleCheck(id blob.ID) { k.scheduleCheck(id, 0) }

// scheduleCheck ignores a slot that is still to be scanned, so that its handover goes first.
func (k *Keeper) scheduleCheck(id blob.ID, delay time.Duration) {
	if slot := k.getSlot(id); k.getScannedShards(slot.Partition).Has(slot.Shard) {
		k.queue.addEntry(id, delay)
	}
}

// checkDueBlobs returns the delay until the next call.
func (k *Keeper) checkDueBlobs(ctx context.Context, roles *assignment.Roles) time.Duration {
	ids, delay := k.queue.listDueBlobs(roles.GetEpoch())
	var checks errgroup.Group
	checks.SetLimit(checkConcurrency)
	for _, id := range ids {
		checks.Go(func() error {
			k.queue.finishCheck(id, wait.IsClosed(ctx.Done()) || k.checkBlob(ctx, id))
			return nil
		})
	}
	_ = checks.Wait() // No check returns an error.
	if delay < time.Hour {
		wait.Sleep(ctx, minRoundInterval)
	}
	return delay
}
