package store

import (
	"context"
	"sync/atomic"
)

// Pebble returns the space of a deleted key only in a compaction, which later writes may not cause for months. So the store
// compacts its index once it has dropped minDroppedCount records, and one for every droppedShareDivisor that remain.
const (
	minDroppedCount     = 1024
	droppedShareDivisor = 8
	// compactionSliceCount divides the entries, since each compaction delays those of new writes.
	compactionSliceCount = 16
)

// droppedRecords counts the calls of DeleteRecord since the last compaction.
type droppedRecords struct {
	count        atomic.Int64
	isCompacting atomic.Bool
	// observedCount is count at the last startIndexCompaction.
	observedCount int64
}

// startIndexCompaction starts a compaction in the background if one is due, and the deletions have paused since the last call.
// recordCount is that of all partitions.
func (s *Store) startIndexCompaction(recordCount int) {
	dropped := &s.dropped
	previousCount := dropped.observedCount
	if dropped.observedCount = dropped.count.Load(); dropped.observedCount < minDroppedCount || dropped.observedCount != previousCount {
		return
	}
	if previousCount*droppedShareDivisor < int64(recordCount) || !s.GetUsage().Writable || dropped.isCompacting.Swap(true) {
		return
	}
	dropped.count.Add(-previousCount)
	// Pebble may block on a failing disk until close, which waits for this group.
	s.index.db.backgroundCalls.Go(func() {
		defer dropped.isCompacting.Store(false)
		if err := s.index.compactRecords(); err != nil {
			s.config.Logger.Debug("cannot compact the index", "error", err)
		}
	})
}

func (x *index) compactRecords() error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-x.closing:
			cancel()
		case <-ctx.Done():
		}
	}()
	for slice := range compactionSliceCount {
		first := byte(slice * 256 / compactionSliceCount)
		end := append([]byte{entryPrefix, first + (256/compactionSliceCount - 1)}, getPrefixEnd("")...)
		if err := x.db.Compact(ctx, []byte{entryPrefix, first}, end, false); err != nil {
			return err
		}
	}
	return x.db.Compact(ctx, []byte{rowPrefix}, []byte{rowPrefix + 1}, false)
}
