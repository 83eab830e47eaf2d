package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
)

const (
	// Holes return the space of all but the smallest pairs. Compaction is for the segments in which they did not,
	// and for those whose live bytes are less than their size divided by sparseDivisor, which bounds the file count.
	sparseDivisor        = 32
	compactionRetryDelay = 15 * time.Second
	// One scan of the index finds the pairs of at most this many bytes of segments, or of one segment.
	compactionRoundBytes = 256 << 20
	// The copies are committed in batches, each of at most a quarter of the reserve.
	maxCopyBatchBytes = 8 << 20
)

// isSparse reports whether copying the pairs of s costs little beside the deletions that it has seen.
// The caller holds segmentSet.mutex, as for isFragmented.
func (s *segment) isSparse() bool {
	return s.liveBytes < s.size/sparseDivisor && s.size > 2*disk.BlockSize
}

// isFragmented reports whether s, with its garbage erased, takes more than twice the space of its pairs.
func (s *segment) isFragmented() bool {
	return !s.hasGarbage() && s.size-s.holeBytes-s.liveBytes >= max(s.liveBytes, 2*disk.BlockSize)
}

// chooseVictims seals and returns the segments of one round of compaction, and their partitions.
func (set *segmentSet) chooseVictims() (victims map[uint64]bool, partitions committee.PartitionSet) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	now, roundBytes := time.Now(), int64(0)
	victims = map[uint64]bool{}
	for number, candidate := range set.segments {
		isDue := (candidate.isUnlisted || (candidate.isSparse() || candidate.isFragmented()) && candidate.isQuiet(now)) &&
			now.After(candidate.postponedUntil)
		if isDue && candidate.liveBytes > 0 && candidate.writerCount == 0 && roundBytes < compactionRoundBytes {
			set.deactivateSegment(candidate)
			candidate.postponedUntil = now.Add(compactionRetryDelay)
			victims[number], partitions = true, partitions.Union(candidate.partitions)
			roundBytes += candidate.liveBytes
		}
	}
	return victims, partitions
}

// compactSegments moves the pairs of one round of victims to a new segment.
func (g *garbageCollector) compactSegments(ctx context.Context) error {
	victims, partitions := g.store.segments.chooseVictims()
	if len(victims) == 0 || g.store.isDiskFailing() {
		return nil
	}
	var pairs []identifiedPair
	if err := g.store.scanPairs(partitions, func(id blob.ID, pair Pair) bool {
		if victims[pair.location.segment] {
			pairs = append(pairs, identifiedPair{id, pair})
		}
		return ctx.Err() == nil
	}); err != nil {
		return err
	}
	slices.SortFunc(pairs, func(a, b identifiedPair) int { return compareLocations(a.location, b.location) })
	appender := &PairAppender{store: g.store, isRelocating: true}
	defer appender.Close()
	batchLimit := min(maxCopyBatchBytes, cmp.Or(g.store.getReserveBytes()/4, maxCopyBatchBytes))
	for batch := range g.store.batchGroups(pairs, batchLimit) {
		if err := g.copyGroups(ctx, appender, batch); err != nil {
			return err
		}
		// The originals pay for the next batch, so a segment of any size can be compacted within the reserve.
		if g.store.GetUsage().isFull {
			if err := g.eraseGarbage(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// copyGroups points the index at copies of the pairs that end in groups, if their originals are still current.
func (g *garbageCollector) copyGroups(ctx context.Context, appender *PairAppender, groups []storedGroup) error {
	content, err := g.store.readStoredGroups(ctx, disk.Normal, groups, make([]bool, len(groups)))
	if err != nil {
		return err
	}
	defer content.Release()
	for index, group := range groups {
		if content.Groups[index] == nil || !appender.canAppend(group.identifiedPair, group.index) {
			continue
		}
		pair := appendedPair{identifiedPair: group.identifiedPair}
		if err := appender.appendGroup(ctx, pair, group.index, nil, slices.Concat(content.Groups[index]...)); err != nil {
			return err
		}
		g.store.metrics.compactedBytes.Add(float64(group.contentSize))
	}
	batch, err := appender.CutBatch(ctx)
	if err != nil {
		return err
	}
	return batch.Commit(ctx, nil)
}
