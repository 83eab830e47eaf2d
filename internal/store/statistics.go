package store

import (
	"crypto/subtle"
	"slices"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// BucketCount is the number of buckets, each with its own digest, in a partition.
const BucketCount = 256

// digestHistoryLength is the number of earlier digests that HadDigest remembers.
const digestHistoryLength = 64

// DigestSize is the length of a Digest in bytes.
const DigestSize = 16

// Digest summarises a set of records: the XOR of the first DigestSize bytes of their signatures.
type Digest [DigestSize]byte

// GetBucket returns the bucket of id within its partition.
func GetBucket(id blob.ID) int { return int(id[1]) }

func (d *Digest) toggleRecord(record *blob.Record) {
	subtle.XORBytes(d[:], d[:], record.Signature[:])
}

// partitionState holds the statistics of one partition, which Open computes from the index.
type partitionState struct {
	updateMutex sync.Mutex // serialises the read-modify-write cycles of entries

	// Guarded by Store.mutex.
	recordCount   int
	pairCounts    map[int]int        // by shard; no zero values
	storedShards  committee.ShardSet // the keys of pairCounts
	digest        Digest
	digestHistory []Digest
	bucketDigests []Digest // nil until the first record
}

// countEntry adds (sign 1) or removes (sign -1) an entry's contribution to the statistics.
// The caller holds s.mutex.
func (s *Store) countEntry(entry Entry, sign int) {
	state := &s.partitions[s.config.Params.GetPartition(entry.ID)]
	if entry.Record != nil {
		if state.bucketDigests == nil {
			state.bucketDigests = make([]Digest, BucketCount)
		}
		state.recordCount += sign
		state.digest.toggleRecord(entry.Record)
		state.bucketDigests[GetBucket(entry.ID)].toggleRecord(entry.Record)
	}
	for _, pair := range entry.Pairs {
		if state.pairCounts == nil {
			state.pairCounts = map[int]int{}
		}
		state.storedShards = state.storedShards.With(pair.Shard)
		if state.pairCounts[pair.Shard] += sign; state.pairCounts[pair.Shard] == 0 {
			delete(state.pairCounts, pair.Shard)
			state.storedShards = state.storedShards.Without(pair.Shard)
		}
		s.pairCount += int64(sign)
	}
}

// GetDigest returns the digest of the records of partition.
func (s *Store) GetDigest(partition int) Digest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.partitions[partition].digest
}

// HadDigest reports whether digest is the current digest of partition or one of the last 64 since
// Open or DropIndex. If so, the partition has every record that digest covers, or a newer one,
// except those passed to DeleteRecord.
func (s *Store) HadDigest(partition int, digest Digest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.partitions[partition]
	return state.digest == digest || slices.Contains(state.digestHistory, digest)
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
