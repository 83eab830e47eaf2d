package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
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

// dropZeroedPair durably zeroes the last checksum of stored, which is in the first segment.
func (f *fixture) dropZeroedPair(stored testBlob) {
	f.writeFirstSegmentAt(make([]byte, checksumSize), int(f.getIndexedExtent(stored).getEnd())-checksumSize)
	file, err := f.disk.Open(f.segments.getPath(1))
	require.NoError(f.t, err)
	require.NoError(f.t, errors.Join(file.Sync(), file.Close()))
	require.ErrorIs(f.t, stored.readPair(f.t, f.Store, 0), ErrCorrupt)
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
	for restartCount := range 2 {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			blobs := f.storeLiveBlobs(3)
			f.dropZeroedPair(blobs[0])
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
			f.startStore()
			f.requireReadableBlobs(blobs[2:])
		})
	}
}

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
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(2)
		f.dropZeroedPair(blobs[0])
		f.restartWithReadOnlyIndex()
		require.NoError(t, f.DeletePair(blobs[0].id, 0))
		advanceTime(5 * time.Minute)
		require.False(t, blobs[0].hasContent(t, f.Store))
	})
}

func TestReadOnlyIndexErasesADeletedUnreadablePair(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(2)
		f.dropUnreadablePair(blobs[0])
		f.restartWithReadOnlyIndex()
		require.NoError(t, f.DeletePair(blobs[0].id, 0))
		advanceTime(5 * time.Minute)
		require.False(t, blobs[0].hasContent(t, f.Store))
		f.requireReadableBlobs(blobs[1:])
	})
}
