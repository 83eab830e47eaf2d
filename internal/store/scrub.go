package store

import (
	"context"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/bufferpool"
	"github.com/vanterra/gimbal/internal/wait"
)

const (
	scrubStartDelay = 20 * time.Second // after Run starts
	scrubPause      = 5 * time.Minute  // between passes
	// A pass reads at minScrubRate bytes/s, or faster if it would exceed maxScrubDuration.
	minScrubRate     = 2 << 20
	maxScrubDuration = 7 * 24 * time.Hour
	// minScrubCost is the least that a pair counts against the rate, which limits seeks and CPU.
	minScrubCost = 16 << 10
)

// scrubPairs verifies every pair once; the reader drops those that are damaged.
func (s *Store) scrubPairs(ctx context.Context) error {
	// A cached descriptor would hide a file that was removed or replaced.
	s.segments.closeFiles(false)
	rate := max(minScrubRate, float64(s.segments.getTotalBytes())/maxScrubDuration.Seconds())
	var pendingDelay time.Duration
	limitRate := func(byteCount int) bool {
		s.metrics.scrubbedBytes.Add(float64(byteCount))
		// Sleeping once per second of budget keeps an idle process from waking up often.
		if pendingDelay += getTransferTime(int64(max(byteCount, minScrubCost)), rate); pendingDelay < time.Second {
			return ctx.Err() == nil
		}
		defer func() { pendingDelay = 0 }()
		return wait.Sleep(ctx, pendingDelay)
	}
	// The start moves with the clock, so that a node that restarts often still covers every partition.
	firstPartition := int(time.Now().Unix() / 60 % int64(len(s.partitions)))
	var lastError error
	err := s.scanPairs(firstPartition, func(id blob.ID, pair Pair) bool {
		err := s.scrubPair(id, pair, limitRate)
		if err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrCorrupt) {
			lastError = err
		}
		return ctx.Err() == nil
	})
	return errors.Join(err, lastError)
}

func (s *Store) scrubPair(id blob.ID, pair Pair, limitRate func(byteCount int) bool) error {
	reader, err := s.OpenPair(Entry{ID: id, Pairs: []Pair{pair}}, pair.Shard)
	if err != nil {
		return err
	}
	defer reader.Close()
	content, err := reader.ReadMetadata()
	if err != nil {
		return err
	}
	bufferpool.Put(content)
	for group := range reader.GetLayout().GetGroupCount() {
		if content, err = reader.ReadGroup(group, true); err != nil {
			return err
		}
		size := len(content)
		bufferpool.Put(content)
		if !limitRate(size) {
			break
		}
	}
	return nil
}
