package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/node/disk"
)

// The file of an unlisted segment may have any content, and ends in lost+found. The store erases in it only the pairs that
// it has itself deleted or copied, and only where the file still has that pair's first block.

// obsoletePair is a pair that has been deleted or replaced by a copy, and not yet erased.
type obsoletePair struct {
	extent
	seed           checksumSeed
	firstBlockSize int32
}

func (s *Store) describeObsoletePair(pair identifiedPair) obsoletePair {
	return obsoletePair{
		s.getPairExtent(pair.Pair), getChecksumSeed(pair.id, pair.Pair), int32(getMetadataRun(s.getLayout(pair.Pair)).getBlockSize(0)),
	}
}

// markObsolete must precede the freeExtent of pair, under the updateMutex of its partition. It omits a salvaged pair, whose
// record may be lost.
func (s *Store) markObsolete(pair identifiedPair) {
	obsolete := s.describeObsoletePair(pair)
	s.segments.mutex.Lock()
	defer s.segments.mutex.Unlock()
	if pair.Generation != unknownGeneration {
		s.segments.obsoleteExtents[pair.location] = obsolete
	}
}

// eraseObsoletePairs tries each obsolete pair of the unlisted segments once, after the index has been synced.
func (g *garbageCollector) eraseObsoletePairs(ctx context.Context) error {
	set, pairsBySegment := g.store.segments, map[*segment][]obsoletePair{}
	set.mutex.Lock()
	for _, candidate := range set.segments {
		if candidate.isUnlisted && len(candidate.obsoletePairs) > 0 {
			pairsBySegment[candidate] = slices.Clone(candidate.obsoletePairs)
		}
	}
	set.mutex.Unlock()
	if len(pairsBySegment) == 0 {
		return nil
	}
	err := g.store.Sync()
	if err != nil {
		return err
	}
	for target, pairs := range pairsBySegment {
		err = cmp.Or(err, g.eraseVerifiedPairs(ctx, set.getPath(target.number), pairs))
		set.dropObsoletePairs(target, len(pairs))
	}
	return err
}

// dropObsoletePairs forgets the first count.
func (set *segmentSet) dropObsoletePairs(target *segment, count int) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	target.obsoletePairs = append([]obsoletePair(nil), target.obsoletePairs[count:]...)
}

func (g *garbageCollector) eraseVerifiedPairs(ctx context.Context, path string, pairs []obsoletePair) error {
	// OpenReadWrite would create a missing file.
	info, err := g.store.config.FS.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// The other path may be that of a backup, or of the listed segment with the only copy of a pair.
	if disk.HasOtherPath(path, info) {
		return nil
	}
	file, err := g.store.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, pair := range pairs {
		if err := g.store.runBackground(ctx, 0, func() error {
			run := blockRun{count: 1, lastSize: int(pair.firstBlockSize)}
			stored := make([]byte, run.getStoredLength())
			if count, _ := file.ReadAt(stored, pair.offset); count < len(stored) || !pair.seed.isIntact(run, stored) {
				return nil
			}
			return eraseExactRange(file, pair.offset, min(pair.getEnd(), info.Size()))
		}); err != nil {
			return err
		}
	}
	return g.store.runBackground(ctx, 0, file.Sync)
}

// eraseExactRange is disk.EraseRange that touches no byte beside the range, where another program may be writing.
func eraseExactRange(file vfs.File, start, end int64) error {
	if start >= end {
		return nil
	}
	alignedStart := min(disk.AlignUp(start), end)
	alignedEnd := max(disk.AlignDown(end), alignedStart)
	_, startError := file.WriteAt(make([]byte, alignedStart-start), start)
	_, endError := file.WriteAt(make([]byte, end-alignedEnd), alignedEnd)
	if err := cmp.Or(startError, endError); err != nil || alignedStart == alignedEnd {
		return err
	}
	return disk.EraseRange(file, alignedStart, alignedEnd)
}
