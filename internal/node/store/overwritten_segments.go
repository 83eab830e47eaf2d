package store

import (
	"context"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An older copy of a segment has content that was erased since. The store notices a copy by the file's modification time,
// or by samples of the erased bytes if it has itself written the file. It then sweeps the segment, which erases only the bytes
// that the index does not refer to.

const (
	// modificationCheckInterval separates the checks of all segments with erased bytes.
	modificationCheckInterval = 30 * time.Second
	// erasedSampleSize is the part of an erased extent that is read. A pair starts with its metadata, which is not all zeros.
	erasedSampleSize     = 256
	maxErasedSampleCount = 16
)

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
	previous, samples, isComplete := target.version, slices.Clone(target.erasedSamples), err == nil && info.Size() >= target.claimedEnd
	set.mutex.Unlock()
	if !isComplete {
		return info, err
	}
	isModified := !version.modificationTime.Equal(previous.modificationTime)
	if version.size == 0 || version.size != previous.size {
		isModified = set.hasNonzeroSample(target.number, samples)
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if target.needsSweep = target.needsSweep || isModified && target.erasureTime != 0; version.size > 0 {
		target.version = version
	}
	return info, nil
}

// hasNonzeroSample ignores read errors, which the scrub handles.
func (set *segmentSet) hasNonzeroSample(number uint64, samples []extent) bool {
	if len(samples) == 0 {
		return false
	}
	file, err := set.fs.Open(set.getPath(number), vfs.RandomReadsOption)
	if err != nil {
		return false
	}
	defer file.Close()
	return slices.ContainsFunc(samples, func(sample extent) bool {
		content := make([]byte, sample.length)
		count, _ := file.ReadAt(content, sample.offset)
		return slices.ContainsFunc(content[:count], func(value byte) bool { return value != 0 })
	})
}

// addErasedSample takes the lowest extent of an erasure. Offsets are in the order of the writes, so a copy that has the
// content of an earlier sample at a higher offset has this one too, and that sample is dropped.
func (set *segmentSet) addErasedSample(target *segment, erased extent) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	samples := slices.DeleteFunc(target.erasedSamples, func(sample extent) bool { return sample.offset >= erased.offset })
	if len(samples) == maxErasedSampleCount {
		samples = slices.Delete(samples, 1, 2) // The first is in the oldest copies.
	}
	samples = append(samples, extent{erased.offset, min(erased.length, erasedSampleSize)})
	target.erasedSamples = samples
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
