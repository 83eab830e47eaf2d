package store

import (
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
)

// updateEntry atomically replaces the entry of id by the result of update, if that reports a change.
func (s *Store) updateEntry(id blob.ID, update func(Entry) (Entry, bool)) error {
	return s.updateRecords(id, func(records *recordSet) (isChanged bool, _ error) {
		records.entry, isChanged = update(records.entry)
		return isChanged, nil
	})
}

// updateRecords atomically applies what update changes in the entry and the rows of id, if it reports a change.
func (s *Store) updateRecords(id blob.ID, update func(*recordSet) (bool, error)) error {
	return s.updateBatch([]blob.ID{id}, func(_ int, records *recordSet) (bool, error) { return update(records) })
}

// applyChanges stores records in place of previous. The caller holds the partition's updateMutex.
func (s *Store) applyChanges(previous Entry, records *recordSet) {
	if previous.IsUnacknowledged {
		records.dropUnacknowledgedRow()
	}
	next := records.entry
	s.partitions[s.config.Params.GetPartition(next.ID)].invalidateChanges(previous, records)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sequence := s.index.putEntryAndRows(next, records.changes)
	s.countRecords(previous, -1)
	s.countRecords(next, 1)
	s.applyPairChanges(previous, next, sequence)
}

// applyPairChanges tells the statistics, the segments and the location table which pairs the change with this sequence
// number added, deleted and relocated. The caller holds s.mutex.
func (s *Store) applyPairChanges(previous, next Entry, sequence uint64) {
	if len(previous.Pairs)+len(next.Pairs) == 0 {
		return
	}
	partition := s.config.Params.GetPartition(next.ID)
	s.locations[partition].putEntry(next)
	for before, after := previous.Pairs, next.Pairs; len(before)+len(after) > 0; {
		switch {
		case len(after) == 0 || len(before) > 0 && before[0].Shard < after[0].Shard:
			s.countPair(partition, before[0].Shard, -1)
			s.segments.freeExtent(before[0].location, s.getPairLength(before[0]), 0)
			before = before[1:]
		case len(before) == 0 || after[0].Shard < before[0].Shard:
			s.countPair(partition, after[0].Shard, 1)
			s.segments.claimExtent(partition, after[0].location, s.getPairLength(after[0]))
			after = after[1:]
		default:
			if before[0].location != after[0].location {
				s.segments.claimExtent(partition, after[0].location, s.getPairLength(after[0]))
				s.segments.freeExtent(before[0].location, s.getPairLength(before[0]), sequence)
			}
			before, after = before[1:], after[1:]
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

// MergeRecords keeps each record that no stored one replaces, and returns those. The changes
// are visible at once and durable after Sync.
func (s *Store) MergeRecords(records ...blob.Record) (changed []blob.Record, err error) {
	if s.config.OnRecordMerged != nil {
		defer func() {
			for _, record := range changed {
				s.config.OnRecordMerged(record)
			}
		}()
	}
	changed = make([]blob.Record, 0, len(records))
	err = s.updateBatch(getRecordIDs(records), func(index int, stored *recordSet) (bool, error) {
		isChanged, err := stored.mergeRecord(new(records[index]))
		if isChanged {
			changed = append(changed, records[index])
			s.visibility.countRecord(&records[index])
		}
		return isChanged, err
	})
	return changed, err
}

// DeleteRecord removes record, unless another has replaced it. The change is durable after Sync.
func (s *Store) DeleteRecord(record blob.Record) error {
	return s.updateRecords(record.ID, func(records *recordSet) (bool, error) {
		stored, err := records.getRecord(record.GetKey())
		if stored == nil || *stored != record {
			return false, err
		}
		return true, records.removeRecord(stored)
	})
}

// Sync makes every change that was visible before the call durable. Concurrent calls share one fsync.
func (s *Store) Sync() error { return s.syncWithCounters(0) }

// SyncForAcknowledgement is Sync for changes on which another process will rely. It also makes every snapshot that
// lacks them Old (invariant I9).
func (s *Store) SyncForAcknowledgement() error { return s.syncWithCounters(s.index.getSequence()) }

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
// the partition still has pairs, even unreadable ones.
func (s *Store) DropIndex(partition int) error {
	state := &s.partitions[partition]
	state.updateMutex.Lock()
	shardCount := s.GetHeldShards(partition).Count()
	s.mutex.Lock()
	if shardCount == 0 {
		s.index.dropPartition(partition)
		state.recordCount, state.digest, state.trie = 0, Digest{}, merkle.Trie{}
	}
	s.mutex.Unlock()
	state.updateMutex.Unlock()
	if shardCount > 0 {
		return fmt.Errorf("store: partition %d still has pairs of %d shards", partition, shardCount)
	}
	return s.Sync()
}
