// Package cache indexes every verified stripe and liveness result that a gateway has in memory, and keeps the most
// useful ones after their last reader has finished.
//
// A stripe is named by its content, so it never becomes stale and says nothing about who may read it.
package cache

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
)

const (
	shardCount = 256
	// entryOverhead is charged per entry. It also covers the entry's later time as a ghost.
	entryOverhead = 1 << 10
	resultIndex   = -1
	// minSharedHitCount is the hits from which SharePages treats a stripe as popular.
	minSharedHitCount = 3
)

// Result is a liveness result with its age.
type Result struct {
	liveness.Result
	// CheckTime is no later than the first request of the check.
	CheckTime time.Time
	// LeaseEpoch, unless 0, is the epoch of a lease.Lease that permits as much as Result.
	LeaseEpoch uint64
}

// HasLeaseFor reports whether r allows audience to read, for whichever audience it was decided. A lease confirms the very
// record. Without one, the reference in Record is one node's statement, and may be deleted.
func (r *Result) HasLeaseFor(audience blob.Audience) bool {
	return r.LeaseEpoch != 0 && r.IsPrivate == r.Record.IsPrivate() && audience.CanRead(&r.Record)
}

type key struct {
	id       blob.ID
	index    int           // of the stripe, or resultIndex
	audience blob.Audience // of a private result
}

// Entry is one stripe or one result. Its exported fields are immutable, and valid while the caller holds a reference.
type Entry struct {
	Data   []byte
	Proof  *blob.RangeProof
	Result *Result

	cache          *Cache
	key            key
	isLargeFill    bool
	referenceCount atomic.Int32
	hitCount       atomic.Int64
	score          atomic.Uint64 // the bits of a float64
	hasSharedPages atomic.Bool

	// These fields are guarded by policy.mutex.
	isKept    bool // it is in the policy's heap, which holds one reference
	heapIndex int
	heapScore float64 // the score when the heap last ordered it
}

type shard struct {
	mutex   sync.Mutex
	entries map[key]*Entry
}

// Cache is safe for concurrent use. A hit locks only the shard of its blob.
type Cache struct {
	shards [shardCount]shard
	policy *policy
	// resultPolicy is nil unless results are kept apart from stripes.
	resultPolicy *policy
	// heldBytes counts the entries that only readers hold.
	heldBytes *atomic.Int64
}

// New returns a cache that keeps up to capacity bytes. It adds the size of every other entry to heldBytes.
func New(capacity int64, heldBytes *atomic.Int64) *Cache {
	c := &Cache{heldBytes: heldBytes, policy: newPolicy(capacity)}
	for index := range c.shards {
		c.shards[index].entries = map[key]*Entry{}
	}
	return c
}

// SeparateResults gives results a further capacity of their own, so that no stripe evicts them. It must precede any use.
func (c *Cache) SeparateResults(capacity int64) {
	c.resultPolicy = newPolicy(capacity)
}

func (c *Cache) getPolicy(k key) *policy {
	if k.index == resultIndex && c.resultPolicy != nil {
		return c.resultPolicy
	}
	return c.policy
}

func (c *Cache) getShard(id blob.ID) *shard { return &c.shards[id[len(id)-1]] }

// GetStripe returns a reference to a stripe, or nil.
func (c *Cache) GetStripe(id blob.ID, index int) *Entry { return c.getEntry(key{id: id, index: index}) }

// GetResult returns the private result of audience or, for the zero audience, the public result. It may return nil.
func (c *Cache) GetResult(id blob.ID, audience blob.Audience) *Result {
	entry := c.getEntry(key{id, resultIndex, audience})
	if entry == nil {
		return nil
	}
	defer entry.Release()
	return entry.Result
}

func (c *Cache) getEntry(k key) *Entry {
	s := c.getShard(k.id)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.entries[k]
	if entry == nil || !entry.tryRetain() {
		return nil
	}
	entry.hitCount.Add(1)
	c.getPolicy(k).setScore(entry, entry.getScore(), 1)
	return entry
}

// AddStripe takes ownership of data, which is from bufferpool, and returns a reference to the stripe.
func (c *Cache) AddStripe(id blob.ID, index int, data []byte, proof *blob.RangeProof, origin Origin) *Entry {
	return c.addEntry(&Entry{Data: data, Proof: proof, key: key{id: id, index: index}}, origin)
}

// AddResult stores the result that audience obtained, and returns a reference to it.
func (c *Cache) AddResult(audience blob.Audience, result Result, origin Origin) *Entry {
	if !result.IsPrivate {
		audience = blob.Audience{}
	}
	return c.addEntry(&Entry{Result: &result, key: key{result.Record.ID, resultIndex, audience}}, origin)
}

func (c *Cache) addEntry(entry *Entry, origin Origin) *Entry {
	entry.cache, entry.isLargeFill = c, origin.FilledSize > largeBlobSize
	entry.referenceCount.Store(1)
	c.heldBytes.Add(entry.getSize())
	c.getPolicy(entry.key).insertEntry(entry, c.replaceEntry(entry.key, entry), origin)
	return entry
}

// RemoveResults forgets the public result of id, and the private one of audience.
func (c *Cache) RemoveResults(id blob.ID, audience blob.Audience) {
	for _, removed := range []blob.Audience{{}, audience} {
		if previous := c.replaceEntry(key{id, resultIndex, removed}, nil); previous != nil {
			c.getPolicy(previous.key).insertEntry(nil, previous, Origin{})
		}
	}
}

// replaceEntry sets the entry of k, or deletes it if entry is nil, and returns the previous one or nil.
func (c *Cache) replaceEntry(k key, entry *Entry) (previous *Entry) {
	s := c.getShard(k.id)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous = s.entries[k]; entry != nil {
		s.entries[k] = entry
	} else {
		delete(s.entries, k)
	}
	return previous
}

// GetSize returns the size of the entries that the cache keeps, without separate results.
func (c *Cache) GetSize() int64 {
	c.policy.mutex.Lock()
	defer c.policy.mutex.Unlock()
	return c.policy.size
}

func (e *Entry) getSize() int64 { return entryOverhead + int64(cap(e.Data)) }

// SharePages reports whether a socket may refer to the pages of Data instead of copying them. That is for popular
// stripes, since replacing the pages afterwards costs as much as a few copies. The caller must hold a reference.
func (e *Entry) SharePages() bool {
	if !e.hasSharedPages.Load() && e.hitCount.Load() >= minSharedHitCount && bufferpool.CanShare(e.Data) {
		e.hasSharedPages.Store(true)
	}
	return e.hasSharedPages.Load()
}

// Retain returns another reference. The caller must hold one.
func (e *Entry) Retain() *Entry {
	e.referenceCount.Add(1)
	return e
}

func (e *Entry) tryRetain() bool {
	for {
		count := e.referenceCount.Load()
		if count == 0 || e.referenceCount.CompareAndSwap(count, count+1) {
			return count > 0
		}
	}
}

// Release ends one reference. The last one recycles Data. e may be nil.
func (e *Entry) Release() {
	if e == nil {
		return
	}
	switch count := e.referenceCount.Add(-1); {
	case count < 0:
		panic("cache entry was released more often than it was retained")
	case count > 0:
		return
	}
	s := e.cache.getShard(e.key.id)
	s.mutex.Lock()
	if s.entries[e.key] == e {
		delete(s.entries, e.key)
	}
	s.mutex.Unlock()
	e.cache.heldBytes.Add(-e.getSize())
	if e.hasSharedPages.Load() {
		bufferpool.PutShared(e.Data)
	} else {
		bufferpool.Put(e.Data)
	}
}
