package store

import (
	"crypto/subtle"
	"fmt"
	"slices"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// BucketCount is the number of buckets, each with its own digest, in a partition.
const BucketCount = 256

// digestHistoryLength is the number of earlier digests that HadDigest remembers.
const digestHistoryLength = 64

// Digest summarises a set of records: the XOR of the first 16 bytes of their signatures.
type Digest [16]byte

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

// updateEntry atomically replaces the entry of id by the result of update, if that reports a change.
func (s *Store) updateEntry(id blob.ID, update func(Entry) (Entry, bool)) error {
	if err := s.index.waitForBufferSpace(); err != nil {
		return err
	}
	state := &s.partitions[s.config.Params.GetPartition(id)]
	state.updateMutex.Lock()
	defer state.updateMutex.Unlock()
	previous, err := s.GetEntry(id)
	if err != nil {
		return err
	}
	next, changed := update(previous)
	if !changed {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sequence := s.index.putEntry(next)
	if next.Record != previous.Record {
		excess := max(0, len(state.digestHistory)+1-digestHistoryLength)
		state.digestHistory = append(state.digestHistory[excess:], state.digest)
	}
	s.countEntry(previous, -1)
	s.countEntry(next, 1)
	s.updateLiveBytes(previous, next, sequence)
	return nil
}

// updateLiveBytes tells the segments which extents the change with this sequence number added,
// deleted and relocated.
func (s *Store) updateLiveBytes(previous, next Entry, sequence uint64) {
	for _, pair := range next.Pairs {
		if old, _ := previous.GetPair(pair.Shard); old.location != pair.location {
			s.segments.addLiveBytes(pair.location.segment, s.getPairLength(pair), 0)
		}
	}
	for _, old := range previous.Pairs {
		if pair, found := next.GetPair(old.Shard); !found {
			s.segments.addLiveBytes(old.location.segment, -s.getPairLength(old), 0)
		} else if pair.location != old.location {
			s.segments.addLiveBytes(old.location.segment, -s.getPairLength(old), sequence)
		}
	}
}

// GetEntry returns the entry of id, which is empty if the blob is unknown.
func (s *Store) GetEntry(id blob.ID) (Entry, error) {
	if err := s.getFailure(); err != nil {
		return Entry{}, err
	}
	return s.index.getEntry(id)
}

// MergeRecords keeps each record that supersedes the stored one, and returns those. The changes
// are visible at once and durable after Sync.
func (s *Store) MergeRecords(records ...blob.Record) (changed []blob.Record, err error) {
	for _, record := range records {
		err := s.updateEntry(record.ID, func(entry Entry) (Entry, bool) {
			if entry.Record != nil && !record.Supersedes(*entry.Record) {
				return entry, false
			}
			entry.Record = &record
			changed = append(changed, record)
			return entry, true
		})
		if err != nil {
			return changed, err
		}
	}
	return changed, nil
}

// DeleteRecord removes record, unless another has replaced it. The change is durable after Sync.
func (s *Store) DeleteRecord(record blob.Record) error {
	return s.updateEntry(record.ID, func(entry Entry) (Entry, bool) {
		isCurrent := entry.Record != nil && *entry.Record == record
		entry.Record = nil
		return entry, isCurrent
	})
}

// Sync makes every change that was visible before the call durable. Concurrent calls share one fsync.
func (s *Store) Sync() error {
	if err := s.getFailure(); err != nil {
		return err
	}
	return s.index.syncChanges()
}

// IsSynced reports whether partition has the synced marker.
func (s *Store) IsSynced(partition int) bool {
	return s.getFailure() == nil && s.index.isSynced(partition)
}

// MarkSynced durably sets the synced marker of partition. No crash keeps the marker and loses an
// earlier change.
func (s *Store) MarkSynced(partition int) error {
	s.index.setMarker(partition)
	return s.Sync()
}

// DropIndex atomically and durably removes the marker and the records of partition. It fails if
// the partition still has pairs.
func (s *Store) DropIndex(partition int) error {
	state := &s.partitions[partition]
	state.updateMutex.Lock()
	s.mutex.Lock()
	shardCount := len(state.pairCounts)
	if shardCount == 0 {
		s.index.dropPartition(partition)
		state.recordCount, state.digest, state.digestHistory, state.bucketDigests = 0, Digest{}, nil, nil
	}
	s.mutex.Unlock()
	state.updateMutex.Unlock()
	if shardCount > 0 {
		return fmt.Errorf("store: partition %d still has pairs of %d shards", partition, shardCount)
	}
	return s.Sync()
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

func (s *Store) hasPairs(partition int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.partitions[partition].pairCounts) > 0
}
