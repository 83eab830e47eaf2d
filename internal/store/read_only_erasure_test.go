package store

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/knownbug"
)

func (f *fixture) restartWithReadOnlyIndex() {
	require.NoError(f.t, f.Sync())
	f.crashStore()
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
