package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
)

const (
	// A segment's garbage is erased once deletions in it have paused for garbageQuietPeriod, since a
	// release or a mass expiry that is under way may empty the whole file.
	garbageQuietPeriod = 3 * time.Second
	maxGarbageDelay    = 2 * time.Minute // since the first garbage, if deletions never pause
	// Beyond maxGarbageExtents in memory, a segment's garbage is found by a sweep.
	maxGarbageExtents = 1 << 18
	// One scan of the index finds the pairs of at most this many bytes of segments, or of one segment.
	sweepRoundBytes = 16 << 30
	// maxEraseSize bounds the time for which one request locks a file against reads.
	maxEraseSize = 64 << 20
	// All nodes erase the same blobs at the same time. Unless its disk is full, each pauses for maxErasurePause per
	// extent, once in erasureBurst extents, and for at most maxRoundPause in one round.
	maxErasurePause = 2 * time.Millisecond
	erasureBurst    = 8
	maxRoundPause   = 30 * time.Second

	// erasedBytesKey maps each segment whose garbage is all erased to the size of that garbage. Garbage only
	// grows, so a segment with another size at startup needs a sweep.
	erasedBytesKey          = 'g'
	erasedBytesSaveInterval = time.Minute
	// unverifiedSuffix marks a segment in which the index on disk may refer to erased bytes.
	unverifiedSuffix = ".unverified"
)

// addGarbage requires set.mutex.
func (set *segmentSet) addGarbage(target *segment, garbage extent) {
	if garbage.length == 0 {
		return
	}
	if target.lastGarbageAt = time.Now(); !target.hasGarbage() {
		target.firstGarbageAt = target.lastGarbageAt
	}
	if set.garbageCount >= maxGarbageExtents {
		target.needsSweep = true
		return
	}
	target.garbage = append(target.garbage, garbage)
	set.garbageCount++
}

// takeGarbage requires set.mutex.
func (set *segmentSet) takeGarbage(target *segment) (garbage []extent) {
	garbage, target.garbage = target.garbage, nil
	set.garbageCount -= len(garbage)
	return garbage
}

func (s *garbageState) hasGarbage() bool { return len(s.garbage) > 0 || s.needsSweep }

func (s *garbageState) isQuiet(now time.Time) bool {
	return now.Sub(s.lastGarbageAt) >= garbageQuietPeriod || now.Sub(s.firstGarbageAt) >= maxGarbageDelay
}

// garbageBatch is garbage that has been taken from its segment's list.
type garbageBatch struct {
	target             *segment
	extents            []extent
	relocationSequence uint64
	claimedEnd         int64
}

// sealEmptySegments returns the segments without pairs and writers.
func (set *segmentSet) sealEmptySegments() (empty []garbageBatch) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, candidate := range set.segments {
		if candidate.liveBytes == 0 && candidate.writerCount == 0 {
			set.deactivateSegment(candidate)
			empty = append(empty, garbageBatch{target: candidate, relocationSequence: candidate.relocationSequence})
		}
	}
	return empty
}

// removeEmptySegments deletes the segments that hold only garbage, after syncing the index. If the
// disk is too full for that, it still deletes those whose pairs were all deleted: should the
// deletions be lost in a crash, Open repeats them when it finds the file missing.
func (s *Store) removeEmptySegments(ctx context.Context) error {
	empty := slices.DeleteFunc(
		s.segments.sealEmptySegments(),
		func(e garbageBatch) bool {
			return s.mayHoldUnindexedPairs(e.target) || s.hasUnreadablePairs(e.target.number) ||
				s.hasLostPairs(e.target.number) && s.getFileSize(e.target.number) >= 0
		},
	)
	if len(empty) == 0 {
		return nil
	}
	syncError := s.Sync()
	var err error
	isRemovalAttempted := false
	for _, removed := range empty {
		if syncError == nil ||
			errors.Is(syncError, ErrFull) && removed.relocationSequence <= s.index.getDurableSequence() {
			err = cmp.Or(s.runBackground(ctx, 0, func() error { return s.segments.removeSegment(removed.target, s.removeSegmentFile) }), err)
			isRemovalAttempted = true
		}
	}
	if isRemovalAttempted { // A file that reappeared after a power loss could count as returned.
		err = cmp.Or(err, s.runBackground(ctx, 0, func() error { return durable.SyncDirectory(s.config.FS, s.segments.directory) }))
	}
	return err
}

// removeSegmentFile records a file that is missing, since it may return. It never unlinks the path of a segment with lost
// pairs, where a copy may have just begun.
func (s *Store) removeSegmentFile(number uint64) error {
	path := s.segments.getPath(number)
	if _, err := s.config.FS.Stat(path); errors.Is(err, fs.ErrNotExist) || s.hasLostPairs(number) {
		s.recordMissingSegment(number, -1)
		return nil
	}
	err := s.config.FS.Remove(path)
	if _, wasMissing := s.getIndexedSize(number); wasMissing && err == nil {
		s.recordMissingSegment(number, -1) // It may return again.
	}
	return err
}

// mayBeKeptEmpty reports whether a segment without pairs may have lost or unreadable ones, which prevent its removal.
func (s *Store) mayBeKeptEmpty(number uint64) bool {
	_, wasMissing := s.getIndexedSize(number)
	return wasMissing || s.hasUnreadablePairs(number)
}

// takeDueGarbage returns the garbage to erase now. Unless isUrgent, it leaves the segments in which deletions
// continue, and those that compaction will remove. It leaves an empty segment to its removal, unless isKept.
func (set *segmentSet) takeDueGarbage(isUrgent bool, isKept func(number uint64) bool) (due []garbageBatch) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	now := time.Now()
	for _, candidate := range set.segments {
		isCompactionDue := candidate.isSparse() && candidate.postponedUntil.IsZero() && candidate.writerCount == 0 &&
			candidate.liveBytes > 0
		isDue := isUrgent || candidate.isQuiet(now) && !isCompactionDue
		if isDue && len(candidate.garbage) > 0 && !candidate.isAppending &&
			(candidate.liveBytes+int64(candidate.writerCount) > 0 || isKept(candidate.number)) {
			candidate.isErasing = true
			candidate.referenceCount++
			due = append(due, garbageBatch{candidate, set.takeGarbage(candidate), candidate.relocationSequence, candidate.claimedEnd})
		}
	}
	return due
}

// returnGarbage puts back the extents that remain, and records the size of the file's holes if info is not nil.
func (set *segmentSet) returnGarbage(done garbageBatch, info fs.FileInfo) {
	set.mutex.Lock()
	target := done.target
	target.isErasing = false
	for _, remaining := range done.extents {
		set.addGarbage(target, remaining)
	}
	if info != nil {
		holeBytes := min(max(0, target.size-disk.GetAllocatedSize(info)), target.size-target.liveBytes)
		set.totalBytes -= holeBytes - target.holeBytes
		target.holeBytes = holeBytes
	}
	set.mutex.Unlock()
	set.releaseSegment(target)
}

// eraseGarbage punches holes where deleted pairs were, once their deletion is durable.
func (s *Store) eraseGarbage(ctx context.Context) (err error) {
	due := s.segments.takeDueGarbage(s.GetUsage().isFull, s.mayBeKeptEmpty)
	if len(due)+len(s.unverifiedPaths) == 0 {
		return nil
	}
	defer s.expireFreeSpace()
	syncError := s.Sync()
	if syncError == nil {
		s.removeUnverifiedMarks()
	}
	extentCount := 1
	for index := range due {
		due[index].extents = mergeExtents(due[index].extents)
		extentCount += len(due[index].extents)
	}
	pause := min(maxErasurePause, maxRoundPause/time.Duration(extentCount))
	for _, next := range due {
		var info fs.FileInfo
		eraseError := syncError
		// Deleting must free space even if the index cannot record it.
		if errors.Is(syncError, ErrFull) && next.relocationSequence <= s.index.getDurableSequence() {
			eraseError = s.markUnverified(next.target.number)
		}
		if s.mayHoldUnindexedPairs(next.target) {
			next.extents = nil
		} else if eraseError == nil {
			info, eraseError = s.eraseExtents(ctx, &next, pause)
		}
		s.segments.returnGarbage(next, info)
		err = cmp.Or(err, eraseError)
	}
	return err
}

// eraseExtents durably erases the extents of next and clears them, or else leaves them all. If the file is missing or
// short, it leaves the bytes that a copy may still bring. pause is per extent.
func (s *Store) eraseExtents(ctx context.Context, next *garbageBatch, pause time.Duration) (_ fs.FileInfo, err error) {
	path := s.segments.getPath(next.target.number)
	info, err := s.config.FS.Stat(path)
	present, absent := next.extents, []extent(nil)
	if err == nil && info.Size() < next.claimedEnd {
		present, absent = splitExtents(next.extents, info.Size())
	}
	// OpenReadWrite would create a missing file.
	if errors.Is(err, fs.ErrNotExist) || len(present) == 0 {
		return nil, nil
	}
	file, err := s.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	eraseRange := disk.EraseRange
	if s.hasLostPairs(next.target.number) {
		eraseRange = disk.EraseExactRange // another program may be writing those
	}
	for index, garbage := range present {
		if index%erasureBurst == 0 && !s.GetUsage().isFull {
			wait.Sleep(ctx, time.Duration(min(erasureBurst, len(present)-index))*pause)
		}
		for start := garbage.offset; start < garbage.getEnd(); {
			end := min(garbage.getEnd(), disk.AlignDown(start+maxEraseSize))
			if err := s.runBackground(ctx, 0, func() error {
				next.target.writeMutex.Lock()
				defer next.target.writeMutex.Unlock()
				return eraseRange(file, start, end)
			}); err != nil {
				return nil, fmt.Errorf("erase bytes %d to %d of %s: %w", start, end, path, err)
			}
			s.metrics.erasedBytes.Add(float64(end - start))
			start = end
		}
	}
	if err := s.runBackground(ctx, 0, file.Sync); err != nil {
		return nil, err
	}
	next.extents = absent
	return file.Stat()
}

// splitExtents returns the parts of extents before offset, and the other parts.
func splitExtents(extents []extent, offset int64) (before, after []extent) {
	for _, whole := range extents {
		middle := min(max(whole.offset, offset), whole.getEnd())
		if middle > whole.offset {
			before = append(before, extent{whole.offset, middle - whole.offset})
		}
		if middle < whole.getEnd() {
			after = append(after, extent{middle, whole.getEnd() - middle})
		}
	}
	return before, after
}

// mergeExtents sorts extents and joins those that touch.
func mergeExtents(extents []extent) []extent {
	slices.SortFunc(extents, func(a, b extent) int { return cmp.Compare(a.offset, b.offset) })
	merged := extents[:0]
	for _, next := range extents {
		if last := len(merged) - 1; last >= 0 && next.offset <= merged[last].getEnd() {
			merged[last].length = max(merged[last].getEnd(), next.getEnd()) - merged[last].offset
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// sweepSegments lists the garbage of one round of segments whose garbage is unknown: whatever lies between their pairs.
func (s *Store) sweepSegments(ctx context.Context) error {
	set, swept := s.segments, map[uint64][]extent{}
	if s.hasLostIndex() || s.index.db.readOnly {
		return nil
	}
	var partitions committee.ShardSet
	var roundBytes int64
	set.mutex.Lock()
	for number, candidate := range set.segments {
		isDue := candidate.needsSweep && (candidate.liveBytes > 0 || s.mayBeKeptEmpty(number)) && candidate.writerCount == 0 &&
			!s.hasUnlistedSegmentPairs(number)
		if isDue && roundBytes < sweepRoundBytes && set.garbageCount < maxGarbageExtents/2 {
			set.deactivateSegment(candidate)
			candidate.needsSweep, candidate.isErasing = false, true
			swept[number] = []extent{{offset: candidate.size}}
			partitions, roundBytes = partitions.Union(candidate.partitions), roundBytes+candidate.liveBytes
		}
	}
	set.mutex.Unlock()
	err := s.scanPairs(partitions, func(_ blob.ID, pair Pair) bool {
		if live, isSwept := swept[pair.location.segment]; isSwept {
			swept[pair.location.segment] = append(live, s.getPairExtent(pair))
		}
		return ctx.Err() == nil
	})
	// A pair is listed as lost or unreadable before it leaves its entry, so the lists are read second.
	if len(swept) > 0 {
		for _, pair := range s.listUnreadablePairs() {
			if live, isSwept := swept[pair.location.segment]; isSwept {
				swept[pair.location.segment] = append(live, s.getPairExtent(pair.Pair))
			}
		}
	}
	for number := range swept {
		lostPairs, listError := s.listSegmentLostPairs(number, math.MaxInt)
		for _, pair := range lostPairs {
			swept[number] = append(swept[number], s.getPairExtent(pair.Pair))
		}
		err = cmp.Or(err, listError)
	}
	err = cmp.Or(err, ctx.Err())
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for number, live := range swept {
		target := set.segments[number]
		if target == nil {
			continue
		}
		if target.isErasing = false; err != nil || s.hasUnlistedSegmentPairs(number) {
			target.needsSweep = true
			continue
		}
		start := int64(0)
		for _, next := range mergeExtents(live) {
			if start < next.offset && next.offset <= target.size { // not limited by maxGarbageExtents, or the sweep might never end
				target.garbage = append(target.garbage, extent{start, next.offset - start})
				set.garbageCount++
			}
			start = next.getEnd()
		}
	}
	return err
}

// loadErasedBytes finds the segments whose garbage may not have been erased.
func (s *Store) loadErasedBytes() error {
	value, err := readValue(s.index.db.DB, erasedBytesKey)
	if s.erasedBytes = nil; value != nil {
		_ = codec.Unmarshal(value, &s.erasedBytes) // without it, more is swept
	}
	for number, loaded := range s.segments.segments {
		loaded.needsSweep = loaded.size-loaded.liveBytes != s.erasedBytes[number]
	}
	return err
}

// saveErasedBytes must not run concurrently with itself.
func (s *Store) saveErasedBytes(context.Context) error {
	erasedBytes := map[uint64]int64{}
	s.segments.mutex.Lock()
	for number, saved := range s.segments.segments {
		if saved.size > saved.liveBytes && !saved.hasGarbage() && !saved.isErasing && saved.writerCount == 0 &&
			!s.hasUnreadablePairs(number) {
			erasedBytes[number] = saved.size - saved.liveBytes
		}
	}
	s.segments.mutex.Unlock()
	if !maps.Equal(erasedBytes, s.erasedBytes) {
		s.erasedBytes = erasedBytes
		s.index.putValue(erasedBytesKey, codec.Marshal(erasedBytes))
	}
	return nil
}

// markUnverified makes the next Open verify the pairs of a segment.
// The mark is an empty file, which needs no free block.
func (s *Store) markUnverified(number uint64) error {
	path := s.segments.getPath(number) + unverifiedSuffix
	s.unverifiedPaths[path] = true
	return durable.CreateEmptyFile(s.config.FS, path)
}

// removeUnverifiedMarks requires that the index has been synced since the marked segments were erased.
func (s *Store) removeUnverifiedMarks() {
	for path := range s.unverifiedPaths {
		_ = s.config.FS.Remove(path) // or else the next Open verifies the segment
	}
	clear(s.unverifiedPaths)
}

// verifyMarkedSegments drops the pairs that were erased before their deletion was durable.
func (s *Store) verifyMarkedSegments() error {
	names, err := s.config.FS.List(s.segments.directory)
	for _, name := range names {
		if strings.HasSuffix(name, unverifiedSuffix) {
			s.unverifiedPaths[s.config.FS.PathJoin(s.segments.directory, name)] = true
		}
	}
	if len(s.unverifiedPaths) == 0 {
		return err
	}
	var readError error
	err = s.scanPairs(committee.NewFullSet(len(s.partitions)), func(id blob.ID, pair Pair) bool {
		if s.unverifiedPaths[s.segments.getPath(pair.location.segment)+unverifiedSuffix] {
			if readError = s.verifyPair(id, pair); isPairMissing(readError) {
				readError = nil
			}
		}
		return readError == nil
	})
	return cmp.Or(err, readError)
}
