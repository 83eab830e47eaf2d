package store

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
)

func (f *fixture) getIndexedExtent(stored testBlob) extent {
	entry, err := f.GetEntry(stored.id)
	require.NoError(f.t, err)
	return f.getPairExtent(entry.Pairs[0])
}

func TestDeletedUnreadablePairIsErasedBesideAnotherUnreadablePair(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(4)
		deleted, kept := blobs[1], blobs[2]
		deletedExtent := f.getIndexedExtent(deleted)
		f.dropUnreadablePair(deleted)
		f.dropUnreadablePair(kept)
		require.NoError(t, f.DeletePair(deleted.id, 0))
		advanceTime(time.Minute)
		require.NotEmpty(t, f.unreadable.getPairs(kept.id))
		require.Equal(t, make([]byte, deletedExtent.length), f.readFirstSegment()[deletedExtent.offset:deletedExtent.getEnd()])

		f.setInjector(nil)
		advanceTime(time.Minute)
		f.requireReadableBlobs([]testBlob{blobs[0], kept, blobs[3]})
	})
}

func TestReadOnlyIndexErasesInASegmentThatAnEarlierReleaseCreated(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(3)
		require.NoError(t, f.DeletePair(blobs[0].id, 0))
		advanceTime(2 * erasedBytesSaveInterval)
		// An earlier release keeps the value from the shutdown before the rollback, which lacks its segments.
		f.index.putValue(modificationTimesKey, codec.Marshal(map[uint64]int64{}))
		require.NoError(t, f.Sync())
		f.crashStore()
		f.setInjector(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && !strings.Contains(op.Path, "/segments/") {
				return syscall.ENOSPC
			}
			return nil
		})
		f.startStore()
		require.True(t, f.index.db.readOnly)
		require.NoError(t, f.DeletePair(blobs[1].id, 0))
		advanceTime(10 * time.Second)
		require.False(t, blobs[1].hasContent(t, f.Store))
		f.requireReadableBlobs(blobs[2:])
	})
}

func TestZeroedPairLeavesSpaceForItsRepair(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stored := f.storeBlobs(1, 1<<20)[0]
		_, err := f.MergeRecords(newTestRecord(stored.id, 0, blob.NoExpiry))
		require.NoError(t, err)
		pairExtent := f.getIndexedExtent(stored)
		f.stopStore()
		f.wrapFS = func(base vfs.FS) vfs.FS { return capacityFS{base, pairExtent.length * 3 / 2} }
		f.startStore()
		f.writeFirstSegmentAt(make([]byte, checksumSize), int(pairExtent.getEnd())-checksumSize)
		require.ErrorIs(t, stored.readPair(t, f.Store, 0), ErrCorrupt)
		for attemptCount := 0; attemptCount == 0 || err != nil && attemptCount < 5; attemptCount++ {
			advanceTime(time.Minute)
			err = stored.storePair(f.Store, 0, 0)
		}
		require.NoError(t, err)
	})
}
