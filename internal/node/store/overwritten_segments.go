package store

import (
	"context"
	"io/fs"
	"time"
)

// An older copy of a segment has content that was erased since. The store notices a copy by the file's modification time,
// and sweeps the segment, which erases only the bytes that the index does not refer to.

// modificationCheckInterval separates the checks of all segments with erased bytes.
const modificationCheckInterval = 30 * time.Second

// fileVersion is the modification time of a segment's file while the segment had size bytes and no writer. The store's own
// writes increase the size, except for erasures. The zero value is unknown.
type fileVersion struct {
	size             int64
	modificationTime time.Time
}

// statSegment returns the result of Stat, and the zero version if a writer of the store may have changed the file meanwhile.
func (set *segmentSet) statSegment(target *segment) (fs.FileInfo, fileVersion, error) {
	set.mutex.Lock()
	size, hasWriter := target.size, target.writerCount > 0
	set.mutex.Unlock()
	info, err := set.fs.Stat(set.getPath(target.number))
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if err != nil || hasWriter || target.writerCount > 0 || target.size != size {
		return info, fileVersion{}, err
	}
	return info, fileVersion{size, info.ModTime()}, nil
}

// checkModification returns the result of Stat, and schedules a sweep if another program has written the file since the
// previous call. It waits for a short file to grow, since an erasure would unlist it.
func (set *segmentSet) checkModification(target *segment) (fs.FileInfo, error) {
	info, version, err := set.statSegment(target)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if version.size > 0 && info.Size() >= target.claimedEnd {
		isModified := version.size == target.version.size && !version.modificationTime.Equal(target.version.modificationTime)
		target.needsSweep, target.version = target.needsSweep || isModified && target.erasureTime != 0, version
	}
	return info, err
}

// recordVersion follows an erasure, so that checkModification does not attribute it to another program.
func (set *segmentSet) recordVersion(target *segment) {
	_, version, _ := set.statSegment(target) // After an error, the version is unknown.
	set.mutex.Lock()
	defer set.mutex.Unlock()
	target.version = version
}

// checkErasedSegments must not run concurrently with eraseGarbage.
func (g *garbageCollector) checkErasedSegments(ctx context.Context) {
	if time.Since(g.modificationsCheckedAt) < modificationCheckInterval {
		return
	}
	g.modificationsCheckedAt = time.Now()
	set := g.store.segments
	var erased []*segment
	set.mutex.Lock()
	for _, candidate := range set.segments {
		if candidate.erasureTime != 0 && !candidate.isUnlisted {
			erased = append(erased, candidate)
		}
	}
	set.mutex.Unlock()
	for _, target := range erased {
		if ctx.Err() == nil {
			_, _ = set.checkModification(target) // The scrub handles a missing or inaccessible file.
		}
	}
}

// sweepModifiedSegments is for Open. It schedules a sweep of the files that were written after their latest erasure.
func (set *segmentSet) sweepModifiedSegments() {
	for _, loaded := range set.segments {
		loaded.needsSweep = loaded.needsSweep || loaded.erasureTime != 0 && loaded.erasureTime != loaded.modificationTime
	}
}
