package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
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
	if garbage.length == 0 || target.isUnlisted {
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

// mayHoldUnindexedPairs reports whether nothing may be erased in s: because it is unlisted, or because the index that
// describes its other bytes may still return. The caller holds segmentSet.mutex.
func (s *segment) mayHoldUnindexedPairs(hasLostIndex bool) bool {
	return s.isUnlisted || s.needsSweep && hasLostIndex
}

// sealEmptySegments returns the segments without pairs and writers that can leave the set.
func (set *segmentSet) sealEmptySegments(hasLostIndex bool) (empty []garbageBatch) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, candidate := range set.segments {
		if candidate.liveBytes == 0 && candidate.writerCount == 0 {
			if set.deactivateSegment(candidate); candidate.isUnlisted || !candidate.mayHoldUnindexedPairs(hasLostIndex) {
				empty = append(empty, garbageBatch{target: candidate, relocationSequence: candidate.relocationSequence})
			}
		}
	}
	return empty
}

// removeEmptySegments deletes the listed segments that hold only garbage, after syncing the index. If the
// disk is too full for that, it still deletes those whose pairs were all deleted: should the
// deletions be lost in a crash, Open repeats them when it finds the file missing. It leaves the file of an empty
// unlisted segment to setUnknownFilesAside.
func (s *Store) removeEmptySegments(ctx context.Context) error {
	empty := slices.DeleteFunc(s.segments.sealEmptySegments(s.hasLostIndex()), func(e garbageBatch) bool {
		return s.unreadable.hasSegment(e.target.number)
	})
	if len(empty) == 0 {
		return nil
	}
	syncError := s.Sync()
	var err error
	var removedNumbers []uint64
	for _, next := range empty {
		if syncError == nil || errors.Is(syncError, ErrFull) && next.relocationSequence <= s.index.getDurableSequence() {
			err = cmp.Or(s.runBackground(ctx, 0, func() error {
				isRemoved, err := s.segments.removeSegment(next.target)
				if isRemoved {
					removedNumbers = append(removedNumbers, next.target.number)
				}
				return err
			}), err)
		}
	}
	if len(removedNumbers) == 0 {
		return err
	}
	// A file may reappear after a power loss. After an error, the next Open removes the numbers from the list.
	syncError = s.runBackground(ctx, 0, func() error { return durable.SyncDirectory(s.config.FS, s.segments.directory) })
	if syncError == nil {
		for _, number := range removedNumbers {
			s.segments.deleteListKey(number)
		}
	}
	return cmp.Or(err, syncError)
}

// takeDueGarbage returns the garbage to erase now. Unless isUrgent, it leaves the segments in which deletions
// continue, and those that compaction will remove. It leaves an empty segment to its removal, unless isKept.
func (set *segmentSet) takeDueGarbage(isUrgent, hasLostIndex bool, isKept func(number uint64) bool) (due []garbageBatch) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	now := time.Now()
	for _, candidate := range set.segments {
		isCompactionDue := candidate.isSparse() && candidate.postponedUntil.IsZero() && candidate.writerCount == 0 &&
			candidate.liveBytes > 0
		isDue := isUrgent || candidate.isQuiet(now) && !isCompactionDue
		if isDue && len(candidate.garbage) > 0 && !candidate.isAppending && !candidate.mayHoldUnindexedPairs(hasLostIndex) &&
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
		if target.holeBytes, target.erasureTime = holeBytes, info.ModTime().Unix(); !target.isUnlisted {
			set.listSegment(target)
		}
	}
	set.mutex.Unlock()
	set.releaseSegment(target)
}

// eraseGarbage punches holes where deleted pairs were, once their deletion is durable.
func (s *Store) eraseGarbage(ctx context.Context) (err error) {
	due := s.segments.takeDueGarbage(s.GetUsage().isFull, s.hasLostIndex(), s.unreadable.hasSegment)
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
		if eraseError == nil {
			info, eraseError = s.eraseExtents(ctx, &next, pause)
		}
		s.segments.returnGarbage(next, info)
		err = cmp.Or(err, eraseError)
	}
	return err
}

// eraseExtents durably erases the extents of next and clears them, or else leaves them all. pause is per extent.
func (s *Store) eraseExtents(ctx context.Context, next *garbageBatch, pause time.Duration) (_ fs.FileInfo, err error) {
	path := s.segments.getPath(next.target.number)
	// OpenReadWrite would create a missing file.
	if info, err := s.config.FS.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() < next.claimedEnd {
		s.segments.unlistSegment(next.target.number)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	file, err := s.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for index, garbage := range next.extents {
		if index%erasureBurst == 0 && !s.GetUsage().isFull {
			wait.Sleep(ctx, time.Duration(min(erasureBurst, len(next.extents)-index))*pause)
		}
		for start := garbage.offset; start < garbage.getEnd(); {
			end := min(garbage.getEnd(), disk.AlignDown(start+maxEraseSize))
			if err := s.runBackground(ctx, 0, func() error {
				next.target.writeMutex.Lock()
				defer next.target.writeMutex.Unlock()
				return disk.EraseRange(file, start, end)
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
	next.extents = nil
	return file.Stat()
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
	if s.hasLostIndex() || s.isMigrationPending {
		return nil
	}
	var partitions committee.ShardSet
	var roundBytes int64
	set.mutex.Lock()
	for number, candidate := range set.segments {
		isDue := candidate.needsSweep && (candidate.liveBytes > 0 || s.unreadable.hasSegment(number)) &&
			candidate.writerCount == 0 && !candidate.isUnlisted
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
	// A pair is listed as unreadable before it leaves its entry, so the list is read second.
	if len(swept) > 0 {
		for _, pair := range s.unreadable.listPairs() {
			if live, isSwept := swept[pair.location.segment]; isSwept {
				swept[pair.location.segment] = append(live, s.getPairExtent(pair.Pair))
			}
		}
	}
	err = cmp.Or(err, ctx.Err())
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for number, live := range swept {
		target := set.segments[number]
		if target == nil {
			continue
		}
		if target.isErasing = false; err != nil || target.isUnlisted {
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

// sweepModifiedSegments erases the garbage again in the files that were written after their latest erasure, since an older
// copy of a file has deleted content.
func (set *segmentSet) sweepModifiedSegments() {
	for _, loaded := range set.segments {
		loaded.needsSweep = loaded.needsSweep || loaded.erasureTime != 0 && loaded.erasureTime != loaded.modificationTime
	}
}

// saveErasedBytes must not run concurrently with itself.
func (s *Store) saveErasedBytes(context.Context) error {
	erasedBytes := map[uint64]int64{}
	s.segments.mutex.Lock()
	for number, saved := range s.segments.segments {
		if saved.size > saved.liveBytes && !saved.hasGarbage() && !saved.isErasing && saved.writerCount == 0 &&
			!saved.isUnlisted && !s.unreadable.hasSegment(number) {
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

// dropErasedPairs drops the indexed pairs that the store has erased: those of the marked segments, whose deletion was not
// durable, and with isOld any, since an index may be older than its segments. The node would confirm them to a source.
func (s *Store) dropErasedPairs(isOld bool) error {
	names, err := s.config.FS.List(s.segments.directory)
	for _, name := range names {
		if isUnverifiedMark(name) {
			s.unverifiedPaths[s.config.FS.PathJoin(s.segments.directory, name)] = true
		}
	}
	if err != nil || len(s.unverifiedPaths) == 0 && !isOld {
		return err
	}
	var group errgroup.Group
	group.SetLimit(loadConcurrency)
	for partition := range s.partitions {
		group.Go(func() error {
			var readError error
			err := s.scanPairs(committee.NewShardSet(partition), func(id blob.ID, pair Pair) bool {
				if s.unverifiedPaths[s.segments.getPath(pair.location.segment)+unverifiedSuffix] {
					readError = s.verifyPair(id, pair)
				} else if isOld {
					readError = s.verifyFirstBlock(id, pair)
				}
				if isPairMissing(readError) {
					readError = nil
				}
				return readError == nil
			})
			return cmp.Or(err, readError)
		})
	}
	return group.Wait()
}

func isUnverifiedMark(name string) bool {
	name, hasSuffix := strings.CutSuffix(name, unverifiedSuffix)
	_, isSegment := parseSegmentName(name)
	return hasSuffix && isSegment
}

func (s *Store) verifyFirstBlock(id blob.ID, pair Pair) error {
	reader, err := s.OpenPair(Entry{ID: id, Pairs: []Pair{pair}}, pair.Shard)
	if err != nil {
		return err
	}
	defer reader.Close()
	content, err := reader.readContent(getMetadataRun(reader.GetLayout()).getSubrun(0, 1))
	bufferpool.Put(content)
	return err
}
