package store

import (
	"cmp"
	"io/fs"
	"slices"
	"time"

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

// isWritten reports whether no appender will write in garbage after its erasure. The caller holds segmentSet.mutex.
func (s *segment) isWritten(garbage extent) bool {
	return !s.isAppending || garbage.getEnd() <= s.appendedSize
}

// takeWrittenGarbage is takeGarbage for the extents that satisfy isWritten.
func (set *segmentSet) takeWrittenGarbage(target *segment) (written []extent) {
	for _, garbage := range set.takeGarbage(target) {
		if target.isWritten(garbage) {
			written = append(written, garbage)
		} else {
			target.garbage = append(target.garbage, garbage)
			set.garbageCount++
		}
	}
	return written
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
	// obsoletePairCount is the length of the prefix of target.obsoletePairs that extents include.
	obsoletePairCount int
}

// mayHoldUnindexedPairs reports whether the garbage of s may not be erased: because it is unlisted, or because the index that
// describes its other bytes may still return. The caller holds segmentSet.mutex.
func (s *segment) mayHoldUnindexedPairs(hasLostIndex bool) bool {
	return s.isUnlisted || s.needsSweep && hasLostIndex
}

// sealEmptySegments returns the segments without pairs and writers that can leave the set.
func (set *segmentSet) sealEmptySegments(hasLostIndex bool) (empty []garbageBatch) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, candidate := range set.segments {
		if candidate.liveBytes == 0 && candidate.writerCount == 0 && (!candidate.isUnlisted || len(candidate.obsoletePairs) == 0) {
			if set.deactivateSegment(candidate); candidate.isUnlisted || !candidate.mayHoldUnindexedPairs(hasLostIndex) {
				empty = append(empty, garbageBatch{target: candidate, relocationSequence: candidate.relocationSequence})
			}
		}
	}
	return empty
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
		if isDue && slices.ContainsFunc(candidate.garbage, candidate.isWritten) && !candidate.mayHoldUnindexedPairs(hasLostIndex) &&
			(candidate.liveBytes+int64(candidate.writerCount) > 0 || isKept(candidate.number)) {
			candidate.isErasing = true
			candidate.referenceCount++
			due = append(due, garbageBatch{
				candidate, set.takeWrittenGarbage(candidate), candidate.relocationSequence, candidate.claimedEnd, len(candidate.obsoletePairs),
			})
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
