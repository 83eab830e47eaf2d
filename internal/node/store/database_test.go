package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
)

// Each Open replays a WAL, whose flush makes a compaction due.
func TestOneFailedOperationDuringOpenLosesNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(4, 100)
		require.NoError(t, f.index.db.Flush())
		for _, b := range blobs {
			require.NoError(t, b.storePair(f.Store, 1, 0))
		}
		f.crashStore()
		image := f.disk
		for failedIndex, isReached := int64(1), true; isReached; failedIndex++ {
			f.disk = image.CrashClone(vfs.CrashCloneCfg{})
			var operationCount atomic.Int64
			description := "no failure"
			f.setInjector(func(op errorfs.Op) error {
				if operationCount.Add(1) != failedIndex {
					return nil
				}
				description = fmt.Sprintf("failed operation %d, of kind %d, on %s", failedIndex, op.Kind, op.Path)
				return syscall.EIO
			})
			if s, err := Open(f.getConfig()); err == nil {
				_ = s.Close() // The failed operation may be one of its own.
			}
			synctest.Wait()
			isReached = operationCount.Load() >= failedIndex
			f.setInjector(nil)
			f.startStore()
			for _, b := range blobs {
				require.NoError(t, b.readPair(t, f.Store, 0), description)
				require.NoError(t, b.readPair(t, f.Store, 1), description)
			}
			f.stopStore()
		}
	})
}

// buildReorderedCrashImages returns crash images of disk in which the unsynced changes of directory persisted out of
// order: one without each unsynced entry, and, if op is a removal, one in which only op persisted.
func buildReorderedCrashImages(disk *vfs.MemFS, directory string, op errorfs.Op) (images []*vfs.MemFS) {
	synced := disk.CrashClone(vfs.CrashCloneCfg{})
	complete := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	addImage := func(base *vfs.MemFS, removedPath string) {
		if image := base.CrashClone(vfs.CrashCloneCfg{}); image.Remove(removedPath) == nil {
			images = append(images, image)
		}
	}
	names, _ := complete.List(directory) // The caller requires images.
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := disk.PathJoin(directory, name)
		if _, err := synced.Stat(path); err != nil {
			addImage(complete, path)
		}
	}
	if op.Kind == errorfs.OpRemove {
		addImage(synced, op.Path)
	}
	return images
}

func TestIndexSurvivesReorderedDirectoryChangesDuringOpen(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		record := newTestRecord(blob.ID{}, 1, 0)
		_, err := f.MergeRecords(record)
		require.NoError(t, errors.Join(err, f.Sync()))
		// The restart deletes the WAL, from which Pebble would recover record even without a manifest.
		f.stopStore()
		f.startStore()
		synctest.Wait()
		require.NoError(t, durable.SyncDirectory(f.disk, "/data/index"))
		f.crashStore()
		images := make(chan *vfs.MemFS, 1000)
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				for _, image := range buildReorderedCrashImages(f.disk, "/data/index", op) {
					images <- image
				}
			}
			return nil
		})
		f.startStore()
		f.stopStore()
		f.setInjector(nil)
		require.NotEmpty(t, images)
		for len(images) > 0 {
			f.disk = <-images
			paths := f.listFiles("/data/index", "")
			f.startStore()
			entry, err := f.GetEntry(record.ID)
			require.NoError(t, err)
			require.Equal(t, &record, entry.Record, "index files %v", paths)
			f.stopStore()
		}
	})
}

// Whatever a truncated manifest leaves, lookups and scans must agree on the changes that follow.
func TestTruncatedManifestNeverRevivesOldEntries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := newTestBlob(t, testParams, 0, 100)
		for range 5 {
			require.NoError(t, b.storePair(f.Store, 0, 0))
		}
		for range 2 {
			f.stopStore()
			f.startStore()
		}
		f.crashStore()
		isOtherFile := func(path string) bool { return !strings.Contains(path, "/MANIFEST-") }
		image, path := f.disk, slices.Max(slices.DeleteFunc(f.listFiles("/data/index", ""), isOtherFile))
		info, err := image.Stat(path)
		require.NoError(t, err)
		for size := int64(0); size < info.Size(); size += 5 {
			f.disk = image.CrashClone(vfs.CrashCloneCfg{})
			f.editFile(path, func(data []byte) []byte { return data[:size] })
			f.startStore()
			require.NoError(t, b.readPair(t, f.Store, 0), "size %d", size)
			require.NoError(t, errors.Join(f.DeletePair(b.id, 0), f.Sync()))
			for generation := range uint32(10) {
				_, err := f.MergeRecords(newTestRecord(blob.ID{}, generation, 0))
				require.NoError(t, errors.Join(err, f.Sync()))
			}
			require.NoError(t, f.ScanEntries(testParams.GetPartition(b.id), func(entry Entry) bool {
				require.Empty(t, entry.Pairs, "size %d", size)
				return true
			}))
			f.stopStore()
		}
	})
}

func TestStoreIsDurableWhicheverOperationsOfItsCreationFail(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := newTestBlob(t, testParams, 0, 100)
		f.stopStore()
		for failedIndex := range int64(40) {
			for _, failureCount := range []int64{1, 3, 1000} {
				f.disk = vfs.NewCrashableMem()
				var operationCount atomic.Int64
				f.setInjector(func(op errorfs.Op) error {
					index := operationCount.Add(1) - 1
					if index >= failedIndex && index < failedIndex+failureCount && op.Kind == errorfs.OpFileSync {
						return syscall.EIO
					}
					return nil
				})
				config := f.getConfig()
				config.Directory = "/disk/data/store"
				s, err := Open(config)
				f.setInjector(nil)
				if err == nil && s.index.db.readOnly {
					_, err = s.Close(), ErrReopen
				}
				if err != nil {
					s, err = Open(config)
				}
				require.NoError(t, err)
				require.NoError(t, b.storePair(s, 0, 0))
				config.FS = f.disk.CrashClone(vfs.CrashCloneCfg{})
				require.NoError(t, s.Close())
				s, err = Open(config)
				require.NoError(t, err)
				require.NoError(t, b.readPair(t, s, 0), "%d failures from operation %d", failureCount, failedIndex)
				require.NoError(t, s.Close())
			}
		}
	})
}

func TestStoreStopsWhileWritesToTheManifestFail(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.syncNewRecord(blob.ID{}))
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt && strings.Contains(op.Path, manifestFilePrefix) {
				return syscall.ENOSPC
			}
			return nil
		})
		_, err := f.index.db.AsyncFlush()
		require.NoError(t, err)
		advanceTime(2 * maintenanceInterval)
		require.ErrorIs(t, f.GetUsage().Failure, syscall.ENOSPC)

		const faultDuration = time.Minute
		defer time.AfterFunc(faultDuration, func() { f.setInjector(nil) }).Stop()
		startTime := time.Now()
		f.stopStore()
		require.Less(t, time.Since(startTime), faultDuration)
		f.setInjector(nil)
		f.startStore()
		require.Equal(t, 1, f.GetRecordCount(0))
	})
}
