package store

import (
	"crypto/subtle"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
	"github.com/vanterra/gimbal/internal/committee"
)

// BucketCount is the number of buckets, each with its own digest, in a partition.
const BucketCount = 256

// DigestSize is the length of a Digest in bytes.
const DigestSize = 16

// Digest summarises a set of records: the XOR of the first DigestSize bytes of their signatures. It can be
// forged, so only the index sync of format 1 compares those of buckets and partitions.
type Digest [DigestSize]byte

// GetBucket returns the bucket of id within its partition.
func GetBucket(id blob.ID) int { return int(id[1]) }

func (d *Digest) toggleRecord(record *blob.Record) { d.toggleBytes(record.Signature[:]) }

func (d *Digest) toggleBytes(data []byte) { subtle.XORBytes(d[:], d[:], data) }

// partitionState holds the statistics of one partition, which Open computes from the index.
type partitionState struct {
	updateMutex sync.Mutex // serialises the read-modify-write cycles of entries, and guards trie
	trie        merkle.Trie

	// Guarded by Store.mutex.
	recordCount   int
	pairCounts    map[int]int        // by shard; no zero values
	storedShards  committee.ShardSet // the keys of pairCounts
	digest        Digest
	bucketDigests []Digest // nil until the first record
}

// countRecords adds (sign 1) or removes (sign -1) the records of entry in the statistics.
// The caller holds s.mutex.
func (s *Store) countRecords(entry Entry, sign int) {
	s.countUnacknowledged(entry, sign)
	state := &s.partitions[s.config.Params.GetPartition(entry.ID)]
	if entry.Record != nil {
		if state.bucketDigests == nil {
			state.bucketDigests = make([]Digest, BucketCount)
		}
		digest := entry.GetDigest()
		state.recordCount += sign * entry.GetRecordCount()
		state.digest.toggleBytes(digest[:])
		state.bucketDigests[GetBucket(entry.ID)].toggleBytes(digest[:])
	}
}

// countPair is countRecords for a pair of one slot.
func (s *Store) countPair(partition, shard, sign int) {
	state := &s.partitions[partition]
	if state.pairCounts == nil {
		state.pairCounts = map[int]int{}
	}
	state.storedShards = state.storedShards.With(shard)
	if state.pairCounts[shard] += sign; state.pairCounts[shard] == 0 {
		delete(state.pairCounts, shard)
		state.storedShards = state.storedShards.Without(shard)
	}
	s.pairCount += int64(sign)
}

// GetDigest returns the digest of the records of partition.
func (s *Store) GetDigest(partition int) Digest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.partitions[partition].digest
}

// GetBucketDigests returns the BucketCount digests of partition.
func (s *Store) GetBucketDigests(partition int) []Digest {
	digests := make([]Digest, BucketCount)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	copy(digests, s.partitions[partition].bucketDigests)
	return digests
}

// GetRecordCount returns the number of records in partition, tombstones included.
func (s *Store) GetRecordCount(partition int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.partitions[partition].recordCount
}

// GetPairCount returns the number of pairs of one slot.
func (s *Store) GetPairCount(partition, shard int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.partitions[partition].pairCounts[shard]
}

// GetStoredShards returns the shards of partition that have at least one pair.
func (s *Store) GetStoredShards(partition int) committee.ShardSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.partitions[partition].storedShards
}
