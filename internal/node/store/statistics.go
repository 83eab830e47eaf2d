package store

import (
	"crypto/subtle"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
	"github.com/vanterra/gimbal/internal/committee"
)

// DigestSize is the length of a Digest in bytes.
const DigestSize = 16

// Digest summarises a set of records: the XOR of the first DigestSize bytes of their signatures. It can be
// forged, so from format 2 on the index sync compares tries.
type Digest [DigestSize]byte

func (d *Digest) toggleRecord(record *blob.Record) { d.toggleBytes(record.Signature[:]) }

func (d *Digest) toggleBytes(data []byte) { subtle.XORBytes(d[:], d[:], data) }

// partitionState holds the statistics of one partition, which Open computes from the index.
type partitionState struct {
	updateMutex sync.Mutex // serialises the read-modify-write cycles of entries, and guards trie
	trie        merkle.Trie

	// Guarded by RecordIndex.mutex.
	recordCount  int
	pairCounts   map[int]int        // by shard; no zero values
	storedShards committee.ShardSet // the keys of pairCounts
	digest       Digest
	layoutCounts LayoutCounts
}

// countRecords adds (sign 1) or removes (sign -1) the records of entry in the statistics.
// The caller holds x.mutex.
func (x *RecordIndex) countRecords(entry Entry, sign int) {
	x.countUnacknowledged(entry, sign)
	state := &x.partitions[x.params.GetPartition(entry.ID)]
	if entry.Record != nil {
		digest := entry.GetDigest()
		state.recordCount += sign * entry.GetRecordCount()
		state.digest.toggleBytes(digest[:])
	}
}

// countPair is countRecords for a pair of one slot.
func (x *RecordIndex) countPair(partition int, pair Pair, sign int) {
	x.countLayout(partition, pair, sign)
	state, shard := &x.partitions[partition], pair.Shard
	if state.pairCounts == nil {
		state.pairCounts = map[int]int{}
	}
	state.storedShards = state.storedShards.With(shard)
	if state.pairCounts[shard] += sign; state.pairCounts[shard] == 0 {
		delete(state.pairCounts, shard)
		state.storedShards = state.storedShards.Without(shard)
	}
	x.pairCount += int64(sign)
}

// GetDigest returns the digest of the records of partition.
func (x *RecordIndex) GetDigest(partition int) Digest {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.partitions[partition].digest
}

// GetRecordCount returns the number of records in partition, tombstones included.
func (x *RecordIndex) GetRecordCount(partition int) int {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.partitions[partition].recordCount
}

// GetPairCount returns the number of pairs of one slot.
func (x *RecordIndex) GetPairCount(partition, shard int) int {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.partitions[partition].pairCounts[shard]
}

// GetStoredShards returns the shards of partition that have at least one pair.
func (x *RecordIndex) GetStoredShards(partition int) committee.ShardSet {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.partitions[partition].storedShards
}

func (x *RecordIndex) hasSyncedPartition() bool {
	for partition := range x.partitions {
		if _, hasMarker := x.index.getMarker(partition); hasMarker {
			return true
		}
	}
	return false
}

func (x *RecordIndex) getTotalPairCount() int64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.pairCount
}
