package store

import (
	"encoding/binary"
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
	// partitionCount is that of the cluster.
	partitionCount uint64
	// buckets is indexed by getBucketIndex, and each is sorted by key. It is nil until the first pair.
	buckets *[1 << locationBucketBits][]locationRow
}

// locationRow describes one pair in 32 bytes without pointers. If two blobs of a bucket share a key, the checksums,
// which depend on the ID, send the read to the index.
type locationRow struct {
	key         uint64
	publicUntil int64 // Unix milliseconds, or 0 unless Entry.Record is a public reference
	// Pair.encodeSize has 40 bits and the segment's number 48, each in two fields.
	offset, sizeLow, segmentLow uint32
	segmentHigh                 uint16
	sizeHigh, shard             uint8
}

func (r locationRow) getPair() Pair {
	blobSize, isLean := decodeSize(uint64(r.sizeHigh)<<32 | uint64(r.sizeLow))
	return Pair{
		Shard: int(r.shard), BlobSize: blobSize, IsLean: isLean,
		location: location{uint64(r.segmentHigh)<<32 | uint64(r.segmentLow), int64(r.offset)},
	}
}

func getLocationKey(id blob.ID) uint64 { return maphash.Bytes(locationSeed, id[:]) }

// getBucketIndex divides the partition into equal ranges of IDs. So a handover or a start, which visit IDs in order, find
// each bucket in the processor's cache.
func (t *locationTable) getBucketIndex(id blob.ID) uint64 {
	return binary.BigEndian.Uint64(id[:]) * t.partitionCount >> (64 - locationBucketBits)
}

// findRows returns the range of a bucket's rows that have key. Keys are uniform, so a linear search from the
// interpolated index touches fewer cache lines than a binary one.
func findRows(rows []locationRow, key uint64) (start, end int) {
	start = int((key >> 32) * uint64(len(rows)) >> 32)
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
	added := slices.Grow(make([]locationRow, 0, 8), len(entry.Pairs))
	for _, pair := range entry.Pairs {
		if pair.location.offset > math.MaxUint32 {
			added = nil
			break
		}
		row.sizeHigh, row.sizeLow, row.shard = uint8(pair.encodeSize()>>32), uint32(pair.BlobSize), uint8(pair.Shard)
		row.segmentHigh, row.segmentLow = uint16(pair.location.segment>>32), uint32(pair.location.segment)
		row.offset = uint32(pair.location.offset)
		added = append(added, row)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.buckets == nil {
		t.buckets = new([1 << locationBucketBits][]locationRow)
	}
	bucket := &t.buckets[t.getBucketIndex(entry.ID)]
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
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	rows := t.getRows(id)
	pairs = slices.Grow(pairs, len(rows))
	for _, row := range rows {
		pairs, publicUntil = append(pairs, row.getPair()), row.publicUntil
	}
	return pairs, publicUntil
}

// findPair is findPairs for one shard.
func (t *locationTable) findPair(id blob.ID, shard int) (_ Pair, isFound bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, row := range t.getRows(id) {
		if int(row.shard) == shard {
			return row.getPair(), true
		}
	}
	return Pair{}, false
}

// getRows returns the rows of id. The caller holds t.mutex.
func (t *locationTable) getRows(id blob.ID) []locationRow {
	if t.buckets == nil {
		return nil
	}
	rows := t.buckets[t.getBucketIndex(id)]
	start, end := findRows(rows, getLocationKey(id))
	return rows[start:end]
}

func (x *RecordIndex) getLocations(id blob.ID) *locationTable {
	return &x.locations[x.params.GetPartition(id)]
}

// FindPublicPairs is FindVisibleRecord from memory, for a blob that has pairs here and whose longest reference is
// public and live. The entry serves only OpenPair, and liveUntil is that reference's ExpiresAt. isFound may
// be false for any blob.
func (x *RecordIndex) FindPublicPairs(id blob.ID, now time.Time) (_ Entry, liveUntil int64, isFound bool) {
	pairs, liveUntil := x.getLocations(id).findPairs(id)
	return Entry{
			ID:    id,
			Pairs: pairs,
		}, liveUntil, liveUntil != 0 && now.UnixMilli() < liveUntil &&
			x.getFailure() == nil
}

// findPair returns the pair of shard, for reading only.
func (x *RecordIndex) findPair(id blob.ID, shard int) (_ Pair, isStored bool, _ error) {
	if pair, isStored := x.getLocations(id).findPair(id, shard); isStored {
		return pair, true, x.getFailure()
	}
	entry, err := x.GetEntry(id)
	pair, isStored := entry.GetPair(shard)
	return pair, isStored, err
}
