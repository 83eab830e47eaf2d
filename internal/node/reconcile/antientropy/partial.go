package antientropy

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
)

// selectMergeableRecords returns records, or while the index is full only those of blobs with pairs. The open round
// then becomes partial: it lets the collector free space, and gives the node neither freshness nor a vote.
func (s *Syncer) selectMergeableRecords(partition int, records []blob.Record) ([]blob.Record, error) {
	if !s.Store.IsIndexFull() {
		return records, nil
	}
	s.mutex.Lock()
	if round := s.partitions[partition].round; round != nil {
		round.isPartial = true
	}
	s.mutex.Unlock()
	return s.Store.SelectRecordsWithPairs(records)
}

// finishPartialRound ends the complete partial round of partition. The caller holds s.mutex.
func (s *Syncer) finishPartialRound(partition int) {
	state := &s.partitions[partition]
	if s.Store.GetRecency() == store.Current {
		s.SetStoredBlobSyncTime(partition, state.round.startedAt)
	}
	state.round, state.partialRoundEndedAt = nil, time.Now()
}

// isPausedAfterPartialRound reports whether another round would only transfer the skipped records again. The caller
// holds s.mutex.
func (s *Syncer) isPausedAfterPartialRound(partition int) bool {
	return time.Since(s.partitions[partition].partialRoundEndedAt) < roundInterval/2 && s.Store.IsIndexFull()
}
