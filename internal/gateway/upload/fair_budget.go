package upload

import (
	"context"
	"sync"
)

// fairBudget shares a capacity among keys. A key may hold no more than remains free, so keys that never release leave
// room for the others.
type fairBudget[Key comparable] struct {
	capacity int64

	mutex     sync.Mutex
	totalSize int64
	sizes     map[Key]int64
	released  chan struct{} // closed by the next release; nil while nobody waits
}

func (b *fairBudget[Key]) tryAcquire(key Key, size int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.addSize(key, size)
}

// addSize requires b.mutex.
func (b *fairBudget[Key]) addSize(key Key, size int64) (isAdded bool) {
	if b.sizes[key]+size > b.capacity-b.totalSize {
		return false
	}
	if b.sizes == nil {
		b.sizes = map[Key]int64{}
	}
	b.sizes[key] += size
	b.totalSize += size
	return true
}

// acquire waits until size fits or ctx ends, and reports which.
func (b *fairBudget[Key]) acquire(ctx context.Context, key Key, size int64) (isAcquired bool) {
	for ctx.Err() == nil {
		b.mutex.Lock()
		if isAcquired = b.addSize(key, size); !isAcquired && b.released == nil {
			b.released = make(chan struct{})
		}
		released := b.released
		b.mutex.Unlock()
		if isAcquired {
			return true
		}
		select {
		case <-released:
		case <-ctx.Done():
		}
	}
	return false
}

func (b *fairBudget[Key]) release(key Key, size int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.totalSize -= size
	if b.sizes[key] -= size; b.sizes[key] == 0 {
		delete(b.sizes, key)
	}
	if b.released != nil {
		close(b.released)
		b.released = nil
	}
}
