package store

import (
	"container/list"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
)

const (
	segmentSuffix = ".segment"
	// The size of new segments grows with the store, which keeps both the file count of a large
	// store and the unit of compaction of a small one low.
	minSegmentSize, maxSegmentSize = 16 << 20, 1 << 30
	segmentSizeDivisor             = 256
	// maxActiveSegments bounds the files of one group that receive new pairs. The kernel serialises the writes
	// to one file, so concurrent writers use several.
	maxActiveSegments = 4
	// Pairs of at most maxSmallPairLength share one file, and so its fsyncs, which take longer than their writes.
	maxSmallPairLength = 256 << 10
)

// segmentGroup names the pairs that share segments: those of one slot, or with sharedGroup those of any.
type segmentGroup struct{ partition, shard int }

var sharedGroup = segmentGroup{-1, -1}

// extent is a range of a segment.
type extent struct{ offset, length int64 }

func (e extent) getEnd() int64 { return e.offset + e.length }

// segment is a file of pairs. Its extents are allocated once and never reused.
type segment struct {
	number uint64
	// modificationTime is that of the file at Open, in Unix seconds.
	modificationTime int64
	// listSequence is the index change that listed it, or 0 if it was listed before Open.
	listSequence uint64

	// Guarded by segmentSet.mutex.
	group          segmentGroup
	size           int64                  // allocated bytes
	liveBytes      int64                  // bytes that the index refers to
	claimedEnd     int64                  // the highest end of an extent that the index refers to or did
	holeBytes      int64                  // bytes that the file system has taken back
	partitions     committee.PartitionSet // of the pairs that the index refers to or did
	referenceCount int                    // readers and writers
	writerCount    int
	isAppending    bool          // a PairAppender owns it
	appendedSize   int64         // the end of that appender's completed writes
	isDamaged      bool          // see markDamaged
	isUnlisted     bool          // see unlistSegment
	idleElement    *list.Element // in segmentSet.idleFiles while file is open without references
	garbageState

	openMutex      sync.Mutex
	file           vfs.File // valid while the caller holds a reference
	backgroundFile vfs.File // likewise; see acquireBackgroundFile
	isNew          bool     // the file has yet to be created

	writeMutex sync.Mutex

	dataSync sharedSync
	// entryRequest is the directory sync that covers the file's creation, or 0 if it existed at startup.
	entryRequest uint64
}

// sharedSync lets concurrent callers share one fsync.
type sharedSync struct {
	requestCount atomic.Uint64
	mutex        sync.Mutex
	coveredCount uint64 // requests that a successful fsync covers
	err          error  // of the latest fsync
}

// gatherWriters precedes a shared fsync. It lets the goroutines run that are ready to, so that the fsync covers their
// writes too. It returns at once if there is none (journal/design/upload-batching.md).
func gatherWriters() { runtime.Gosched() }

// addRequest must follow the writes that the request is for.
func (s *sharedSync) addRequest() uint64 { return s.requestCount.Add(1) }

// completeRequest calls syncFile unless an earlier call has covered request. With isFailurePermanent, one failure
// fails every later request.
func (s *sharedSync) completeRequest(request uint64, isFailurePermanent bool, syncFile func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.coveredCount >= request {
		return nil
	}
	if s.err == nil || !isFailurePermanent {
		gatherWriters()
		requestCount := s.requestCount.Load()
		if s.err = syncFile(); s.err == nil {
			s.coveredCount = requestCount
		}
	}
	return s.err
}

// garbageState describes the bytes of a segment that the index does not refer to, and that may not be erased.
type garbageState struct {
	// garbage lists them, unless needsSweep means that only the index can tell.
	garbage    []extent
	needsSweep bool
	isErasing  bool
	// obsoletePairs is the garbage that may be erased also if the segment leaves the list.
	obsoletePairs []obsoletePair
	// erasureTime is the file's modification time after the latest erasure, in Unix seconds, or 0.
	erasureTime int64
	// version is that of the latest erasure or checkModification.
	version fileVersion
	// erasedSamples is in ascending order. See addErasedSample.
	erasedSamples []extent

	firstGarbageAt, lastGarbageAt time.Time
	postponedUntil                time.Time // no compaction before this time
	// relocationSequence is the last index change that replaced one of its pairs by a copy.
	relocationSequence uint64
}

// segmentSet allocates extents in segment files and caches their descriptors.
type segmentSet struct {
	fs            vfs.FS
	directory     string
	maxIdleFiles  int
	directorySync sharedSync
	index         *index
	rollbackList  rollbackList
	// statErrors has the segments whose size openSegmentSet could not read, and took for 0.
	statErrors map[uint64]error

	mutex     sync.Mutex
	segments  map[uint64]*segment
	active    map[segmentGroup][]*segment
	idleFiles list.List // least recently used first
	// backgroundSegments is those that have a backgroundFile.
	backgroundSegments map[*segment]bool
	// preservedExtents is those that the next freeExtent does not make garbage.
	preservedExtents map[location]bool
	// obsoleteExtents is those that the next freeExtent adds to obsoletePairs.
	obsoleteExtents map[location]obsoletePair
	nextNumber      uint64
	// The sums of the segments' size less holeBytes, of their liveBytes, and of the lengths of their garbage.
	totalBytes, liveBytes int64
	garbageCount          int
	isClosed              bool
}

// openSegmentSet lists the segments in directory. New pairs always go to new files.
func openSegmentSet(fileSystem vfs.FS, directory string, maxIdleFiles int) (*segmentSet, error) {
	set := &segmentSet{
		fs: fileSystem, directory: directory, maxIdleFiles: maxIdleFiles, nextNumber: 1,
		segments: map[uint64]*segment{}, active: map[segmentGroup][]*segment{},
		backgroundSegments: map[*segment]bool{}, statErrors: map[uint64]error{}, preservedExtents: map[location]bool{},
		obsoleteExtents: map[location]obsoletePair{},
	}
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		number, isSegment := parseSegmentName(name)
		if !isSegment {
			continue
		}
		set.nextNumber = max(set.nextNumber, number+1)
		info, err := fileSystem.Stat(set.getPath(number))
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				set.statErrors[number], set.segments[number] = err, &segment{number: number}
			}
			continue
		}
		allocatedSize := min(disk.GetAllocatedSize(info), info.Size())
		set.segments[number] = &segment{
			number: number, modificationTime: info.ModTime().Unix(), size: info.Size(), holeBytes: info.Size() - allocatedSize,
			garbageState: garbageState{version: fileVersion{info.Size(), info.ModTime()}},
		}
		set.totalBytes += allocatedSize
	}
	return set, nil
}

func getSegmentName(number uint64) string { return fmt.Sprintf("%010d%s", number, segmentSuffix) }

func parseSegmentName(name string) (number uint64, isSegment bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, segmentNumberBits)
	return number, err == nil && name == getSegmentName(number)
}

func (set *segmentSet) getPath(number uint64) string {
	return set.fs.PathJoin(set.directory, getSegmentName(number))
}

// allocateExtent reserves length bytes in a segment of group. The caller must call finishWrite.
func (set *segmentSet) allocateExtent(group segmentGroup, length int64) (*segment, location, error) {
	set.mutex.Lock()
	target := set.chooseSegment(group, length)
	position := location{target.number, target.size}
	target.size += length
	set.totalBytes += length
	set.addWriter(target)
	set.mutex.Unlock()
	if err := set.openForWriting(target); err != nil {
		set.sealSegment(target)
		set.finishWrite(target, extent{})
		return nil, location{}, err
	}
	return target, position, nil
}

func (set *segmentSet) addWriter(target *segment) {
	target.writerCount++
	set.addReference(target)
}

func (set *segmentSet) getSizeLimit() int64 {
	return min(max(set.totalBytes/segmentSizeDivisor, minSegmentSize), maxSegmentSize)
}

func (set *segmentSet) chooseSegment(group segmentGroup, length int64) *segment {
	sizeLimit := set.getSizeLimit()
	// A large pair gets its own file, which its deletion removes.
	if length >= sizeLimit/2 {
		return set.addSegment()
	}
	active := slices.DeleteFunc(set.active[group], func(s *segment) bool { return s.size >= sizeLimit })
	set.active[group] = active
	if len(active) > 0 && length <= maxSmallPairLength {
		return active[0]
	}
	if len(active) > 0 {
		best := slices.MinFunc(active, func(a, b *segment) int { return a.writerCount - b.writerCount })
		if best.writerCount < 2 || len(active) == maxActiveSegments {
			return best
		}
	}
	created := set.addSegment()
	created.group, set.active[group] = group, append(active, created)
	return created
}

func (set *segmentSet) addSegment() *segment {
	created := &segment{number: set.nextNumber, isNew: true}
	set.nextNumber++
	set.segments[created.number] = created
	set.saveNextNumber()
	created.listSequence = set.listSegment(created)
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

// finishWrite releases the reference of addWriter. unused is what was written and has not been indexed.
func (set *segmentSet) finishWrite(target *segment, unused extent) {
	set.mutex.Lock()
	target.writerCount--
	set.addGarbage(target, unused)
	set.mutex.Unlock()
	set.releaseSegment(target)
}

// sealSegment stops the allocation of extents in target, which may be nil.
func (set *segmentSet) sealSegment(target *segment) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if target != nil {
		set.deactivateSegment(target)
	}
}

func (set *segmentSet) deactivateSegment(target *segment) {
	active := slices.DeleteFunc(set.active[target.group], func(s *segment) bool { return s == target })
	if set.active[target.group] = active; len(active) == 0 {
		delete(set.active, target.group)
	}
}

// claimExtent counts an extent as live, and reports whether its file exists and is long enough. In any
// case, the number of its segment is never used for a new file.
func (set *segmentSet) claimExtent(partition int, position location, length int64) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.nextNumber = max(set.nextNumber, position.segment+1)
	target := set.segments[position.segment]
	if target == nil || position.offset+length > target.size {
		return false
	}
	target.partitions = target.partitions.With(partition)
	target.claimedEnd = max(target.claimedEnd, position.offset+length)
	target.liveBytes += length
	set.liveBytes += length
	return true
}

// containsExtent reports whether claimExtent would succeed.
func (set *segmentSet) containsExtent(number uint64, candidate extent) bool {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return set.segments[number] != nil && candidate.getEnd() <= set.segments[number].size
}

// freeExtent makes a live extent garbage. relocationSequence is the index change that replaced it by a copy, or 0.
func (set *segmentSet) freeExtent(position location, length int64, relocationSequence uint64) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if target := set.segments[position.segment]; target != nil {
		target.relocationSequence = max(target.relocationSequence, relocationSequence)
		target.liveBytes -= length
		set.liveBytes -= length
		if !set.preservedExtents[position] {
			set.addGarbage(target, extent{position.offset, length})
		}
		if obsolete, isObsolete := set.obsoleteExtents[position]; isObsolete && set.garbageCount < maxGarbageExtents {
			target.obsoletePairs = append(target.obsoletePairs, obsolete)
		}
	}
	delete(set.obsoleteExtents, position)
	delete(set.preservedExtents, position)
}

// preserveExtent leaves the erasure of a live extent, which is about to be freed, to a sweep.
func (set *segmentSet) preserveExtent(position location) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.preservedExtents[position] = true
}

func (set *segmentSet) scheduleSweep(number uint64) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if target := set.segments[number]; target != nil {
		target.needsSweep = true
	}
}

// syncSegment makes the writes durable that preceded request, which is from target.dataSync.
func (set *segmentSet) syncSegment(target *segment, request uint64) error {
	// After a failed fsync, the kernel may have dropped the unsynced pages.
	return target.dataSync.completeRequest(request, true, func() error {
		err := target.file.SyncData()
		if err == nil {
			syncDirectory := func() error { return durable.SyncDirectory(set.fs, set.directory) }
			err = set.directorySync.completeRequest(target.entryRequest, false, syncDirectory)
		}
		if err == nil {
			if err = set.checkFileLinked(target); err != nil {
				set.markDamaged(target.number)
			}
			if errors.Is(err, fs.ErrNotExist) {
				set.unlistSegment(target.number)
			}
		}
		return err
	})
}

// checkFileLinked fails unless the path of target names its open file. Writes to a file that was removed or replaced
// succeed, and are lost with its descriptor.
func (set *segmentSet) checkFileLinked(target *segment) error {
	path := set.getPath(target.number)
	linkedInfo, err := set.fs.Stat(path)
	if err != nil {
		return err
	}
	openInfo, err := target.file.Stat()
	if err == nil && disk.IsOtherFile(openInfo, linkedInfo) {
		return fmt.Errorf("another program has replaced %s: %w", path, fs.ErrNotExist)
	}
	return err
}

// removeSegment takes a sealed segment from the set, unless it is in use, and deletes its file if it is listed.
func (set *segmentSet) removeSegment(target *segment) (isRemoved bool, err error) {
	set.mutex.Lock()
	if target.referenceCount > 0 || target.liveBytes > 0 {
		set.mutex.Unlock()
		return false, nil
	}
	set.closeFile(target)
	delete(set.segments, target.number)
	isUnlisted := target.isUnlisted
	set.mutex.Unlock()
	if !isUnlisted {
		err = set.removeFile(target)
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if err != nil {
		set.segments[target.number] = target // for the next attempt
		return false, err
	}
	set.totalBytes -= target.size - target.holeBytes
	set.takeGarbage(target)
	return true, nil
}

// removeFile leaves a file that is larger than the store has made it, which may be that of another program.
func (set *segmentSet) removeFile(target *segment) error {
	path := set.getPath(target.number)
	info, err := set.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (info.Size() > target.size || target.isNew && info.Size() > 0) {
		set.unlistSegment(target.number)
		return nil
	}
	return set.fs.Remove(path)
}

// getSizes returns the space that the segments take, and that of their pairs.
func (set *segmentSet) getSizes() (totalBytes, liveBytes int64) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return max(set.totalBytes, set.liveBytes), set.liveBytes
}
