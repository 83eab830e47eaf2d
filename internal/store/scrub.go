package store

import (
	"cmp"
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/bufferpool"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/disk"
	"github.com/vanterra/gimbal/internal/wait"
)

const (
	scrubStartDelay = 20 * time.Second // after Run starts
	scrubPause      = 5 * time.Minute  // between passes
	// A pass reads at minScrubRate bytes/s, or faster if it would exceed maxScrubDuration. That leaves a day of
	// the week for a store that grows or shrinks during the pass.
	minScrubRate     = 2 << 20
	maxScrubDuration = 6 * 24 * time.Hour
	scrubBatchBytes  = 1 << 20
	// minScrubCost is the least that a group counts against the rate, which limits seeks and CPU.
	minScrubCost = 16 << 10
)

// getScrubRate returns the bytes per second at which the scrub is charged.
func getScrubRate(usage Usage) float64 {
	return max(minScrubRate, float64(usage.LiveBytes+usage.PairCount*minScrubCost)/maxScrubDuration.Seconds())
}

// scrubPairs verifies every pair once, in the order of the disk within each partition. It drops those that are damaged.
func (s *Store) scrubPairs(ctx context.Context) (lastError error) {
	usage := s.GetUsage()
	liveBytes, rate := usage.LiveBytes, getScrubRate(usage)
	var partitions []int
	for partition := range s.partitions {
		if !s.GetStoredShards(partition).IsEmpty() {
			partitions = append(partitions, partition)
		}
	}
	// The start moves with the clock at the speed of a pass, so that a node that restarts often still
	// covers every partition.
	secondsPerPartition := max(1, float64(liveBytes)/rate/float64(max(1, len(partitions))))
	first := int(max(0, float64(s.config.Now().Unix())) / secondsPerPartition)
	var pendingDelay time.Duration
	for index := range partitions {
		pairs, err := s.listPairs(
			partitions[(first+index)%len(partitions)],
			committee.NewFullSet(s.config.Params.ShardCount),
		)
		lastError = cmp.Or(err, lastError)
		for groups := range s.batchGroups(pairs, scrubBatchBytes) {
			startTime := time.Now()
			content, err := s.readStoredGroups(ctx, disk.Normal, groups, make([]bool, len(groups)))
			lastError = cmp.Or(err, lastError)
			size := 0
			for _, block := range content.GetBlocks() {
				size += len(block)
			}
			s.metrics.scrubbedBytes.Add(float64(size))
			cost := max(size, len(groups)*minScrubCost)
			content.Release()
			// Sleeping once per second of budget keeps an idle process from waking up often.
			pendingDelay += max(0, time.Duration(float64(cost)/rate*float64(time.Second))-time.Since(startTime))
			if pendingDelay >= time.Second {
				wait.Sleep(ctx, pendingDelay)
				pendingDelay, rate = 0, max(rate, getScrubRate(s.GetUsage()))
			}
			if ctx.Err() != nil {
				return ctx.Err()
			}
		}
	}
	return lastError
}

// verifyPair reads every block of pair from the device.
func (s *Store) verifyPair(id blob.ID, pair Pair) error {
	reader, err := s.OpenPair(Entry{ID: id, Pairs: []Pair{pair}}, pair.Shard)
	if err != nil {
		return err
	}
	defer reader.Close()
	return reader.VerifyGroups(0, reader.GetLayout().GetGroupCount())
}

// VerifyGroups reads the groups in [firstGroup, endGroup) from the device, and with group 0 the metadata.
func (r *PairReader) VerifyGroups(firstGroup, endGroup int) error {
	direct := *r
	direct.isDirect = true
	for group := firstGroup; group < endGroup; group++ {
		content, err := direct.ReadTransfer(group)
		if err != nil {
			return err
		}
		bufferpool.Put(content)
	}
	return nil
}
