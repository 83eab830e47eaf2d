package store

import (
	"cmp"
	"context"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
)

// markDamaged schedules a segment for verifyDamagedSegments.
func (set *segmentSet) markDamaged(number uint64) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if target := set.segments[number]; target != nil {
		target.isDamaged = true
	}
}

// takeDamagedSegments clears the marks of markDamaged, and returns those segments and the partitions of their pairs.
func (set *segmentSet) takeDamagedSegments() (numbers map[uint64]bool, partitions committee.PartitionSet) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	numbers = map[uint64]bool{}
	for number, candidate := range set.segments {
		if candidate.isDamaged {
			candidate.isDamaged, numbers[number], partitions = false, true, partitions.Union(candidate.partitions)
		}
	}
	return numbers, partitions
}

// verifyDamagedSegments reads the last block of each pair that shares a segment with a damaged one. That drops every pair
// that a truncated, removed or unreadable file has lost.
func (c *scrubber) verifyDamagedSegments(ctx context.Context) (readError error) {
	numbers, partitions := c.store.segments.takeDamagedSegments()
	err := c.store.scanPairs(partitions, func(id blob.ID, pair Pair) bool {
		if numbers[pair.location.segment] {
			if readError = c.verifyLastBlock(ctx, id, pair); isPairMissing(readError) {
				readError = nil
			}
		}
		return readError == nil && ctx.Err() == nil
	})
	if err = cmp.Or(err, readError); err != nil {
		for number := range numbers {
			c.store.segments.markDamaged(number)
		}
	}
	return err
}

func (c *scrubber) verifyLastBlock(ctx context.Context, id blob.ID, pair Pair) error {
	reader, err := c.store.OpenPair(Entry{ID: id, Pairs: []Pair{pair}}, pair.Shard)
	if err != nil {
		return err
	}
	defer reader.Close()
	reader.SetBackground(ctx, disk.Normal)
	reader.isDirect = true
	_, secondaries := getGroupRuns(reader.GetLayout(), reader.GetLayout().GetGroupCount()-1)
	content, err := reader.readBlocks(secondaries)
	bufferpool.Put(content)
	return err
}
