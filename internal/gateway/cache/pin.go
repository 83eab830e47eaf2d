package cache

import (
	"container/heap"
	"math"

	"github.com/vanterra/gimbal/internal/blob"
)

// PinFilter selects stripes. It is called under a lock of the cache, so it must not block.
type PinFilter func(id blob.ID, stripeIndex int) bool

// SetPinFilter exempts the stripes that isPinned selects from eviction, until the next call. isPinned may be nil. The
// caller must keep their size below the capacity.
func (c *Cache) SetPinFilter(isPinned PinFilter) {
	p := c.policy
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pinFilter = isPinned
	for _, entry := range p.entries {
		entry.heapScore = p.getHeapScore(entry)
	}
	heap.Init(&p.entries)
}

// KeepStripe adds a stripe that only readers hold to those that the cache keeps. The caller must hold a reference.
func (c *Cache) KeepStripe(stripe *Entry) { c.policy.insertEntry(stripe, nil, Origin{}) }

func (p *policy) isPinned(k key) bool {
	return p.pinFilter != nil && k.index != resultIndex && p.pinFilter(k.id, k.index)
}

func (p *policy) getHeapScore(entry *Entry) float64 {
	if p.isPinned(entry.key) {
		return math.Inf(1)
	}
	return entry.getScore()
}
