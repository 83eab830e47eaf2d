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
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
)

// garbageCollector returns the space of deleted pairs, and decides about the bytes that no entry refers to.
type garbageCollector struct {
	store *Store
	// isMigrationPending means that migrateSegments had a read-only index, and so has read no file.
	isMigrationPending bool
	// unknownFileCount is Usage.UnknownFileCount.
	unknownFileCount atomic.Int64
	// setAsideIDs is the result of Store.ListSetAsideBlobs, and endedDigests the argument of Store.SetEndedBlobs.
	setAsideIDs  atomic.Pointer[[]blob.ID]
	endedDigests atomic.Pointer[map[blob.ID]Digest]

	// Only one of Run's tasks uses each of these.
	modificationsCheckedAt  time.Time
	erasedBytes             map[uint64]int64 // the value of erasedBytesKey
	unverifiedPaths         map[string]bool
	unknownFilesCheckedAt   time.Time
	truncatedPairsCheckedAt time.Time
	setAsideFiles           map[string]*setAsideFile // by name
}

func (g *garbageCollector) collectGarbage(ctx context.Context) error {
	g.checkErasedSegments(ctx)
	return errors.Join(
		g.retryUnreadablePairs(ctx), g.eraseObsoletePairs(ctx), g.removeEmptySegments(ctx), g.setUnknownFilesAside(ctx),
		g.sweepSegments(ctx), g.compactSegments(ctx), g.eraseGarbage(ctx), g.eraseTruncatedPairs(ctx),
	)
}

// removeEmptySegments deletes the listed segments that hold only garbage, after syncing the index. If the
// disk is too full for that, it still deletes those whose pairs were all deleted: should the
// deletions be lost in a crash, Open repeats them when it finds the file missing. It leaves the file of an empty
// unlisted segment to setUnknownFilesAside.
func (g *garbageCollector) removeEmptySegments(ctx context.Context) error {
	empty := slices.DeleteFunc(g.store.segments.sealEmptySegments(g.store.hasLostIndex()), func(e garbageBatch) bool {
		return g.store.unreadable.hasSegment(e.target.number)
	})
	if len(empty) == 0 {
		return nil
	}
	syncError := g.store.Sync()
	var err error
	var removedNumbers []uint64
	for _, next := range empty {
		if syncError == nil || errors.Is(syncError, ErrFull) && next.relocationSequence <= g.store.index.getDurableSequence() {
			err = cmp.Or(g.store.runBackground(ctx, 0, func() error {
				isRemoved, err := g.store.segments.removeSegment(next.target)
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
	syncError = g.store.runBackground(ctx, 0, func() error { return durable.SyncDirectory(g.store.config.FS, g.store.segments.directory) })
	if syncError == nil {
		for _, number := range removedNumbers {
			g.store.segments.deleteListKey(number)
		}
	}
	return cmp.Or(err, syncError)
}

// eraseGarbage punches holes where deleted pairs were, once their deletion is durable.
func (g *garbageCollector) eraseGarbage(ctx context.Context) (err error) {
	due := g.store.segments.takeDueGarbage(g.store.GetUsage().isFull, g.store.hasLostIndex(), g.store.unreadable.hasSegment)
	if len(due)+len(g.unverifiedPaths) == 0 {
		return nil
	}
	defer g.store.expireFreeSpace()
	syncError := g.store.Sync()
	if syncError == nil {
		g.removeUnverifiedMarks()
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
		if errors.Is(syncError, ErrFull) && next.relocationSequence <= g.store.index.getDurableSequence() {
			eraseError = g.markUnverified(next.target.number)
		}
		if eraseError == nil {
			info, eraseError = g.eraseExtents(ctx, &next, pause)
		}
		g.store.segments.returnGarbage(next, info)
		err = cmp.Or(err, eraseError)
	}
	return err
}

// eraseExtents durably erases the extents of next and clears them, or else leaves them all. pause is per extent.
func (g *garbageCollector) eraseExtents(ctx context.Context, next *garbageBatch, pause time.Duration) (_ fs.FileInfo, err error) {
	path := g.store.segments.getPath(next.target.number)
	// OpenReadWrite would create a missing file.
	if info, err := g.store.segments.checkModification(next.target); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() < next.claimedEnd {
		g.store.segments.unlistSegment(next.target.number)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	file, err := g.store.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Also a failed erasure may change the file.
	defer g.store.segments.recordVersion(next.target)
	for index, garbage := range next.extents {
		if index%erasureBurst == 0 && !g.store.GetUsage().isFull {
			wait.Sleep(ctx, time.Duration(min(erasureBurst, len(next.extents)-index))*pause)
		}
		for start := garbage.offset; start < garbage.getEnd(); {
			end := min(garbage.getEnd(), disk.AlignDown(start+maxEraseSize))
			if err := g.store.runBackground(ctx, 0, func() error {
				next.target.writeMutex.Lock()
				defer next.target.writeMutex.Unlock()
				return disk.EraseRange(file, start, end)
			}); err != nil {
				return nil, fmt.Errorf("erase bytes %d to %d of %s: %w", start, end, path, err)
			}
			g.store.metrics.erasedBytes.Add(float64(end - start))
			start = end
		}
	}
	if err := g.store.runBackground(ctx, 0, file.Sync); err != nil {
		return nil, err
	}
	g.store.segments.addErasedSample(next.target, next.extents[0])
	next.extents = nil
	g.store.segments.dropObsoletePairs(next.target, next.obsoletePairCount)
	return file.Stat()
}

// sweepSegments lists the garbage of one round of segments whose garbage is unknown: whatever lies between their pairs.
func (g *garbageCollector) sweepSegments(ctx context.Context) error {
	set, swept := g.store.segments, map[uint64][]extent{}
	if g.store.hasLostIndex() || g.isMigrationPending {
		return nil
	}
	var partitions committee.PartitionSet
	var roundBytes int64
	set.mutex.Lock()
	for number, candidate := range set.segments {
		isDue := candidate.needsSweep && (candidate.liveBytes > 0 || g.store.unreadable.hasSegment(number)) &&
			candidate.writerCount == 0 && !candidate.isUnlisted
		if isDue && roundBytes < sweepRoundBytes && set.garbageCount < maxGarbageExtents/2 {
			set.deactivateSegment(candidate)
			candidate.needsSweep, candidate.isErasing = false, true
			swept[number] = []extent{{offset: candidate.size}}
			partitions, roundBytes = partitions.Union(candidate.partitions), roundBytes+candidate.liveBytes
		}
	}
	set.mutex.Unlock()
	err := g.store.scanPairs(partitions, func(_ blob.ID, pair Pair) bool {
		if live, isSwept := swept[pair.location.segment]; isSwept {
			swept[pair.location.segment] = append(live, g.store.getPairExtent(pair))
		}
		return ctx.Err() == nil
	})
	// A pair is listed as unreadable before it leaves its entry, so the list is read second.
	if len(swept) > 0 {
		for _, pair := range g.store.unreadable.listPairs() {
			if live, isSwept := swept[pair.location.segment]; isSwept {
				swept[pair.location.segment] = append(live, g.store.getPairExtent(pair.Pair))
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
func (g *garbageCollector) loadErasedBytes() error {
	value, err := readValue(g.store.index.db.DB, erasedBytesKey)
	if g.erasedBytes = nil; value != nil {
		_ = codec.Unmarshal(value, &g.erasedBytes) // without it, more is swept
	}
	for number, loaded := range g.store.segments.segments {
		loaded.needsSweep = loaded.size-loaded.liveBytes != g.erasedBytes[number]
	}
	return err
}

// saveErasedBytes must not run concurrently with itself.
func (g *garbageCollector) saveErasedBytes(context.Context) error {
	erasedBytes := map[uint64]int64{}
	g.store.segments.mutex.Lock()
	for number, saved := range g.store.segments.segments {
		if saved.size > saved.liveBytes && !saved.hasGarbage() && !saved.isErasing && saved.writerCount == 0 &&
			!saved.isUnlisted && !g.store.unreadable.hasSegment(number) {
			erasedBytes[number] = saved.size - saved.liveBytes
		}
	}
	g.store.segments.mutex.Unlock()
	if !maps.Equal(erasedBytes, g.erasedBytes) {
		g.erasedBytes = erasedBytes
		g.store.index.putValue(erasedBytesKey, codec.Marshal(erasedBytes))
	}
	return nil
}

// markUnverified makes the next Open verify the pairs of a segment.
// The mark is an empty file, which needs no free block.
func (g *garbageCollector) markUnverified(number uint64) error {
	path := g.store.segments.getPath(number) + unverifiedSuffix
	g.unverifiedPaths[path] = true
	return durable.CreateEmptyFile(g.store.config.FS, path)
}

// removeUnverifiedMarks requires that the index has been synced since the marked segments were erased.
func (g *garbageCollector) removeUnverifiedMarks() {
	for path := range g.unverifiedPaths {
		_ = g.store.config.FS.Remove(path) // or else the next Open verifies the segment
	}
	clear(g.unverifiedPaths)
}

func isUnverifiedMark(name string) bool {
	name, hasSuffix := strings.CutSuffix(name, unverifiedSuffix)
	_, isSegment := parseSegmentName(name)
	return hasSuffix && isSegment
}
