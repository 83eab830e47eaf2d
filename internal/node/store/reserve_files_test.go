package store

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/blob"
)

// quotaFS charges every written byte to freeBytes, like a copy-on-write file system, and refunds the size of a removed file.
type quotaFS struct {
	vfs.FS
	freeBytes *atomic.Int64
}

type quotaFile struct {
	vfs.File
	freeBytes *atomic.Int64
}

func (q quotaFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := q.FS.Create(name, category)
	return quotaFile{file, q.freeBytes}, err
}

func (q quotaFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := q.FS.OpenReadWrite(name, category, options...)
	return quotaFile{file, q.freeBytes}, err
}

func (q quotaFS) Remove(name string) error {
	if info, err := q.Stat(name); err == nil {
		q.freeBytes.Add(info.Size())
	}
	return q.FS.Remove(name)
}

func (q quotaFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(q.freeBytes.Load()), TotalBytes: 1 << 30}, nil
}

func (f quotaFile) chargeBytes(size int) bool {
	for {
		freeBytes := f.freeBytes.Load()
		if hasSpace := freeBytes >= int64(size); !hasSpace || f.freeBytes.CompareAndSwap(freeBytes, freeBytes-int64(size)) {
			return hasSpace
		}
	}
}

func (f quotaFile) Write(data []byte) (int, error) {
	if !f.chargeBytes(len(data)) {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func (f quotaFile) WriteAt(data []byte, offset int64) (int, error) {
	if !f.chargeBytes(len(data)) {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

// restartWithQuota puts the store and the identity on one quotaFS, and returns its free space.
func (m *machine) restartWithQuota() *atomic.Int64 {
	freeBytes := new(atomic.Int64)
	freeBytes.Store(1 << 30)
	m.wrapFS = func(base vfs.FS) vfs.FS { return quotaFS{base, freeBytes} }
	m.counterFS = m.wrapFS(m.identityDisk)
	m.restartWith(m.disk)
	return freeBytes
}

func TestStoreAcknowledgesAfterEveryRestartOnAFullDisk(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		freeBytes := m.restartWithQuota()
		// The log exceeds minReserveFileCount files, and a compaction of the tables exceeds the whole reserve.
		for index := range 100_000 {
			_, err := m.MergeRecords(newTestRecord(blob.ID{1, 1, byte(index), byte(index >> 8), byte(index >> 16)}, 0, 0))
			require.NoError(t, err)
		}
		for range 5 {
			advanceTime(2 * maintenanceInterval)
			m.losePower()
			freeBytes.Store(0)
			m.startStore()
			advanceTime(time.Second)
			require.NoError(t, m.commitRecord())
			m.requireRecency(Current)
		}
	})
}

func TestCountersAdvanceOnAFullCopyOnWriteDisk(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		freeBytes := m.restartWithQuota()
		advanceTime(maintenanceInterval / 2)
		freeBytes.Store(0)
		next := counters{Local: getNextCounter(m.current.Local)}
		require.NoError(t, m.writeCounterCopy(next))
		copied, err := m.readCounterCopy()
		require.NoError(t, err)
		require.Equal(t, next, copied)
	})
}

// The disk has been full since before the upgrade, or the reserve is used up.
func TestStoreWithoutReserveFilesAcknowledgesAfterARestartOnAFullDisk(t *testing.T) {
	knownbug.ExpectFailure(t, 379)
	runWithMachine(t, func(t *testing.T, m *machine) {
		freeBytes := m.restartWithQuota()
		m.stopStore()
		require.NoError(t, m.disk.RemoveAll(m.getPath(reserveDirectoryName)))
		freeBytes.Store(0)
		m.startStore()
		require.NoError(t, m.commitRecord())
	})
}

// A node that has restarted acknowledges nothing before it has merged every record (invariant I1).
func TestStoreAcknowledgesAfterManyUploadsAndARestartOnAFullDisk(t *testing.T) {
	knownbug.ExpectFailure(t, 379)
	runWithMachine(t, func(t *testing.T, m *machine) {
		freeBytes := m.restartWithQuota()
		advanceTime(2 * maintenanceInterval)
		freeBytes.Store(0)
		for index := range 10_000 {
			_, err := m.MergeRecords(newTestRecord(blob.ID{1, 1, byte(index), byte(index >> 8)}, 0, blob.NoExpiry))
			require.NoError(t, err)
		}
		advanceTime(maintenanceInterval)
		m.stopStore()
		m.startStore()
		require.NoError(t, m.commitRecord())
	})
}

// Each restart adds a sublevel to level 0.
func TestRestartsOnAFullDiskStartNoCompaction(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		freeBytes := m.restartWithQuota()
		mergeRecords := func(recordCount int, generation uint32) {
			for index := range recordCount {
				_, err := m.MergeRecords(newTestRecord(blob.ID{1, 1, byte(index), byte(index >> 8), byte(index >> 16)}, generation, 0))
				require.NoError(t, err)
			}
			advanceTime(2 * maintenanceInterval)
		}
		mergeRecords(100_000, 0)
		freeBytes.Store(0)
		for range 2 * maxPausedSublevelCount {
			m.stopStore()
			m.startStore()
			advanceTime(10 * time.Second)
			require.NoError(t, m.commitRecord())
		}

		m.stopStore()
		freeBytes.Store(1 << 30)
		m.startStore()
		mergeRecords(20_000, 2)
		require.NoError(t, m.commitRecord())
		advanceTime(time.Minute)
		require.Less(t, int(m.index.db.Metrics().Levels[0].Sublevels), maxPausedSublevelCount)
	})
}
