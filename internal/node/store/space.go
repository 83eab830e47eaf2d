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
	"github.com/vanterra/gimbal/internal/blob"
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
	// minFreeBytes is the FreeBytes at which the disk is full.
	minFreeBytes int64
}

// HasFailedDisk reports whether writes fail for another reason than a lack of space.
func (u Usage) HasFailedDisk() bool { return u.Failure != nil && !durable.IsOutOfSpace(u.Failure) }

// IsFull reports whether the disk lacks the space for new pairs.
func (u Usage) IsFull() bool { return u.isFull }

var errWriteTimeout = fmt.Errorf("a write has not completed within %s", writeTimeout)

// HasRoomForPair reports whether a pair of layout can be written before the disk is full.
func (u Usage) HasRoomForPair(layout blob.Layout) bool { return u.GetRoomAfterPair(layout) > 0 }

// GetRoomAfterPair returns the bytes that can be written after a pair of layout. The result is negative if the pair does not fit.
func (u Usage) GetRoomAfterPair(layout blob.Layout) int64 {
	return u.FreeBytes - getStoredLength(layout) - u.minFreeBytes
}

// diskMonitor tracks the free space and whether writes succeed.
type diskMonitor struct {
	store *Store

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

// refreshFreeSpace measures the free space at most once per freeSpaceTTL. The caller holds m.mutex.
func (m *diskMonitor) refreshFreeSpace() {
	if time.Since(m.measuredAt) < freeSpaceTTL {
		return
	}
	m.measuredAt = time.Now()
	unwrittenBytes := m.unwrittenBytes.Load()
	usage, err := m.store.config.FS.GetDiskUsage(m.store.config.Directory)
	if err != nil { // without a figure, write errors are the only limit
		usage = vfs.DiskUsage{AvailBytes: math.MaxInt64 >> 16}
	}
	m.availableBytes, m.totalBytes = int64(usage.AvailBytes)-unwrittenBytes, int64(usage.TotalBytes)
	m.reserveBytes = min(m.totalBytes/reserveDivisor, maxReserve)
}

func (m *diskMonitor) isDiskFailing() bool {
	return m.writeError.Load() != nil || wait.IsClosed(m.store.index.db.fs.getFailingSignal())
}

// IsIndexFull reports whether the disk refuses the index's writes, and the write buffer has no room for more blobs.
func (m *diskMonitor) IsIndexFull() bool {
	return wait.IsClosed(m.store.index.db.fs.getFailingSignal()) && m.store.index.isBufferFull()
}

// getDiskFailure returns why the store cannot write, or nil.
func (m *diskMonitor) getDiskFailure() error {
	for _, startedAt := range []*time.Time{m.probeStartedAt.Load(), m.store.copyStartedAt.Load()} {
		if startedAt != nil && time.Since(*startedAt) > writeTimeout {
			return errWriteTimeout
		}
	}
	for _, err := range []*error{m.writeError.Load(), m.store.copyError.Load()} {
		if err != nil {
			return *err
		}
	}
	return m.store.index.db.fs.getFailure()
}

// GetUsage returns the current usage, without reading the index or waiting for a write.
func (m *diskMonitor) GetUsage() Usage {
	usage := Usage{Failure: m.getDiskFailure(), UnknownFileCount: int(m.store.collector.unknownFileCount.Load())}
	if usage.HasFailedDisk() {
		usage.ReadFailure = m.getReadFailure()
	}
	m.mutex.Lock()
	m.refreshFreeSpace()
	usage.FreeBytes, usage.TotalBytes = max(0, m.availableBytes-m.reserveBytes), m.totalBytes
	usage.minFreeBytes = m.reserveBytes / fullDivisor
	// One very large pair that does not fit does not make the disk full.
	usage.isFull = usage.FreeBytes <= max(usage.minFreeBytes, min(m.refusedBytes-1, minSegmentSize))
	m.mutex.Unlock()
	usage.isFull = usage.isFull || durable.IsOutOfSpace(usage.Failure)
	usage.Writable = !usage.isFull && usage.Failure == nil && m.store.getFailure() == nil
	usage.StoredBytes, usage.LiveBytes = m.store.segments.getSizes()
	usage.PairCount = m.store.getTotalPairCount()
	return usage
}

func (m *diskMonitor) getReserveBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refreshFreeSpace()
	return m.reserveBytes
}

// hasIndexSpace reports whether writes succeed and the quarter of the reserve that only the index uses is free. Otherwise
// an optional index write would consume the space that deletions need.
func (m *diskMonitor) hasIndexSpace() bool {
	if m.isDiskFailing() {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refreshFreeSpace()
	return m.availableBytes >= m.reserveBytes/4
}

// reserveSpace takes length bytes from the free space. With useReserve it may take three quarters
// of the reserve.
func (m *diskMonitor) reserveSpace(length int64, useReserve bool) error {
	if err := m.store.getFailure(); err != nil {
		return err
	}
	if m.isDiskFailing() {
		return ErrFull
	}
	m.mutex.Lock()
	m.refreshFreeSpace()
	availableBytes, reserveBytes := m.availableBytes, m.reserveBytes
	if useReserve {
		reserveBytes /= 4
	}
	hasSpace := availableBytes-length >= reserveBytes
	if hasSpace {
		m.availableBytes -= length
	}
	if !useReserve {
		if m.refusedBytes = 0; !hasSpace {
			m.refusedBytes = length
		}
	}
	m.mutex.Unlock()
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
func (m *diskMonitor) expireFreeSpace() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.measuredAt = time.Time{}
}

// recordWriteError seals target, which may be nil, and refuses new pairs until a probe succeeds.
func (m *diskMonitor) recordWriteError(target *segment, err error) error {
	m.store.segments.sealSegment(target)
	m.store.metrics.writeErrors.Inc()
	if m.writeError.Swap(&err) == nil {
		m.store.config.Logger.Error("segment write failed; refusing new pairs until the disk recovers", "error", err)
	}
	return fmt.Errorf("%w: %w", ErrFull, err)
}

// isBadSector reports whether err is an I/O error on a disk that otherwise works. If the whole disk is
// failing, its data may come back, and no replacement could be stored.
func (m *diskMonitor) isBadSector(err error) bool {
	return errors.Is(err, syscall.EIO) && m.probeDisk() == nil
}

// CheckDisk writes to the disk, so that GetUsage reports a failure that began while it was idle. It returns
// when ctx ends, even if the write has not.
func (m *diskMonitor) CheckDisk(ctx context.Context) error {
	return m.runSharedCheck(ctx, "write", m.checkDisk)
}

// runSharedCheck calls check, or joins the running call with the same key, and waits for it until ctx ends.
func (m *diskMonitor) runSharedCheck(ctx context.Context, key string, check func() error) error {
	select {
	case result := <-m.checks.DoChan(key, func() (any, error) { return nil, check() }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *diskMonitor) checkDisk() error {
	m.probeStartedAt.Store(new(time.Now()))
	defer m.probeStartedAt.Store(nil)
	// maintainDisk probes a failed disk. A full one is also probed here, because it may hang.
	knownError := m.writeError.Load()
	if knownError != nil && !durable.IsOutOfSpace(*knownError) {
		return nil
	}
	err := m.probeDirectories()
	if knownError != nil && durable.IsOutOfSpace(err) {
		err = nil
	} else if err != nil {
		err = m.recordWriteError(nil, err)
	}
	m.probeEndedAt.Store(new(time.Now()))
	return err
}

// probeDisk tests the disk in the store's own directory, where no fault of a single segment or index file affects it.
func (m *diskMonitor) probeDisk() error { return m.probeFile(m.store.getPath(probeFileName)) }

// probeDirectories also tests the segment directory, which can refuse new pairs on a disk that otherwise works.
func (m *diskMonitor) probeDirectories() error {
	if err := m.probeDisk(); err != nil {
		return err
	}
	return m.probeFile(m.store.config.FS.PathJoin(m.store.getPath(segmentDirectoryName), probeFileName))
}

// probeFile writes, syncs, reads and removes a small file at path. The read bypasses the page cache.
func (m *diskMonitor) probeFile(path string) error {
	m.probeSemaphore <- struct{}{}
	defer func() { <-m.probeSemaphore }()
	file, err := m.store.config.FS.Create(path, vfs.WriteCategoryUnspecified)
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
	return errors.Join(writeError, syncError, readError, file.Close(), m.store.config.FS.Remove(path))
}

// probeFailedDisk ends the refusal of writes once the disk accepts them.
func (m *diskMonitor) probeFailedDisk() {
	writeError := m.writeError.Load()
	if writeError == nil && !m.store.index.db.readOnly {
		return
	}
	if err := m.probeDirectories(); err != nil && writeError != nil {
		m.writeError.Store(&err) // a full disk may have failed since
	} else if err == nil {
		m.store.config.Logger.Info("the disk accepts writes again")
		m.writeError.Store(nil)
		if m.store.index.db.readOnly {
			m.store.fail(fmt.Errorf("%w: the index was opened read-only", ErrReopen))
		}
	}
}
