// Package fairbudget shares a capacity, such as memory or a number of requests, among clients.
package fairbudget

import (
	"container/list"
	"context"
	"sync"
)

// Budget shares Capacity among keys. A key may hold no more than ShareRatio times what remains free, so keys that never release
// leave room for the others. Waiting keys are served round-robin, and the waiters of one key in order. It is safe for concurrent use.
type Budget[Key comparable] struct {
	Capacity int64
	// ShareRatio is 1 if unset.
	ShareRatio int64
	// WaitForSurplus, unless nil, is called repeatedly while there are waiters. It returns how many to admit beyond the limits.
	WaitForSurplus func() (waiterCount int)

	mutex             sync.Mutex
	totalSize         int64
	sizes             map[Key]int64
	queues            map[Key]*queue[Key]
	waitingKeys       list.List // of *queue, by their last admission
	isGrantingSurplus bool
}

type queue[Key comparable] struct {
	key     Key
	waiters list.List     // of *waiter, never empty
	element *list.Element // in Budget.waitingKeys
}

type waiter struct {
	size    int64
	granted chan struct{}
}

// TryAcquire takes size for key if it fits and key has no waiter.
func (b *Budget[Key]) TryAcquire(key Key, size int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.addSizeIfFree(key, size)
}

// Acquire waits until size fits or ctx ends, and reports which.
func (b *Budget[Key]) Acquire(ctx context.Context, key Key, size int64) (isAcquired bool) {
	if ctx.Err() != nil {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.addSizeIfFree(key, size) {
		return true
	}
	w := &waiter{size, make(chan struct{})}
	q := b.getQueue(key)
	element := q.waiters.PushBack(w)
	if b.WaitForSurplus != nil && !b.isGrantingSurplus {
		b.isGrantingSurplus = true
		go b.grantSurplus()
	}
	b.mutex.Unlock()
	select {
	case <-w.granted:
	case <-ctx.Done():
	}
	b.mutex.Lock()
	select {
	case <-w.granted:
		return true
	default:
	}
	b.removeWaiter(q, element)
	if next := q.waiters.Front(); next != nil && next.Value.(*waiter).size < size {
		b.grantWaiters()
	}
	return false
}

// Release returns size, which key holds.
func (b *Budget[Key]) Release(key Key, size int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.totalSize -= size
	if b.sizes[key] -= size; b.sizes[key] == 0 {
		delete(b.sizes, key)
	}
	b.grantWaiters()
}

func (b *Budget[Key]) grantSurplus() {
	for isGranting := true; isGranting; {
		waiterCount := b.WaitForSurplus()
		b.mutex.Lock()
		for ; waiterCount > 0 && b.waitingKeys.Len() > 0; waiterCount-- {
			b.grantWaiter(b.waitingKeys.Front().Value.(*queue[Key]))
		}
		isGranting = b.waitingKeys.Len() > 0
		b.isGrantingSurplus = isGranting
		b.mutex.Unlock()
	}
}

// The following methods require b.mutex.

// hasRoom is true if key would hold no more than ShareRatio times what is free before the call.
func (b *Budget[Key]) hasRoom(key Key, size int64) bool {
	freeSize := b.Capacity - b.totalSize
	return size <= freeSize && b.sizes[key]+size <= freeSize*max(b.ShareRatio, 1)
}

func (b *Budget[Key]) addSizeIfFree(key Key, size int64) (isAdded bool) {
	if isAdded = b.queues[key] == nil && b.hasRoom(key, size); isAdded {
		b.addSize(key, size)
	}
	return isAdded
}

func (b *Budget[Key]) addSize(key Key, size int64) {
	if b.sizes == nil {
		b.sizes = map[Key]int64{}
	}
	b.sizes[key] += size
	b.totalSize += size
}

func (b *Budget[Key]) getQueue(key Key) *queue[Key] {
	if b.queues == nil {
		b.queues = map[Key]*queue[Key]{}
	}
	q := b.queues[key]
	if q == nil {
		q = &queue[Key]{key: key}
		q.element, b.queues[key] = b.waitingKeys.PushBack(q), q
	}
	return q
}

func (b *Budget[Key]) removeWaiter(q *queue[Key], element *list.Element) {
	if q.waiters.Remove(element); q.waiters.Len() == 0 {
		b.waitingKeys.Remove(q.element)
		delete(b.queues, q.key)
	}
}

// grantWaiters admits waiters until the first of each key does not fit.
func (b *Budget[Key]) grantWaiters() {
	for element := b.waitingKeys.Front(); element != nil && b.totalSize < b.Capacity; {
		if q := element.Value.(*queue[Key]); b.hasRoom(q.key, q.waiters.Front().Value.(*waiter).size) {
			b.grantWaiter(q)
			element = b.waitingKeys.Front()
		} else {
			element = element.Next()
		}
	}
}

func (b *Budget[Key]) grantWaiter(q *queue[Key]) {
	w := q.waiters.Front().Value.(*waiter)
	b.addSize(q.key, w.size)
	b.waitingKeys.MoveToBack(q.element)
	b.removeWaiter(q, q.waiters.Front())
	close(w.granted)
}
