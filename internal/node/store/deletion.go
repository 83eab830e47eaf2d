package store

import (
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
)

// DeletePairs removes the pairs of ids that isDeleted selects, given the index of the ID and Entry.Record, without waiting
// for the disk. That includes unreadable pairs. Run returns their space. isDeleted must not call the store.
func (s *Store) DeletePairs(ids []blob.ID, isDeleted func(int, *blob.Record, Pair) bool) error {
	return s.updateBatch(ids, func(index int, records *recordSet) (bool, error) {
		entry, pairs := &records.entry, records.entry.Pairs
		for _, pair := range s.unreadable.getPairs(entry.ID) {
			if isDeleted(index, entry.Record, pair) {
				s.discardUnreadablePair(identifiedPair{entry.ID, pair})
			}
		}
		entry.Pairs = slices.DeleteFunc(slices.Clone(pairs), func(pair Pair) bool {
			isSelected := isDeleted(index, entry.Record, pair)
			if isSelected {
				s.markObsolete(identifiedPair{entry.ID, pair})
			}
			return isSelected
		})
		return len(entry.Pairs) < len(pairs), nil
	})
}

// DropIndex atomically and durably removes the marker and the records of partition. It fails if
// the partition still has pairs, even unreadable ones.
func (s *Store) DropIndex(partition int) error {
	state := &s.partitions[partition]
	state.updateMutex.Lock()
	shardCount := s.GetHeldShards(partition).Count()
	s.RecordIndex.mutex.Lock()
	if shardCount == 0 {
		s.index.dropPartition(partition)
		state.recordCount, state.digest, state.trie = 0, Digest{}, merkle.Trie{}
	}
	s.RecordIndex.mutex.Unlock()
	state.updateMutex.Unlock()
	if shardCount > 0 {
		return fmt.Errorf("store: partition %d still has pairs of %d shards", partition, shardCount)
	}
	return s.Sync()
}
