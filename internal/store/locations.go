package store

import (
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

const locationBucketBits = 8

// locationSeed is secret, so that nobody can make two IDs share a key. No result depends on it.
var locationSeed = maphash.MakeSeed()

// locationTable holds where each pair of one partition is, so that a public read needs no index lookup. It is
// derived from the index, which answers whatever the table lacks.
type locationTable struct {
	mutex sync.RWMutex
	// buckets is indexed by the high bits of the key, and each is sorted by key. It is nil until the first pair.
	buckets *[1 << locationBucketBits][]locationRow
}

// locationRow describes one pair in 32 bytes without pointers. Two of 2.6 million blobs share a key with a
// probability of 2e-7. The checksums, which depend on the ID, would then send the read to the index.
type locationRow struct {
	key             uint64
	publicUntil     int64 // Unix milliseconds, or 0 unless Entry.Record is a public reference
	sizeAndShard    uint64
	segment, offset uint32
}

func getLocationKey(id blob.ID) uint64 { return maphash.Bytes(locationSeed, id[:]) }

// findRows returns the range of a bucket's rows that have key. Keys are uniform, so a linear search from the
// interpolated index touches fewer cache lines than a binary one.
func findRows(rows []locationRow, key uint64) (start, end int) {
	start = int((key << locationBucketBits >> 32) * uint64(len(rows)) >> 32)
	for start > 0 && rows[start-1].key >= key {
		start--
	}
	for start < len(rows) && rows[start].key < key {
		start++
	}
	for end = start; end < len(rows) && rows[end].key == key; {
		end++
	}
	return start, end
}

// putEntry replaces the rows of entry's blob.
func (t *locationTable) putEntry(entry Entry) {
	row := locationRow{key: getLocationKey(entry.ID)}
	if record := entry.Record; record != nil && !record.IsTombstone() && !record.IsPrivate() && !entry.IsUnacknowledged {
		row.publicUntil = record.ExpiresAt
	}
	added := make([]locationRow, 0, 8)
	for _, pair := range entry.Pairs {
		if max(pair.location.segment, uint64(pair.location.offset)) > math.MaxUint32 {
			added = nil
			break
		}
		row.sizeAndShard = uint64(pair.BlobSize)<<8 | uint64(pair.Shard)
		row.segment, row.offset = uint32(pair.location.segment), uint32(pair.location.offset)
		added = append(added, row)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.buckets == nil {
		t.buckets = new([1 << locationBucketBits][]locationRow)
	}
	bucket := &t.buckets[row.key>>(64-locationBucketBits)]
	start, end := findRows(*bucket, row.key)
	// The capacity stays close to the length, since the table is most of a full node's memory.
	if length := len(*bucket) - (end - start) + len(added); length > cap(*bucket) || length < cap(*bucket)/2 {
		*bucket = append(make([]locationRow, 0, max(len(*bucket), length+length/16)), *bucket...)
	}
	if *bucket = slices.Replace(*bucket, start, end, added...); len(*bucket) == 0 {
		*bucket = nil
	}
}

// findPairs returns the pairs of id without their Generation and UpdatedAt, or nil if the table has none.
func (t *locationTable) findPairs(id blob.ID) (pairs []Pair, publicUntil int64) {
	key := getLocationKey(id)
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.buckets == nil {
		return nil, 0
	}
	rows := t.buckets[key>>(64-locationBucketBits)]
	start, end := findRows(rows, key)
	pairs = slices.Grow(pairs, end-start)
	for _, row := range rows[start:end] {
		pairs, publicUntil = append(pairs, Pair{
			Shard: int(uint8(row.sizeAndShard)), BlobSize: int64(row.sizeAndShard >> 8),
			location: location{uint64(row.segment), int64(row.offset)},
		}), row.publicUntil
	}
	return pairs, publicUntil
}

func (s *Store) getLocations(id blob.ID) *locationTable {
	return &s.locations[s.config.Params.GetPartition(id)]
}

// FindPublicPairs is FindVisibleRecord from memory, for a blob that has pairs here and whose longest reference is
// public and live. The entry serves only OpenPair, and liveUntil is that reference's ExpiresAt. isFound may
// be false for any blob.
func (s *Store) FindPublicPairs(id blob.ID, now time.Time) (_ Entry, liveUntil int64, isFound bool) {
	pairs, liveUntil := s.getLocations(id).findPairs(id)
	return Entry{
			ID:    id,
			Pairs: pairs,
		}, liveUntil, liveUntil != 0 && now.UnixMilli() < liveUntil &&
			s.getFailure() == nil
}

// findPair returns the pair of shard, for reading only.
func (s *Store) findPair(id blob.ID, shard int) (_ Pair, isStored bool, _ error) {
	pairs, _ := s.getLocations(id).findPairs(id)
	if pair, isStored := (Entry{Pairs: pairs}).GetPair(shard); isStored {
		return pair, true, s.getFailure()
	}
	entry, err := s.GetEntry(id)
	pair, isStored := entry.GetPair(shard)
	return pair, isStored, err
}
