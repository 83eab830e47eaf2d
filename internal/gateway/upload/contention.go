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
	// A write yields to one reservation, whose request may have ended, for minReservationTimeout. That doubles for each
	// reservation that the same client has lost, at most maxTimeoutExponent times.
	minReservationTimeout = time.Second
	maxTimeoutExponent    = 3
	// maxEarlierYieldTime is how long a write yields to all reservations, beyond the timeout of the latest.
	maxEarlierYieldTime = 3 * time.Second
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

// queueEntry is the membership of one operation in the queue of its reference. An operation joins at most once.
type queueEntry struct {
	queues *referenceQueues
	onWait func() // may be nil
	// release is nil until the operation has joined.
	release func()
}

// joinQueue waits for the earlier writes at position, at most for maxQueueTime.
func (e *queueEntry) joinQueue(ctx context.Context, position blob.Position) (hasWaited bool) {
	if e.release != nil {
		return false
	}
	r := e.queues
	r.mutex.Lock()
	queue, hasWaited := r.queues[position]
	if !hasWaited {
		queue = &referenceQueue{lock: semaphore.NewWeighted(1)}
		r.queues[position] = queue
	}
	queue.userCount++
	r.mutex.Unlock()

	if hasWaited {
		e.reportWait()
	}
	ctx, cancel := context.WithTimeout(ctx, maxQueueTime)
	defer cancel()
	isLocked := queue.lock.Acquire(ctx, 1) == nil
	e.release = sync.OnceFunc(func() {
		if isLocked {
			queue.lock.Release(1)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if queue.userCount--; queue.userCount == 0 {
			delete(r.queues, position)
		}
	})
	return hasWaited
}

// leaveQueue is idempotent.
func (e *queueEntry) leaveQueue() {
	if e.release != nil {
		e.release()
	}
}

func (e *queueEntry) reportWait() {
	if e.onWait != nil {
		e.onWait()
	}
}

// yieldState is the wait of one operation for the reservations of other requests.
type yieldState struct {
	rank                blob.Rank
	startTime, deadline time.Time
}

// shouldYield reports whether p would overtake a reservation whose request may still commit it.
func (y *yieldState) shouldYield(p plan, tally *wire.Tally) bool {
	reserved, now := tally.TrustedMinRank, time.Now()
	if reserved == 0 || reserved >= p.record.GetRank() || tally.Record != nil && reserved == tally.Record.GetRank() {
		return false
	}
	if y.startTime.IsZero() {
		y.startTime = now
	}
	if reserved > y.rank {
		y.rank = reserved
		y.deadline = y.startTime.Add(min(now.Sub(y.startTime), maxEarlierYieldTime) + getReservationTimeout(p, tally))
	}
	return now.Before(y.deadline)
}

// getReservationTimeout returns the timeout of the highest reservation in tally. Its MediaType is the exponent.
func getReservationTimeout(p plan, tally *wire.Tally) time.Duration {
	var exponent uint8
	for _, ballot := range tally.Ballots {
		if bound := ballot.Bound; bound != nil && bound.MediaType > exponent &&
			bound.GetBound(p.record.ID, p.record.Reference) == tally.TrustedMinRank && tally.IsAuthentic(bound) {
			exponent = bound.MediaType
		}
	}
	return minReservationTimeout << min(exponent, maxTimeoutExponent)
}

// recordOwnReservation keeps the operation from yielding to its own reservation of rank.
func (y *yieldState) recordOwnReservation(rank blob.Rank) { y.rank, y.deadline = rank, time.Time{} }
