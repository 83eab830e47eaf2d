package store

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/wait"
)

const (
	// New pairs leave a twentieth of the disk, at most maxReserve, to the index and to compaction.
	reserveDivisor = 20
	maxReserve     = 4 << 30
	freeSpaceTTL   = time.Second
	probeSize      = 64 << 10
)

// Usage describes the size and health of the store.
type Usage struct {
	PairCount   int64
	StoredBytes int64 // size of the segment files, garbage included
	FreeBytes   int64 // available to new pairs
	Writable    bool
}

// diskState tracks the free space and whether segment writes succeed.
type diskState struct {
	isFailing  atomic.Bool // set by a write error, cleared by a successful probe
	probeMutex sync.Mutex

	mutex          sync.Mutex // guards the fields below
	measuredAt     time.Time
	availableBytes int64
	reserveBytes   int64
}

// refreshFreeSpace measures the free space at most once per freeSpaceTTL. The caller holds s.disk.mutex.
func (s *Store) refreshFreeSpace() {
	disk := &s.disk
	if time.Since(disk.measuredAt) < freeSpaceTTL {
		return
	}
	disk.measuredAt = time.Now()
	usage, err := s.config.FS.GetDiskUsage(s.config.Directory)
	if err != nil { // without a figure, write errors are the only limit
		usage = vfs.DiskUsage{AvailBytes: math.MaxInt64 >> 16}
	}
	disk.availableBytes, disk.reserveBytes = int64(usage.AvailBytes), int64(min(usage.TotalBytes/reserveDivisor, maxReserve))
}

func (s *Store) isDiskFailing() bool {
	return s.disk.isFailing.Load() || wait.IsClosed(s.index.db.fs.getFailingSignal())
}

// GetUsage returns the current usage, without reading the index.
func (s *Store) GetUsage() Usage {
	s.disk.mutex.Lock()
	s.refreshFreeSpace()
	freeBytes := max(0, s.disk.availableBytes-s.disk.reserveBytes)
	s.disk.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Usage{
		PairCount: s.pairCount, StoredBytes: s.segments.getTotalBytes(), FreeBytes: freeBytes,
		Writable: freeBytes > 0 && !s.isDiskFailing() && s.getFailure() == nil,
	}
}

// allocateExtent reserves length bytes in a segment. With useReserve it may take three quarters
// of the reserve.
func (s *Store) allocateExtent(length int64, useReserve bool) (*segment, location, error) {
	if err := s.getFailure(); err != nil {
		return nil, location{}, err
	}
	if s.isDiskFailing() {
		return nil, location{}, ErrFull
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
	s.disk.mutex.Unlock()
	if !hasSpace {
		return nil, location{}, fmt.Errorf("%w: %d bytes needed, %d available, %d reserved", ErrFull, length, availableBytes, reserveBytes)
	}
	target, position, err := s.segments.allocateExtent(length)
	if err != nil {
		return nil, location{}, s.recordWriteError(nil, err)
	}
	return target, position, nil
}

// recordWriteError seals target, which may be nil, and refuses new pairs until a probe succeeds.
func (s *Store) recordWriteError(target *segment, err error) error {
	s.segments.sealSegment(target)
	s.metrics.writeErrors.Inc()
	if !s.disk.isFailing.Swap(true) {
		s.config.Logger.Error("segment write failed; refusing new pairs until the disk recovers", "error", err)
	}
	return fmt.Errorf("%w: %w", ErrFull, err)
}

// isBadSector reports whether err is an I/O error on a disk that otherwise works. If the whole disk is
// failing, its data may come back, and no replacement could be stored.
func (s *Store) isBadSector(err error) bool {
	return errors.Is(err, syscall.EIO) && s.probeDisk() == nil
}

// probeDisk writes, syncs, reads and removes a small file.
func (s *Store) probeDisk() error {
	s.disk.probeMutex.Lock()
	defer s.disk.probeMutex.Unlock()
	path := s.getPath(probeFileName)
	file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	data := make([]byte, probeSize)
	_, writeError := file.Write(data)
	syncError := file.Sync()
	_, readError := file.ReadAt(data, 0)
	return errors.Join(writeError, syncError, readError, file.Close(), s.config.FS.Remove(path))
}
