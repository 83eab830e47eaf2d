package store

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
)

func (f *fixture) failSegmentOperations(err error, kinds ...errorfs.OpKind) {
	f.setInjector(func(op errorfs.Op) error {
		if slices.Contains(kinds, op.Kind) && strings.HasSuffix(op.Path, getSegmentName(1)) {
			return err
		}
		return nil
	})
}

func (f *fixture) storeLiveBlobs(count int) []testBlob {
	blobs := f.storeBlobs(count, 3000)
	for _, b := range blobs {
		_, err := f.MergeRecords(newTestRecord(b.id, 0, blob.NoExpiry))
		require.NoError(f.t, err)
	}
	return blobs
}

func (f *fixture) readFirstSegment() []byte {
	content, err := durable.ReadFile(f.disk, f.segments.getPath(1))
	require.NoError(f.t, err)
	return content
}

func (f *fixture) requireReadableBlobs(blobs []testBlob) {
	for index, b := range blobs {
		require.NoError(f.t, b.readPair(f.t, f.Store, 0), "blob %d", index)
	}
}

func TestPairsSurviveTransientReadErrors(t *testing.T) {
	for _, failedCount := range []int{2, 4} {
		for restartCount := range 3 {
			t.Run(fmt.Sprintf("pairs=%d/restarts=%d", failedCount, restartCount), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					blobs := f.storeLiveBlobs(4)
					f.failSegmentOperations(syscall.EIO, errorfs.OpFileReadAt)
					for _, b := range blobs[:failedCount] {
						require.ErrorIs(t, b.readPair(t, f.Store, 0), ErrCorrupt)
					}
					if restartCount == 2 {
						f.stopStore()
						f.startStore()
					}
					advanceTime(15 * time.Second)
					f.setInjector(nil)
					if restartCount > 0 {
						f.crashStore()
						f.startStore()
					}
					advanceTime(time.Minute)
					f.requireReadableBlobs(blobs)
				})
			})
		}
	}
}

func TestUnreadablePairIsErasedOnlyAfterItsReplacement(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(8)
		isOnDisk := func(b testBlob) bool {
			return strings.Contains(string(f.readFirstSegment()), string(b.getPairGroup(0, 0)[:64]))
		}
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && strings.HasSuffix(op.Path, getSegmentName(1)) {
				return syscall.EIO
			}
			return nil
		})
		require.ErrorIs(t, blobs[0].readPair(t, f.Store, 0), ErrCorrupt)
		require.NoError(t, f.DeletePair(blobs[3].id, 0))
		advanceTime(15 * time.Second)
		require.True(t, isOnDisk(blobs[0]))
		require.False(t, isOnDisk(blobs[3]), "a deleted pair of the same segment")
		require.NoError(t, blobs[0].storePair(f.Store, 0, 0))
		advanceTime(15 * time.Second)
		require.False(t, isOnDisk(blobs[0]))
		// The scrub has dropped blobs[1], which shares the unreadable block.
		f.setInjector(nil)
		advanceTime(2 * maintenanceInterval)
		f.requireReadableBlobs(blobs[:3])
	})
}

func TestScrubReportsThePairsOfAnUnopenableSegment(t *testing.T) {
	for errno, expectedCount := range map[syscall.Errno]int64{syscall.EACCES: 0, syscall.EMFILE: 1, syscall.ENFILE: 1} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			b := f.storeLiveBlobs(1)[0]
			f.stopStore()
			f.failSegmentOperations(errno, errorfs.OpOpen)
			f.startStore()
			advanceTime(scrubStartDelay + time.Second)
			require.Equal(t, expectedCount, f.GetUsage().PairCount, errno)
			_, wasReported := f.lostPairs.Load(b.id)
			require.Equal(t, expectedCount == 0, wasReported, errno)
		})
	}
}

func TestSegmentWithADamagedInodeCountsAsMissing(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EBADMSG, syscall.EIO} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			b := f.fillIndex()
			f.stopStore()
			f.failSegmentOperations(errno, errorfs.OpStat, errorfs.OpOpen)
			f.startStore()
			require.True(t, f.IsSynced(0), "the index is intact")
			require.ErrorIs(t, b.readPair(t, f.Store, 0), ErrNotFound)
			require.NoError(t, b.storePair(f.Store, 1, 0))
			f.setInjector(nil)
			require.ErrorIs(t, <-f.runResult, ErrReopen)
			f.stopStore()
			f.startStore()
			require.NoError(t, b.readPair(t, f.Store, 0))
		})
	}
}

func TestRemovedSegmentDirectoryRequiresReopen(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.disk.RemoveAll(f.segments.directory))
		advanceTime(2 * maintenanceInterval)
		require.ErrorIs(t, f.Sync(), ErrReopen)
		f.stopStore()
		f.startStore()
		f.requireReadableBlobs(f.storeLiveBlobs(1))
	})
}

func TestNewSegmentNeverReplacesAFile(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		expected := []byte("a segment that appeared after Open")
		require.NoError(t, durable.WriteFile(f.disk, f.segments.getPath(1), expected))
		require.Error(t, newTestBlob(t, testParams, 0, 3000).storePair(f.Store, 0, 0))
		advanceTime(time.Minute)
		f.requireReadableBlobs(f.storeLiveBlobs(1))
		require.Equal(t, [][]byte{expected}, f.readLostFoundFiles())
	})
}

func TestAcknowledgementsStopWhileTheCounterCopyFails(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		require.NoError(t, m.acknowledgeRecord())
		m.isIdentityFailing.Store(true)
		require.NoError(t, m.acknowledgeRecord())
		advanceTime(counterStepInterval)
		require.ErrorIs(t, m.acknowledgeRecord(), ErrFull)
		require.Error(t, m.GetUsage().Failure)
		m.isIdentityFailing.Store(false)
		require.NoError(t, m.acknowledgeRecord())
		require.NoError(t, m.GetUsage().Failure)
	})
}

func FuzzParseUnreadablePair(f *testing.F) {
	f.Add(encodeUnreadablePair(identifiedPair{blob.ID{1}, Pair{Shard: 2, BlobSize: 3, UpdatedAt: time.Unix(4, 0), location: location{5, 6}}}))
	f.Fuzz(func(t *testing.T, value []byte) {
		if pair, err := parseUnreadablePair(value); err == nil {
			reparsed, err := parseUnreadablePair(encodeUnreadablePair(pair))
			require.NoError(t, err)
			require.Equal(t, pair, reparsed)
		}
	})
}
