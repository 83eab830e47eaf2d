package store

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/knownbug"
)

// restartWithoutFirstSegment returns the content of the removed file.
func (f *fixture) restartWithoutFirstSegment() []byte {
	content := f.readFirstSegment()
	f.stopStore()
	require.NoError(f.t, f.disk.Remove(f.segments.getPath(1)))
	f.startStore()
	return content
}

func (f *fixture) writeFirstSegmentAt(data []byte, offset int) {
	file, err := f.disk.OpenReadWrite(f.segments.getPath(1), vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	_, err = file.WriteAt(bytes.Clone(data), int64(offset))
	require.NoError(f.t, err)
	require.NoError(f.t, file.Close())
}

// stopAsEarlierRelease leaves the index of a release that writes neither lost pairs nor indexedSizesKey.
func (f *fixture) stopAsEarlierRelease(staleSizes map[uint64]int64) {
	f.writeEarlierReleaseIndex(staleSizes)
	f.stopStore()
}

func (f *fixture) writeEarlierReleaseIndex(staleSizes map[uint64]int64) {
	pairs, err := f.listSegmentLostPairs(1, lostPairPageSize)
	require.NoError(f.t, err)
	for _, pair := range pairs {
		f.index.putKey(getLostPairKey(pair.location), nil)
	}
	f.index.putValue(indexedSizesKey, codec.Marshal(staleSizes))
}

func TestStalledRestoreSurvivesIfAnEarlierReleaseMissedTheSegment(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(4)
		content := f.restartWithoutFirstSegment()
		f.stopAsEarlierRelease(map[uint64]int64{})
		f.startStore()
		f.writeFirstSegmentAt(make([]byte, len(content)), 0)
		f.writeFirstSegmentAt(content[:len(content)/3], 0)
		f.runWithReopens(time.Minute)
		f.writeFirstSegmentAt(content[len(content)/3:], len(content)/3)
		f.stopStore()
		f.startStore()
		f.requireReadableBlobs(blobs)
	})
}

func TestSegmentIsSalvagedDespiteAnIndexedSizeFromBeforeARollback(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(4)
		content := f.restartWithoutFirstSegment()
		f.stopAsEarlierRelease(map[uint64]int64{1: int64(len(content))})
		f.writeFirstSegmentAt(content, 0)
		f.startStore()
		f.runWithReopens(time.Minute)
		f.requireReadableBlobs(blobs)
	})
}

func TestRepairedSegmentIsRemovedAfterEachReturn(t *testing.T) {
	knownbug.ExpectFailure(t, 255)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stored := f.storeLiveBlobs(1)[0]
		content := f.restartWithoutFirstSegment()
		require.NoError(t, stored.storePair(f.Store, 0, 0))
		for range 2 {
			f.writeFirstSegmentAt(content, 0)
			f.runWithReopens(time.Minute)
			require.EqualValues(t, -1, f.getFileSize(1))
		}
	})
}

func TestReturnedSegmentIsReadOnceItCanBeOpened(t *testing.T) {
	knownbug.ExpectFailure(t, 255)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(4)
		f.writeFirstSegmentAt(f.restartWithoutFirstSegment(), 0)
		f.failSegmentOperations(syscall.EACCES, errorfs.OpOpen)
		require.Equal(t, 1, f.runWithReopens(2*time.Minute))
		f.failSegmentOperations(nil)
		require.Equal(t, 1, f.runWithReopens(2*time.Minute))
		f.requireReadableBlobs(blobs)
	})
}

func TestDeletionReachesAReturnedSegmentThatAnEarlierReleaseMissed(t *testing.T) {
	knownbug.ExpectFailure(t, 255)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stored := f.storeLiveBlobs(1)[0]
		content := f.restartWithoutFirstSegment()
		f.stopAsEarlierRelease(map[uint64]int64{})
		f.startStore()
		f.writeFirstSegmentAt(content, 0)
		_, err := f.MergeRecords(newTestRecord(stored.id, 1, 0))
		require.NoError(t, err)
		f.runWithReopens(5 * time.Minute)
		entry, err := f.GetEntry(stored.id)
		require.NoError(t, err)
		require.True(t, f.getFileSize(1) < 0 || len(entry.Pairs) > 0, "the pair is neither removed nor indexed for the node's collector")
	})
}

func (f *fixture) rebuildIndex(stored testBlob) {
	f.markIndexCorrupt()
	f.startStore()
	require.NoError(f.t, f.syncNewRecord(stored.id))
}

// restoreCases maps a name to a function that starts with a stopped store whose segment is missing, begins to copy content
// back, and ends with a running store.
type restoreCases map[string]func(f *fixture, stored testBlob, content []byte)

func TestRestoreOfAnUnlistedSegmentSurvives(t *testing.T) {
	runRestoreCases(t, restoreCases{
		"preallocated before the loss is noticed": func(f *fixture, stored testBlob, content []byte) {
			f.writeFirstSegmentAt(make([]byte, len(content)), 0)
			f.startStore()
			require.Error(f.t, stored.readPair(f.t, f.Store, 0))
		},
		"after a rebuilt index has synced": func(f *fixture, stored testBlob, content []byte) {
			f.rebuildIndex(stored)
			f.stopStore()
			f.writeFirstSegmentAt(content, 0)
			f.startStore()
		},
		"under a running store with a rebuilt index": func(f *fixture, stored testBlob, content []byte) {
			f.rebuildIndex(stored)
			f.writeFirstSegmentAt(content, 0)
			f.stopStore()
			f.startStore()
		},
	})
}

func TestRestoreSurvivesWithoutListedLostPairs(t *testing.T) {
	knownbug.ExpectFailure(t, 182)
	runRestoreCases(t, restoreCases{
		"preallocated after an earlier release noticed the loss": func(f *fixture, _ testBlob, content []byte) {
			f.startStore()
			f.stopAsEarlierRelease(map[uint64]int64{})
			f.writeFirstSegmentAt(make([]byte, len(content)), 0)
			f.startStore()
		},
		"within the first block while the index is rebuilt": func(f *fixture, stored testBlob, content []byte) {
			f.writeFirstSegmentAt(content[:8], 0)
			f.rebuildIndex(stored)
		},
	})
}

func runRestoreCases(t *testing.T, cases restoreCases) {
	for name, beginCopy := range cases {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				blobs, content := f.storeLiveBlobs(1), f.readFirstSegment()
				f.stopStore()
				require.NoError(t, f.disk.Remove(f.segments.getPath(1)))
				beginCopy(f, blobs[0], content)
				f.runWithReopens(time.Minute)
				require.Positive(t, f.getFileSize(1), "the store has removed the file")
				f.writeFirstSegmentAt(content, 0)
				f.stopStore()
				f.startStore()
				f.runWithReopens(time.Minute)
				f.requireReadableBlobs(blobs)
			})
		})
	}
}

func TestSegmentThatReturnsAfterAnIndexLossAndACrashIsSalvaged(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		blobs, content := m.storeLiveBlobs(2), m.readFirstSegment()
		require.NoError(t, m.commitRecord())
		m.stopStore()
		require.NoError(t, m.disk.RemoveAll(m.config.Directory))
		m.startStore()
		require.NoError(t, m.FinishRecovery())
		m.crashStore()
		m.writeFirstSegmentAt(content, 0)
		m.startStore()
		advanceTime(time.Minute)
		m.requireReadableBlobs(blobs)
	})
}

func TestPreallocatedCopyOverIndexedPairsSurvives(t *testing.T) {
	for _, copiedPermille := range []int{0, 1, 375, 500, 990} {
		for restartCount := range 3 {
			t.Run(fmt.Sprintf("permille=%d/restarts=%d", copiedPermille, restartCount), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					blobs, content := f.storeLiveBlobs(4), f.readFirstSegment()
					copiedSize := len(content) * copiedPermille / 1000
					f.writeFirstSegmentAt(make([]byte, len(content)-copiedSize), copiedSize)
					advanceTime(time.Minute)
					require.Less(t, int(f.GetUsage().PairCount), len(blobs), "the scrub has not reached the zeros")
					for range restartCount {
						f.stopStore()
						f.startStore()
						advanceTime(time.Minute)
					}
					f.writeFirstSegmentAt(content[copiedSize:], copiedSize)
					require.Zero(t, f.runWithReopens(time.Minute))
					f.requireReadableBlobs(blobs)
					require.Zero(t, f.countLostPairs())
				})
			})
		}
	}
}

func TestZeroedPairDoesNotDelayErasure(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs, size := f.storeLiveBlobs(3), len(f.readFirstSegment())
		f.writeFirstSegmentAt(make([]byte, checksumSize), size-checksumSize)
		require.ErrorIs(t, blobs[2].readPair(t, f.Store, 0), ErrCorrupt)
		for _, deleted := range []testBlob{blobs[0], blobs[2]} {
			require.True(t, deleted.hasContent(t, f.Store))
			require.NoError(t, f.DeletePair(deleted.id, 0))
			advanceTime(time.Minute)
			require.False(t, deleted.hasContent(t, f.Store))
		}
		f.requireReadableBlobs(blobs[1:2])
	})
}

func TestReturnedDuplicateIsRemovedFromAFullDisk(t *testing.T) {
	knownbug.ExpectFailure(t, 3020)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stored := f.storeLiveBlobs(1)[0]
		content := f.restartWithoutFirstSegment()
		require.NoError(t, stored.storePair(f.Store, 0, 0))
		f.writeFirstSegmentAt(content, 0)
		path := f.segments.getPath(1)
		f.setInjector(func(op errorfs.Op) error {
			if _, err := f.disk.Stat(path); err == nil && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
				return syscall.ENOSPC
			}
			return nil
		})
		defer f.failSegmentOperations(nil)
		require.Error(t, stored.storePair(f.Store, 1, 0))
		f.runWithReopens(time.Minute)
		require.EqualValues(t, -1, f.getFileSize(1))
	})
}
