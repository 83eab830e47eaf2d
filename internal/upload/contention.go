package upload

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// maxQueueTime limits the wait behind this gateway's other writes of a reference, which may all be timing out.
	maxQueueTime = 4 * time.Second
	// reservationTimeout is how long a write yields to one reservation, whose request may have ended, and maxYieldTime
	// how long to all.
	reservationTimeout = time.Second
	maxYieldTime       = 4 * time.Second
)

// referenceQueues orders the writes that start a generation of one reference. It only reduces conflicts, and safety does
// not depend on it. It has at most one entry per request in progress.
type referenceQueues struct {
	mutex  sync.Mutex
	queues map[blob.Position]*referenceQueue
}

type referenceQueue struct {
	lock      *semaphore.Weighted
	userCount int
}

// joinQueue waits for the earlier writes at position, at most for maxQueueTime. leave is idempotent.
func (r *referenceQueues) joinQueue(ctx context.Context, position blob.Position) (leave func(), hasWaited bool) {
	r.mutex.Lock()
	queue, hasWaited := r.queues[position]
	if !hasWaited {
		queue = &referenceQueue{lock: semaphore.NewWeighted(1)}
		r.queues[position] = queue
	}
	queue.userCount++
	r.mutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, maxQueueTime)
	defer cancel()
	isLocked := queue.lock.Acquire(ctx, 1) == nil
	return sync.OnceFunc(func() {
		if isLocked {
			queue.lock.Release(1)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if queue.userCount--; queue.userCount == 0 {
			delete(r.queues, position)
		}
	}), hasWaited
}

// yieldState is the wait of one operation for the reservations of other requests.
type yieldState struct {
	rank                   blob.Rank
	rankDeadline, deadline time.Time
}

// shouldYield reports whether p would overtake a reservation whose request may still commit it.
func (y *yieldState) shouldYield(p plan, tally *wire.Tally) bool {
	reserved, now := tally.TrustedMinRank, time.Now()
	if reserved == 0 || reserved >= p.record.GetRank() || tally.Record != nil && reserved == tally.Record.GetRank() {
		return false
	}
	if y.deadline.IsZero() {
		y.deadline = now.Add(maxYieldTime)
	}
	if reserved > y.rank {
		y.rank, y.rankDeadline = reserved, now.Add(reservationTimeout)
	}
	return now.Before(y.rankDeadline) && now.Before(y.deadline)
}

// recordOwnReservation keeps the operation from yielding to its own reservation of rank.
func (y *yieldState) recordOwnReservation(rank blob.Rank) { y.rank, y.rankDeadline = rank, time.Time{} }
