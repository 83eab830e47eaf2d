package store

import (
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
)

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
