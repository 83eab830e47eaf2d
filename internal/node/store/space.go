package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/node/disk"
)

const (
	// New pairs leave a twentieth of the disk, at most maxReserve, to the index and to compaction.
	reserveDivisor = 20
	maxReserve     = 4 << 30
	freeSpaceTTL   = time.Second
	probeSize      = 8 << 10
	// A disk is probed every probeInterval, and has failed while a probe takes longer than writeTimeout.
	probeInterval, writeTimeout = 10 * time.Second, 10 * time.Second
	// A disk is full once the space for new pairs is less than the reserve divided by fullDivisor.
	fullDivisor = 8
)

// Usage describes the size and health of the store.
type Usage struct {
	PairCount   int64
	StoredBytes int64 // size of the segment files, garbage included
	LiveBytes   int64 // size of the pairs
	FreeBytes   int64 // available to new pairs
	TotalBytes  int64 // size of the file system
	// UnknownFileCount counts the files in lost+found, and those that the store has yet to move there.
	UnknownFileCount int
	Writable         bool
	// Failure is why writes fail or do not complete, or nil.
	Failure error
	// ReadFailure is why a failed disk does not serve reads either, or nil.
	ReadFailure error
	isFull      bool
}

// HasFailedDisk reports whether writes fail for another reason than a lack of space.
func (u Usage) HasFailedDisk() bool { return u.Failure != nil && !durable.IsOutOfSpace(u.Failure) }

var errWriteTimeout = fmt.Errorf("a write has not completed within %s", writeTimeout)

// diskState tracks the free space and whether writes succeed.
type diskState struct {
	writeError     atomic.Pointer[error] // set by a failed write, cleared by a successful probe
	probeStartedAt atomic.Pointer[time.Time]
	probeEndedAt   atomic.Pointer[time.Time]
	readError      atomic.Pointer[error] // the result of checkReads
	readStartedAt  atomic.Pointer[time.Time]
	probeSemaphore chan struct{} // serialises the probes
	checks         singleflight.Group
	// unwrittenBytes is allocated, and not yet in the file system's figure.
	unwrittenBytes atomic.Int64

	mutex          sync.Mutex // guards the fields below
	measuredAt     time.Time
	availableBytes int64
	reserveBytes   int64
	totalBytes     int64
	// refusedBytes is the size of the latest new pair if there was no space for it, and otherwise 0.
	refusedBytes int64
}

// refreshFreeSpace measures the free space at most once per freeSpaceTTL. The caller holds s.disk.mutex.
func (s *Store) refreshFreeSpace() {
	state := &s.disk
	if time.Since(state.measuredAt) < freeSpaceTTL {
		return
	}
	state.measuredAt = time.Now()
	unwrittenBytes := state.unwrittenBytes.Load()
	usage, err := s.config.FS.GetDiskUsage(s.config.Directory)
	if err != nil { // without a figure, write errors are the only limit
		usage = vfs.DiskUsage{AvailBytes: math.MaxInt64 >> 16}
	}
	state.availableBytes, state.totalBytes = int64(usage.AvailBytes)-unwrittenBytes, int64(usage.TotalBytes)
	state.reserveBytes = min(state.totalBytes/reserveDivisor, maxReserve)
}

func (s *Store) isDiskFailing() bool {
	return s.disk.writeError.Load() != nil || wait.IsClosed(s.index.db.fs.getFailingSignal())
}

// IsIndexFull reports whether the disk refuses the index's writes, and the write buffer has no room for more blobs.
func (s *Store) IsIndexFull() bool {
	return wait.IsClosed(s.index.db.fs.getFailingSignal()) && s.index.isBufferFull()
}

// getDiskFailure returns why the store cannot write, or nil.
func (s *Store) getDiskFailure() error {
	for _, startedAt := range []*time.Time{s.disk.probeStartedAt.Load(), s.counters.copyStartedAt.Load()} {
		if startedAt != nil && time.Since(*startedAt) > writeTimeout {
			return errWriteTimeout
		}
	}
	for _, err := range []*error{s.disk.writeError.Load(), s.counters.copyError.Load()} {
		if err != nil {
			return *err
		}
	}
	return s.index.db.fs.getFailure()
}

// GetUsage returns the current usage, without reading the index or waiting for a write.
func (s *Store) GetUsage() Usage {
	usage := Usage{Failure: s.getDiskFailure(), UnknownFileCount: int(s.unknownFileCount.Load())}
	if usage.HasFailedDisk() {
		usage.ReadFailure = s.getReadFailure()
	}
	s.disk.mutex.Lock()
	s.refreshFreeSpace()
	usage.FreeBytes, usage.TotalBytes = max(0, s.disk.availableBytes-s.disk.reserveBytes), s.disk.totalBytes
	// One very large pair that does not fit does not make the disk full.
	usage.isFull = usage.FreeBytes <= max(s.disk.reserveBytes/fullDivisor, min(s.disk.refusedBytes-1, minSegmentSize))
	s.disk.mutex.Unlock()
	usage.isFull = usage.isFull || durable.IsOutOfSpace(usage.Failure)
	usage.Writable = !usage.isFull && usage.Failure == nil && s.getFailure() == nil
	usage.StoredBytes, usage.LiveBytes = s.segments.getSizes()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usage.PairCount = s.pairCount
	return usage
}

func (s *Store) getReserveBytes() int64 {
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	s.refreshFreeSpace()
	return s.disk.reserveBytes
}

// hasIndexSpace reports whether writes succeed and the quarter of the reserve that only the index uses is free. Otherwise
// an optional index write would consume the space that deletions need.
func (s *Store) hasIndexSpace() bool {
	if s.isDiskFailing() {
		return false
	}
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	s.refreshFreeSpace()
	return s.disk.availableBytes >= s.disk.reserveBytes/4
}

// reserveSpace takes length bytes from the free space. With useReserve it may take three quarters
// of the reserve.
func (s *Store) reserveSpace(length int64, useReserve bool) error {
	if err := s.getFailure(); err != nil {
		return err
	}
	if s.isDiskFailing() {
		return ErrFull
	}
	s.disk.mutex.Lock()
	s.refreshFreeSpace()
	availableBytes, reserveBytes := s.disk.availableBytes, s.disk.reserveBytes
	if useReserve {
		reserveBytes /= 4
	}
	hasSpace := availableBytes-length >= reserveBytes
	if hasSpace {
		s.disk.availableBytes -= length
	}
	if !useReserve {
		if s.disk.refusedBytes = 0; !hasSpace {
			s.disk.refusedBytes = length
		}
	}
	s.disk.mutex.Unlock()
	if !hasSpace {
		return fmt.Errorf(
			"%w: %d bytes needed, %d available, %d reserved",
			ErrFull,
			length,
			availableBytes,
			reserveBytes,
		)
	}
	return nil
}

// expireFreeSpace makes the next use measure the free space, which has just grown.
func (s *Store) expireFreeSpace() {
	s.disk.mutex.Lock()
	defer s.disk.mutex.Unlock()
	s.disk.measuredAt = time.Time{}
}

// recordWriteError seals target, which may be nil, and refuses new pairs until a probe succeeds.
func (s *Store) recordWriteError(target *segment, err error) error {
	s.segments.sealSegment(target)
	s.metrics.writeErrors.Inc()
	if s.disk.writeError.Swap(&err) == nil {
		s.config.Logger.Error("segment write failed; refusing new pairs until the disk recovers", "error", err)
	}
	return fmt.Errorf("%w: %w", ErrFull, err)
}

// isBadSector reports whether err is an I/O error on a disk that otherwise works. If the whole disk is
// failing, its data may come back, and no replacement could be stored.
func (s *Store) isBadSector(err error) bool {
	return errors.Is(err, syscall.EIO) && s.probeDisk() == nil
}

// CheckDisk writes to the disk, so that GetUsage reports a failure that began while it was idle. It returns
// when ctx ends, even if the write has not.
func (s *Store) CheckDisk(ctx context.Context) error {
	return s.runSharedCheck(ctx, "write", s.checkDisk)
}

// runSharedCheck calls check, or joins the running call with the same key, and waits for it until ctx ends.
func (s *Store) runSharedCheck(ctx context.Context, key string, check func() error) error {
	select {
	case result := <-s.disk.checks.DoChan(key, func() (any, error) { return nil, check() }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Store) checkDisk() error {
	s.disk.probeStartedAt.Store(new(time.Now()))
	defer s.disk.probeStartedAt.Store(nil)
	// maintainDisk probes a failed disk. A full one is also probed here, because it may hang.
	knownError := s.disk.writeError.Load()
	if knownError != nil && !durable.IsOutOfSpace(*knownError) {
		return nil
	}
	err := s.probeDisk()
	if knownError != nil && durable.IsOutOfSpace(err) {
		err = nil
	} else if err != nil {
		err = s.recordWriteError(nil, err)
	}
	s.disk.probeEndedAt.Store(new(time.Now()))
	return err
}

// probeDisk writes, syncs, reads and removes a small file. The read bypasses the page cache.
func (s *Store) probeDisk() error {
	s.disk.probeSemaphore <- struct{}{}
	defer func() { <-s.disk.probeSemaphore }()
	path := s.getPath(probeFileName)
	file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	buffer := disk.GetBuffer(probeSize)
	defer buffer.Release()
	clear(buffer.Bytes)
	_, writeError := file.Write(buffer.Bytes)
	syncError := file.Sync()
	disk.BypassCache(file)
	_, readError := file.ReadAt(buffer.Bytes, 0)
	return errors.Join(writeError, syncError, readError, file.Close(), s.config.FS.Remove(path))
}
