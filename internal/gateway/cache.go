package gateway

import (
	"container/list"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// recordIndex is the cacheKey.stripe of a blob's record.
	recordIndex = -1
	// entryOverhead is charged per entry. It also covers the entry's later time as a ghost.
	entryOverhead = 1 << 10
	// probationDivisor gives the probation queue a tenth of a full cache.
	probationDivisor = 10
	maxFrequency     = 3
	// largeStreamDivisor excludes the streams of a blob above a quarter of the capacity from
	// promotion through ghosts. They would displace the small blobs, whose misses cost more latency.
	largeStreamDivisor = 4
)

type cacheKey struct {
	id     blob.ID
	stripe int
}

// validatedRecord is a record that passed the deletion check of a fetch begun at validationTime.
type validatedRecord struct {
	blob.Record
	validationTime time.Time
}

type cacheEntry struct {
	key cacheKey
	// An entry has either a buffer or a record, and a ghost has neither.
	buffer    *stripeBuffer
	record    *validatedRecord
	size      int64
	frequency int
	queue     *cacheQueue
	element   *list.Element
}

type cacheQueue struct {
	entries list.List
	size    int64
}

// cache holds stripes and records within a byte capacity, under the S3-FIFO policy (see
// journal/cache.md). A new entry is served at once from the probation queue, and enters the main
// queue only if it is used again there or while its key is remembered as a ghost. So a scan
// displaces nothing from the main queue.
//
// A stripe is named by its content and never becomes stale. Whether it may be served depends on
// the record. The caller serializes all calls.
type cache struct {
	capacity                int64
	entries                 map[cacheKey]*cacheEntry
	probation, main, ghosts cacheQueue
}

func newCache(capacity int64) *cache {
	return &cache{capacity: capacity, entries: map[cacheKey]*cacheEntry{}}
}

func (c *cache) getSize() int64 { return c.probation.size + c.main.size }

// get returns the entry of key, or nil, and counts the use.
func (c *cache) get(key cacheKey) *cacheEntry {
	entry := c.entries[key]
	if entry == nil || entry.queue == &c.ghosts {
		return nil
	}
	entry.frequency = min(entry.frequency+1, maxFrequency)
	return entry
}

// addStripe retains buffer. isShared means that several reads have already asked for it.
// streamSize is the size of the blob if the stripe was fetched for a stream, and otherwise 0.
func (c *cache) addStripe(key cacheKey, buffer *stripeBuffer, isShared bool, streamSize int64) {
	// A blob larger than the cache evicts its own start before it can be streamed again.
	if streamSize > c.capacity && !isShared {
		return
	}
	if entry := c.entries[key]; entry != nil && entry.queue == &c.ghosts && streamSize > c.capacity/largeStreamDivisor {
		c.remove(entry)
	}
	if entry := c.insert(key, entryOverhead+buffer.getSize()); entry != nil && entry.buffer == nil {
		entry.buffer = buffer.retain()
		buffer.budget.usedBytes.Add(-buffer.getSize())
		if isShared {
			entry.frequency = 1
		}
	}
}

func (c *cache) addRecord(record validatedRecord) {
	entry := c.insert(cacheKey{record.ID, recordIndex}, entryOverhead)
	if entry != nil && (entry.record == nil || !record.validationTime.Before(entry.record.validationTime)) {
		entry.record = &record
	}
}

func (c *cache) removeRecord(id blob.ID) {
	if entry := c.entries[cacheKey{id, recordIndex}]; entry != nil {
		c.remove(entry)
	}
}

// insert returns the existing entry of key or an empty new one, or nil if size can never fit.
func (c *cache) insert(key cacheKey, size int64) *cacheEntry {
	if size > c.capacity {
		return nil
	}
	queue := &c.probation
	if entry := c.entries[key]; entry != nil {
		if entry.queue != &c.ghosts {
			return entry
		}
		c.remove(entry)
		queue = &c.main
	}
	for c.getSize()+size > c.capacity {
		c.advanceEviction()
	}
	entry := &cacheEntry{key: key, size: size}
	c.entries[key] = entry
	entry.moveTo(queue)
	return entry
}

// advanceEviction evicts the oldest entry of one queue, or gives it another round in the main queue.
func (c *cache) advanceEviction() {
	isProbation := c.probation.size > c.capacity/probationDivisor || c.main.size == 0
	queue := &c.main
	if isProbation {
		queue = &c.probation
	}
	switch entry := queue.getOldest(); {
	case entry.frequency > 0:
		entry.frequency--
		entry.moveTo(&c.main)
	case isProbation:
		entry.dropValue()
		entry.moveTo(&c.ghosts)
		for c.ghosts.size > c.capacity {
			c.remove(c.ghosts.getOldest())
		}
	default:
		c.remove(entry)
	}
}

func (c *cache) remove(entry *cacheEntry) {
	entry.dropValue()
	entry.moveTo(nil)
	delete(c.entries, entry.key)
}

func (q *cacheQueue) getOldest() *cacheEntry { return q.entries.Front().Value.(*cacheEntry) }

// moveTo makes the entry the newest of queue, or takes it out of its queue if queue is nil.
func (e *cacheEntry) moveTo(queue *cacheQueue) {
	if e.queue != nil {
		e.queue.entries.Remove(e.element)
		e.queue.size -= e.size
	}
	if e.queue = queue; queue != nil {
		e.element = queue.entries.PushBack(e)
		queue.size += e.size
	}
}

func (e *cacheEntry) dropValue() {
	if e.buffer != nil {
		e.buffer.budget.usedBytes.Add(e.buffer.getSize())
		e.buffer.release()
	}
	e.buffer, e.record = nil, nil
}
