package store

import (
	"hash/maphash"
	"math/rand/v2"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/blob"
)

const visibilityBucketCount = 1 << 12

// visibilityCounters counts the merged records that let an audience read a blob, by a hash of both.
type visibilityCounters struct {
	seed maphash.Seed
	// offset distinguishes the versions of two runs of the process.
	offset  uint64
	buckets [visibilityBucketCount]atomic.Uint64
	digests digestHistory
}

func newVisibilityCounters() *visibilityCounters {
	return &visibilityCounters{seed: maphash.MakeSeed(), offset: 1 + rand.Uint64()>>1}
}

func (c *visibilityCounters) getBucket(id blob.ID, audience string) *atomic.Uint64 {
	type key struct {
		id       blob.ID
		audience string
	}
	return &c.buckets[maphash.Comparable(c.seed, key{id, audience})%visibilityBucketCount]
}

// countRecord requires the updateMutex of the record's partition, until the record is in the index.
func (c *visibilityCounters) countRecord(record *blob.Record) {
	switch {
	case record.Purpose == blob.PurposeIntent:
		c.getBucket(record.ID, record.GetIntentAudience()).Add(1)
	case record.IsPrivate():
		c.getBucket(record.ID, record.Reference.Owner).Add(1)
	case !record.IsTombstone():
		c.getBucket(record.ID, "").Add(1)
	}
}

// GetVisibilityVersion returns a nonzero number that changes whenever the store merges a record of blob id that is
// visible to audience or an intent for it, and rarely otherwise. Every record that it counts is in the index when it returns.
func (x *RecordIndex) GetVisibilityVersion(id blob.ID, audience string) uint64 {
	state, counters := &x.partitions[x.params.GetPartition(id)], x.visibility
	state.updateMutex.Lock()
	defer state.updateMutex.Unlock()
	return counters.offset + counters.getBucket(id, "").Load() + counters.getBucket(id, audience).Load()
}
