package store

import (
	"container/list"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/durable"
)

const (
	segmentSuffix = ".segment"
	// The size of new segments grows with the store, which keeps both the file count of a large
	// store and the unit of compaction of a small one low.
	minSegmentSize, maxSegmentSize = 16 << 20, 1 << 30
	segmentSizeDivisor             = 256
	// maxActiveSegments bounds the files that receive new pairs. The kernel serialises the writes
	// to one file, so concurrent writers use several.
	maxActiveSegments = 4
)

// segment is a file of pairs. Its extents are allocated once and never reused.
type segment struct {
	number uint64

	// Guarded by segmentSet.mutex.
	size           int64 // allocated bytes
	liveBytes      int64 // bytes that the index refers to
	referenceCount int   // readers and writers
	writerCount    int
	idleElement    *list.Element // in segmentSet.idleFiles while file is open without references
	firstGarbageAt time.Time     // zero while there is no garbage
	lastGarbageAt  time.Time
	postponedUntil time.Time // no compaction before this time
	// relocationSequence is the last index change that replaced one of its pairs by a copy.
	relocationSequence uint64

	openMutex sync.Mutex
	file      vfs.File // valid while the caller holds a reference
	isNew     bool     // the file has yet to be created

	writeMutex sync.Mutex

	syncMutex         sync.Mutex
	syncRequestCount  atomic.Uint64
	syncedCount       uint64 // requests that a successful fsync covers
	syncError         error  // permanent: the kernel may have dropped the unsynced pages
	isDirectorySynced bool
}

// segmentSet allocates extents in segment files and caches their descriptors.
type segmentSet struct {
	fs        vfs.FS
	directory string

	mutex      sync.Mutex
	segments   map[uint64]*segment
	active     []*segment
	idleFiles  list.List // least recently used first
	nextNumber uint64
	totalBytes int64
	isClosed   bool
}

// openSegmentSet lists the segments in directory. New pairs always go to new files.
func openSegmentSet(fileSystem vfs.FS, directory string) (*segmentSet, error) {
	set := &segmentSet{fs: fileSystem, directory: directory, segments: map[uint64]*segment{}, nextNumber: 1}
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 63)
		if err != nil || name != getSegmentName(number) {
			continue
		}
		info, err := fileSystem.Stat(set.getPath(number))
		if err != nil {
			return nil, err
		}
		set.segments[number] = &segment{number: number, size: info.Size()}
		set.totalBytes += info.Size()
		set.nextNumber = max(set.nextNumber, number+1)
	}
	return set, nil
}

func getSegmentName(number uint64) string { return fmt.Sprintf("%010d%s", number, segmentSuffix) }

func (set *segmentSet) getPath(number uint64) string {
	return set.fs.PathJoin(set.directory, getSegmentName(number))
}

// allocateExtent reserves length bytes. The caller must call finishWrite.
func (set *segmentSet) allocateExtent(length int64) (*segment, location, error) {
	set.mutex.Lock()
	target := set.chooseSegment(length)
	position := location{target.number, target.size}
	target.size += length
	set.totalBytes += length
	target.writerCount++
	set.addReference(target)
	set.mutex.Unlock()
	if err := set.openFile(target); err != nil {
		set.sealSegment(target)
		set.finishWrite(target, false)
		return nil, location{}, err
	}
	return target, position, nil
}

func (set *segmentSet) chooseSegment(length int64) *segment {
	sizeLimit := min(max(set.totalBytes/segmentSizeDivisor, minSegmentSize), maxSegmentSize)
	// A large pair gets its own file, which its deletion removes without compaction.
	isShared := length < sizeLimit/2
	if isShared {
		set.active = slices.DeleteFunc(set.active, func(s *segment) bool { return s.size >= sizeLimit })
		if len(set.active) > 0 {
			best := slices.MinFunc(set.active, func(a, b *segment) int { return a.writerCount - b.writerCount })
			if best.writerCount < 2 || len(set.active) == maxActiveSegments {
				return best
			}
		}
	}
	created := &segment{number: set.nextNumber, isNew: true}
	set.nextNumber++
	set.segments[created.number] = created
	if isShared {
		set.active = append(set.active, created)
	}
	return created
}

// writeBytes writes to an allocated extent. The kernel serialises the writes to one file by spinning,
// so they queue here, where waiting takes no core.
func (s *segment) writeBytes(data []byte, offset int64) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	_, err := s.file.WriteAt(data, offset)
	return err
}

// finishWrite releases the reference of allocateExtent. isIndexed tells whether the extent is in use.
func (set *segmentSet) finishWrite(target *segment, isIndexed bool) {
	set.mutex.Lock()
	target.writerCount--
	if !isIndexed {
		target.recordGarbage()
	}
	set.mutex.Unlock()
	set.releaseSegment(target)
}

func (s *segment) recordGarbage() {
	s.lastGarbageAt = time.Now()
	if s.firstGarbageAt.IsZero() {
		s.firstGarbageAt = s.lastGarbageAt
	}
}

// sealSegment stops the allocation of extents in target.
func (set *segmentSet) sealSegment(target *segment) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.deactivateSegment(target)
}

func (set *segmentSet) deactivateSegment(target *segment) {
	set.active = slices.DeleteFunc(set.active, func(s *segment) bool { return s == target })
}

func (set *segmentSet) addLiveBytes(number uint64, delta int64, relocationSequence uint64) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if target := set.segments[number]; target != nil {
		target.relocationSequence = max(target.relocationSequence, relocationSequence)
		if target.liveBytes += delta; delta < 0 {
			target.recordGarbage()
		}
	}
}

// syncSegment makes the writes that preceded the call durable. Concurrent calls share one fsync.
func (set *segmentSet) syncSegment(target *segment) error {
	request := target.syncRequestCount.Add(1)
	target.syncMutex.Lock()
	defer target.syncMutex.Unlock()
	if target.syncedCount >= request {
		return nil
	}
	if target.syncError != nil {
		return target.syncError
	}
	coveredCount := target.syncRequestCount.Load()
	err := target.file.SyncData()
	if err == nil && !target.isDirectorySynced {
		err = durable.SyncDirectory(set.fs, set.directory)
	}
	if err == nil {
		// Writes to a file that was removed succeed, and are lost with its descriptor.
		_, err = set.fs.Stat(set.getPath(target.number))
	}
	if err != nil {
		target.syncError = err
		return err
	}
	target.syncedCount, target.isDirectorySynced = coveredCount, true
	return nil
}

// removeSegment deletes a sealed segment, unless it is in use.
func (set *segmentSet) removeSegment(target *segment) error {
	set.mutex.Lock()
	if target.referenceCount > 0 || target.liveBytes > 0 {
		set.mutex.Unlock()
		return nil
	}
	set.closeFile(target)
	delete(set.segments, target.number)
	set.mutex.Unlock()
	err := set.fs.Remove(set.getPath(target.number))
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		set.segments[target.number] = target // for the next attempt
		return err
	}
	set.totalBytes -= target.size
	return nil
}

func (set *segmentSet) getTotalBytes() int64 {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return set.totalBytes
}
