package store

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func (f *fixture) restartWithReadOnlyIndex() {
	require.NoError(f.t, f.Sync())
	f.crashStore()
	f.startWithReadOnlyIndex()
}

func (f *fixture) startWithReadOnlyIndex() {
	f.setInjector(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && !strings.Contains(op.Path, "/segments/") {
			return syscall.ENOSPC
		}
		return nil
	})
	f.startStore()
	require.True(f.t, f.index.db.readOnly)
}

// dropZeroedPair durably zeroes the last checksum of stored, which is in the first segment, and returns the original bytes and their offset.
func (f *fixture) dropZeroedPair(stored testBlob) (checksum []byte, offset int) {
	offset = int(f.getIndexedExtent(stored).getEnd()) - checksumSize
	checksum = f.readFirstSegment()[offset : offset+checksumSize]
	f.writeFirstSegmentAt(make([]byte, checksumSize), offset)
	require.NoError(f.t, f.segments.syncSegmentFile(1))
	require.ErrorIs(f.t, stored.readPair(f.t, f.Store, 0), ErrCorrupt)
	return checksum, offset
}

func (f *fixture) dropUnreadablePair(stored testBlob) {
	f.setInjector(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, getSegmentName(1)) {
			return syscall.EIO
		}
		return nil
	})
	require.Error(f.t, stored.readPair(f.t, f.Store, 0))
}

func TestReadOnlyIndexErasesBesideAZeroedPair(t *testing.T) {
	knownbug.ExpectFailure(t, 287)
	for restartCount := range 2 {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			blobs := f.storeLiveBlobs(3)
			checksum, offset := f.dropZeroedPair(blobs[0])
			for range restartCount {
				f.stopStore()
				f.startStore()
			}
			f.restartWithReadOnlyIndex()
			require.NoError(t, f.DeletePair(blobs[1].id, 0))
			advanceTime(10 * time.Second)
			require.False(t, blobs[1].hasContent(t, f.Store))

			f.setInjector(nil)
			f.stopStore()
			f.writeFirstSegmentAt(checksum, offset)
			f.startStore()
			f.requireReadableBlobs([]testBlob{blobs[0], blobs[2]})
		})
	}
}

// The index does not list a pair that was dropped for EIO, so only a salvage finds it.
func TestReadOnlyIndexKeepsAnUnreadablePairBesideAZeroedPair(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(2)
		f.dropZeroedPair(blobs[0])
		f.dropUnreadablePair(blobs[1])
		f.restartWithReadOnlyIndex()
		require.NoError(t, f.DeletePair(blobs[0].id, 0))
		advanceTime(time.Minute)
		f.setInjector(nil)
		f.stopStore()
		f.startStore()
		f.requireReadableBlobs(blobs[1:])
	})
}

func TestReadOnlyIndexErasesBesideAnUnreadablePair(t *testing.T) {
	knownbug.ExpectFailure(t, 287)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(3)
		f.dropUnreadablePair(blobs[0])
		f.restartWithReadOnlyIndex()
		require.NoError(t, f.DeletePair(blobs[1].id, 0))
		advanceTime(5 * time.Minute)
		require.False(t, blobs[1].hasContent(t, f.Store))
	})
}

func TestReadOnlyIndexErasesADeletedZeroedPair(t *testing.T) {
	knownbug.ExpectFailure(t, 287)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(2)
		f.dropZeroedPair(blobs[0])
		f.restartWithReadOnlyIndex()
		require.NoError(t, f.DeletePair(blobs[0].id, 0))
		advanceTime(5 * time.Minute)
		require.False(t, blobs[0].hasContent(t, f.Store))
	})
}

// requireSegmentSurvivesRollback lets an earlier release, which keeps indexedSizesKey, start without the first segment and
// delete the pair of damaged. The segment is then restored, and must keep the pairs of liveBlobs under a read-only index.
func (f *fixture) requireSegmentSurvivesRollback(damaged testBlob, liveBlobs []testBlob) {
	require.NoError(f.t, f.Sync())
	value, err := readValue(f.index.db.DB, indexedSizesKey)
	require.NoError(f.t, err)
	var staleSizes map[uint64]int64
	require.NoError(f.t, codec.Unmarshal(value, &staleSizes))
	content := f.restartWithoutFirstSegment()
	require.NoError(f.t, f.DeletePair(damaged.id, 0))
	f.writeEarlierReleaseIndex(staleSizes)
	require.NoError(f.t, f.Sync())
	f.crashStore() // An earlier release writes no modificationTimesKey either.
	f.writeFirstSegmentAt(content, 0)
	f.startWithReadOnlyIndex()
	advanceTime(time.Minute)
	require.Positive(f.t, f.getFileSize(1), "the store has removed the file")
	f.setInjector(nil)
	f.stopStore()
	f.startStore()
	f.requireReadableBlobs(liveBlobs)
}

func TestReadOnlyIndexKeepsAReturnedSegmentWithAZeroedPairAfterARollback(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(3)
		f.dropZeroedPair(blobs[2])
		f.requireSegmentSurvivesRollback(blobs[2], blobs[:2])
	})
}

func TestReadOnlyIndexKeepsAReturnedTruncatedSegmentAfterARollback(t *testing.T) {
	knownbug.ExpectFailure(t, 182)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(3)
		f.stopStore()
		f.editFile(f.segments.getPath(1), func(data []byte) []byte { return data[:len(data)-checksumSize] })
		f.startStore()
		require.NoError(t, f.DeletePair(blobs[2].id, 0))
		advanceTime(time.Minute)
		f.requireSegmentSurvivesRollback(blobs[2], blobs[:2])
	})
}

func TestZeroedPairSurvivesADeletionInItsSegmentWithAReadOnlyIndex(t *testing.T) {
	knownbug.ExpectFailure(t, 182)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(3)
		f.restartWithReadOnlyIndex()
		f.dropZeroedPair(blobs[0])
		require.NoError(t, f.DeletePair(blobs[1].id, 0))
		advanceTime(time.Minute)
		require.True(t, blobs[0].hasContent(t, f.Store))
		f.stopStore()
		f.setInjector(nil)
		f.startStore()
		advanceTime(time.Minute)
		require.True(t, blobs[0].hasContent(t, f.Store), "the store has erased the zeroed pair")
	})
}
