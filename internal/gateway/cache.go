package gateway

import (
	"container/list"
	"math"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// recordIndex is the cacheKey.stripe of a blob's record.
	recordIndex = -1
	// entryOverhead is charged per entry. It also covers the entry's later time as a ghost.
	entryOverhead = 1 << 10
	// The probation queue has a tenth of a full cache, which a launch fills before its stripes are read again. So an
	// entry that returns within earlyReturnTime enlarges it by probationGrowthFactor times its size, up to
	// maxExtraProbationShare of the cache. A scan never does.
	probationDivisor       = 10
	earlyReturnTime        = time.Second
	probationGrowthFactor  = 32
	maxExtraProbationShare = 0.4
	// Copies from a home gateway have a twentieth of a full cache. Only those that are used copyPromotionFrequency
	// times there stay, so the gateways' caches add up, and yet no home serves a hot stripe alone.
	copyDivisor            = 20
	copyPromotionFrequency = 2
	maxFrequency           = 3
	// largeBlobDivisor excludes the streams of a blob above a quarter of the capacity from
	// promotion through ghosts. They would displace the small blobs, whose misses cost more latency.
	largeBlobDivisor = 4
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
	buffer        *stripeBuffer
	record        *validatedRecord
	size          int64
	frequency     int
	insertionTime time.Time
	queue         *cacheQueue
	element       *list.Element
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
	capacity                        int64
	entries                         map[cacheKey]*cacheEntry
	probation, copies, main, ghosts cacheQueue
	recordFilter                    *blobFilter // counts each cached record
	// extraProbationSize halves every earlyReturnTime. It was last updated at decayTime.
	extraProbationSize float64
	decayTime          time.Time
}

func newCache(capacity int64, recordFilter *blobFilter) *cache {
	return &cache{capacity: capacity, recordFilter: recordFilter, entries: map[cacheKey]*cacheEntry{}}
}

func (c *cache) getSize() int64 { return c.probation.size + c.copies.size + c.main.size }

// getEntry returns the entry of key, or nil, and counts the use.
func (c *cache) getEntry(key cacheKey) *cacheEntry {
	entry := c.entries[key]
	if entry == nil || entry.queue == &c.ghosts {
		return nil
	}
	entry.frequency = min(entry.frequency+1, maxFrequency)
	return entry
}

// stripeOrigin describes the fetch that supplied a stripe.
type stripeOrigin struct {
	isShared bool // several reads have already asked for the stripe
	isCopy   bool // it came from its home gateway
	isStream bool
	blobSize int64
}

// addStripe retains buffer.
func (c *cache) addStripe(key cacheKey, buffer *stripeBuffer, origin stripeOrigin) {
	// A blob larger than the cache evicts its own start before it can be streamed again.
	if origin.isStream && origin.blobSize > c.capacity && !origin.isShared {
		return
	}
	now := time.Now()
	c.extraProbationSize *= math.Exp2(-float64(now.Sub(c.decayTime)) / float64(earlyReturnTime))
	c.decayTime = now
	if ghost := c.entries[key]; ghost != nil && ghost.queue == &c.ghosts {
		switch isLarge := origin.blobSize > c.capacity/largeBlobDivisor; {
		case isLarge && origin.isStream:
			c.removeEntry(ghost)
		case !isLarge && now.Sub(ghost.insertionTime) < earlyReturnTime:
			c.extraProbationSize = min(c.extraProbationSize+probationGrowthFactor*float64(ghost.size), maxExtraProbationShare*float64(c.capacity))
		}
	}
	queue := &c.probation
	if origin.isCopy {
		queue = &c.copies
	}
	if entry := c.insertEntry(key, entryOverhead+buffer.getSize(), queue); entry != nil && entry.buffer == nil {
		entry.buffer = buffer.retain()
		buffer.budget.usedBytes.Add(-buffer.getSize())
		if origin.isShared {
			entry.frequency = 1
		}
	}
}

func (c *cache) addRecord(record validatedRecord) {
	entry := c.insertEntry(cacheKey{record.ID, recordIndex}, entryOverhead, &c.probation)
	switch {
	case entry == nil:
	case entry.record == nil:
		c.recordFilter.addBlob(record.ID)
		entry.record = &record
	case !record.validationTime.Before(entry.record.validationTime):
		entry.record = &record
	}
}

func (c *cache) removeRecord(id blob.ID) {
	if entry := c.entries[cacheKey{id, recordIndex}]; entry != nil {
		c.removeEntry(entry)
	}
}

// insertEntry returns the existing entry of key or an empty new one, or nil if size can never fit.
func (c *cache) insertEntry(key cacheKey, size int64, queue *cacheQueue) *cacheEntry {
	if size > c.capacity {
		return nil
	}
	if entry := c.entries[key]; entry != nil {
		if entry.queue != &c.ghosts {
			return entry
		}
		c.removeEntry(entry)
		queue = &c.main
	}
	for c.getSize()+size > c.capacity {
		c.advanceEviction()
	}
	entry := &cacheEntry{key: key, size: size, insertionTime: time.Now()}
	c.entries[key] = entry
	entry.moveTo(queue)
	return entry
}

// selectEvictionQueue returns a queue that is not empty. The cache must have an entry.
func (c *cache) selectEvictionQueue() *cacheQueue {
	switch {
	case c.copies.size > c.capacity/copyDivisor || c.copies.size == c.getSize():
		return &c.copies
	case c.main.size == 0 || c.probation.size > c.capacity/probationDivisor+int64(c.extraProbationSize):
		return &c.probation
	default:
		return &c.main
	}
}

// advanceEviction evicts the oldest entry of one queue, or gives it another round in the main queue.
func (c *cache) advanceEviction() {
	queue := c.selectEvictionQueue()
	switch entry := queue.getOldest(); {
	case queue == &c.copies && entry.frequency < copyPromotionFrequency:
		c.removeEntry(entry)
	case entry.frequency > 0:
		entry.frequency--
		entry.moveTo(&c.main)
	case queue == &c.probation:
		c.dropValue(entry)
		entry.moveTo(&c.ghosts)
		for c.ghosts.size > c.capacity {
			c.removeEntry(c.ghosts.getOldest())
		}
	default:
		c.removeEntry(entry)
	}
}

func (c *cache) removeEntry(entry *cacheEntry) {
	c.dropValue(entry)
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

func (c *cache) dropValue(e *cacheEntry) {
	if e.record != nil {
		c.recordFilter.removeBlob(e.key.id)
	}
	if e.buffer != nil {
		e.buffer.budget.usedBytes.Add(e.buffer.getSize())
		e.buffer.release()
	}
	e.buffer, e.record = nil, nil
}
