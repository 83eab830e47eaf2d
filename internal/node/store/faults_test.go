package store

import (
	"errors"
	"fmt"
	"log/slog"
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

	"github.com/vanterra/gimbal/internal/blob"
)

func TestEveryFlippedByteIsDetected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := newTestBlob(t, testParams, 0, 1100)
		for offset := range f.getPairLength(Pair{BlobSize: 1100}) {
			require.NoError(t, b.storePair(f.Store, 0, 0))
			entry, err := f.GetEntry(b.id)
			require.NoError(t, err)
			position := entry.Pairs[0].location
			f.editFile(f.segments.getPath(position.segment), func(data []byte) []byte { data[position.offset+offset] ^= 1; return data })
			require.ErrorIs(t, b.readPair(t, f.Store, 0), ErrCorrupt)
			require.ErrorIs(t, b.readPair(t, f.Store, 0), ErrNotFound)
			_, wasReported := f.lostPairs.LoadAndDelete(b.id)
			require.True(t, wasReported)
		}
	})
}

func TestDamagedSegmentsLoseOnlyTheirPairs(t *testing.T) {
	damages := map[string]struct {
		apply       func(f *fixture, path string)
		intactCount int64
	}{
		"removed":   {func(f *fixture, path string) { require.NoError(f.t, f.disk.Remove(path)) }, 0},
		"truncated": {func(f *fixture, path string) { f.editFile(path, func(d []byte) []byte { return d[:len(d)/2+1] }) }, 2},
		"rotten":    {func(f *fixture, path string) { f.editFile(path, func(d []byte) []byte { d[len(d)-9]++; return d }) }, 3},
	}
	for name, damage := range damages {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/restart=%t", name, restarts), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					blobs := f.storeBlobs(4, 3000)
					damage.apply(f, f.listFiles("/data/segments", "")[0])
					if restarts {
						f.stopStore()
						f.startStore()
					}
					advanceTime(scrubStartDelay + time.Second)
					require.Equal(t, damage.intactCount, f.GetUsage().PairCount)
					for _, b := range blobs[:damage.intactCount] {
						require.NoError(t, b.readPair(t, f.Store, 0))
					}
					require.NoError(t, blobs[3].storePair(f.Store, 0, 0))
					require.NoError(t, blobs[3].readPair(t, f.Store, 0))
				})
			})
		}
	}
}

func TestCommitToARemovedSegmentFails(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := f.storeBlobs(1, 3000)[0]
		require.NoError(t, f.disk.Remove(f.listFiles("/data/segments", "")[0]))
		require.ErrorIs(t, b.storePair(f.Store, 1, 0), ErrFull)
		advanceTime(maintenanceInterval)
		require.NoError(t, b.storePair(f.Store, 1, 0))
		f.crashStore()
		f.startStore()
		require.NoError(t, b.readPair(t, f.Store, 1))
	})
}

func TestReadErrorsDropPairsOnlyOnAWorkingDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := f.storeBlobs(1, 3000)[0]
		f.setInjector(func(errorfs.Op) error { return syscall.EIO })
		require.ErrorIs(t, b.readPair(t, f.Store, 0), syscall.EIO)
		advanceTime(time.Minute)
		f.setInjector(nil)
		require.NoError(t, b.readPair(t, f.Store, 0))

		f.setInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, segmentSuffix) {
				return syscall.EIO
			}
			return nil
		})
		require.ErrorIs(t, b.readPair(t, f.Store, 0), ErrCorrupt)
	})
}

func TestReserveRefusesPairsButNotRecords(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := newTestBlob(t, testParams, 0, 3000)
		f.availableBytes.Store(1 << 20)
		require.ErrorIs(t, b.storePair(f.Store, 0, 0), ErrFull)
		require.False(t, f.GetUsage().Writable)
		_, err := f.MergeRecords(newTestRecord(b.id, 1, 0))
		require.NoError(t, errors.Join(err, f.Sync()))
		f.availableBytes.Store(2 << 20)
		advanceTime(freeSpaceTTL)
		require.NoError(t, b.storePair(f.Store, 0, 0))
	})
}

func TestCreationOnAFullDiskCanBeRetried(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		config := f.getConfig()
		config.Directory = "/new"
		f.failWrites(syscall.ENOSPC)
		_, err := Open(config)
		require.ErrorIs(t, err, ErrFull)
		f.setInjector(nil)
		created, err := Open(config)
		require.NoError(t, err)
		require.NoError(t, created.Close())
	})
}

func TestFullDiskServesDeletesAndRecovers(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			b := f.storeBlobs(1, 3000)[0]
			f.failWrites(syscall.ENOSPC)
			if restarts {
				f.crashStore()
				f.startStore()
			}
			require.ErrorIs(t, b.storePair(f.Store, 1, 0), ErrFull)
			_, err := f.MergeRecords(newTestRecord(b.id, 1, 0))
			require.NoError(t, err)
			require.ErrorIs(t, f.Sync(), ErrFull)
			advanceTime(time.Minute)
			require.False(t, f.GetUsage().Writable)
			require.NoError(t, b.readPair(t, f.Store, 0))
			require.NoError(t, f.DeletePair(b.id, 0))
			advanceTime(5 * time.Second)
			require.Zero(t, f.getSegmentFileBytes())

			f.setInjector(nil)
			advanceTime(5 * time.Second)
			if restarts {
				require.ErrorIs(t, <-f.runResult, ErrReopen)
				f.stopStore()
				f.startStore()
			}
			require.True(t, f.GetUsage().Writable)
			require.NoError(t, b.storePair(f.Store, 1, 0))
			f.crashStore()
			f.startStore()
			require.NoError(t, b.readPair(t, f.Store, 1))
			require.ErrorIs(t, b.readPair(t, f.Store, 0), ErrNotFound)
		})
	}
}

func TestFailedIndexSyncRewritesUnsyncedBytes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.MarkSynced(0, Marker{}))
		info, err := f.disk.Stat(f.listFiles("/data/index", ".log")[0])
		require.NoError(t, err)
		var hasFailed atomic.Bool
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileSyncData || hasFailed.Swap(true) {
				return nil
			}
			// The kernel drops the dirty pages.
			f.editFile(op.Path, func(data []byte) []byte { clear(data[info.Size():]); return data })
			return syscall.EIO
		})
		require.ErrorIs(t, f.MarkSynced(1, Marker{}), ErrFull)
		advanceTime(time.Second)
		require.NoError(t, f.Sync())
		f.crashStore()
		f.startStore()
		require.True(t, f.IsSynced(1))
	})
}

// fillIndex stores one pair, 3,000 records in a table file and the marker of partition 0.
func (f *fixture) fillIndex() testBlob {
	b := f.storeBlobs(1, 3000)[0]
	for i := range 3000 {
		_, err := f.MergeRecords(newTestRecord(blob.ID{0, byte(i), byte(i >> 8)}, 0, 0))
		require.NoError(f.t, err)
	}
	require.NoError(f.t, f.MarkSynced(0, Marker{}))
	require.NoError(f.t, f.index.db.Flush())
	return b
}

func TestCorruptIndexOpensEmptyOrComplete(t *testing.T) {
	for seed := range uint64(100) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			b := f.fillIndex()
			f.stopStore()
			paths := f.listFiles("/data/index", "")
			slices.Sort(paths)
			path := paths[random.IntN(len(paths))]
			if seed%3 == 0 {
				require.NoError(t, f.disk.Remove(path))
			} else {
				f.editFile(path, func(data []byte) []byte {
					if len(data) > 0 && seed%3 == 1 {
						data[random.IntN(len(data))] ^= 0x10
						return data
					}
					return data[:random.IntN(len(data)+1)]
				})
			}
			f.startStore()
			if f.IsSynced(0) {
				require.Equal(t, 3000, f.GetRecordCount(0), "seed %d, file %s", seed, path)
				require.NoError(t, b.readPair(t, f.Store, 0))
			}
			require.NoError(t, b.storePair(f.Store, 1, 0), "seed %d, file %s", seed, path)
		})
	}
}

func TestIndexCorruptionAtRunTimeRequiresReopen(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := f.fillIndex()
		f.editFile(f.listFiles("/data/index", ".sst")[0], func(data []byte) []byte { data[len(data)/2]++; return data })
		require.ErrorIs(t, f.ScanEntries(0, func(Entry) bool { return true }), ErrReopen)
		require.ErrorIs(t, <-f.runResult, ErrReopen)
		require.False(t, f.IsSynced(0))
		f.stopStore()
		f.startStore()
		require.False(t, f.IsSynced(0))
		advanceTime(5 * time.Second)
		require.NoError(t, b.readPair(t, f.Store, 0))
		require.NotEmpty(t, f.listFiles("/data/"+damagedDirectoryName, ".sst"))
	})
}

func TestScanThatFailsHalfwayReturnsTheError(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.fillIndex()
		err := f.ScanEntries(0, func(Entry) bool {
			f.setInjector(func(errorfs.Op) error { return syscall.EIO })
			return true
		})
		require.ErrorIs(t, err, syscall.EIO)
		f.setInjector(nil)
		require.NoError(t, f.ScanEntries(0, func(Entry) bool { return true }))
		require.True(t, f.IsSynced(0), "an I/O error is not corruption")
	})
}

func TestFailedIndexCompactionIsRetriedWithADelay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var failureCount atomic.Int64
		f.setInjector(func(op errorfs.Op) error {
			// The limit ends a retry loop in which no time passes.
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && failureCount.Add(1) < 1000 {
				return syscall.EIO
			}
			return nil
		})
		for i := range 6 {
			require.NoError(t, f.index.db.Set([]byte{markerPrefix, 0}, []byte{byte(i)}, nil))
			require.NoError(t, f.index.db.Flush())
		}
		advanceTime(10 * time.Second)
		require.Positive(t, failureCount.Load())
		require.Less(t, failureCount.Load(), int64(1000))
		f.setInjector(nil)
		advanceTime(2 * indexCompactionRetryDelay)
		require.Less(t, f.index.db.Metrics().Levels[0].TablesCount, int64(4))
	})
}

func TestUnreadableTableCausesNoBusyLoop(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.fillIndex()
		f.stopStore()
		var failureCount atomic.Int64
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".sst") && failureCount.Add(1) < 1000 {
				return syscall.EIO
			}
			return nil
		})
		db, err := openDatabase(f.getConfig().FS, "/data/index", slog.New(slog.DiscardHandler), func(error) {}, runOnce)
		require.NoError(t, err)
		advanceTime(10 * time.Second)
		require.NoError(t, db.Close())
		require.Less(t, failureCount.Load(), int64(1000))
	})
}

func TestMarkersOfPartitionsWithOneLowByteAreIndependent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, disk: vfs.NewCrashableMem(), partitionCount: blob.MaxPartitionCount}
		f.startStore()
		defer func() { f.stopStore() }()
		require.NoError(t, errors.Join(f.MarkSynced(1, Marker{}), f.MarkSynced(257, Marker{}), f.MarkSynced(4095, Marker{}), f.DropIndex(257), f.Sync()))
		f.crashStore()
		f.startStore()
		for partition := range blob.MaxPartitionCount {
			require.Equal(t, partition == 1 || partition == 4095, f.IsSynced(partition), "partition %d", partition)
		}
	})
}
