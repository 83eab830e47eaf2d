package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

// The store cannot tell a deleted pair from the last copy of a live one, so it indexes both for the node's collector.
func TestOlderCopyOfASegmentIsSalvagedAfterAShutdown(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs, backup := f.storeLiveBlobs(4), f.readFirstSegment()
		require.NoError(t, f.DeletePair(blobs[1].id, 0))
		advanceTime(2 * erasedBytesSaveInterval)
		f.stopStore()
		f.writeFirstSegmentAt(backup, 0)
		f.startStore()
		advanceTime(time.Minute)
		f.requireReadableBlobs(blobs)
		require.NoError(t, f.DeletePair(blobs[1].id, 0))
		advanceTime(time.Minute)
		require.False(t, blobs[1].hasContent(t, f.Store))
	})
}

func TestUnmodifiedSegmentIsNotSalvagedAfterAShutdown(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.DeletePair(f.storeLiveBlobs(4)[1].id, 0))
		f.stopStore()
		advanceTime(time.Minute)
		f.startStore()
		require.EqualValues(t, 3, f.GetUsage().PairCount)
	})
}

func TestDeletedContentLeavesASegmentOverwrittenWithAnOlderCopy(t *testing.T) {
	knownbug.ExpectFailure(t, 260)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		deleted := f.storeBlobs(10, 4096)[5]
		backup := f.readFirstSegment()
		require.NoError(t, f.DeletePair(deleted.id, 0))
		advanceTime(2 * erasedBytesSaveInterval)
		require.False(t, deleted.hasContent(t, f.Store), "before the restore")
		f.crashStore()
		file, err := f.disk.OpenReadWrite(f.segments.getPath(1), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(backup, 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		f.startStore()
		advanceTime(15 * time.Minute)
		require.False(t, deleted.hasContent(t, f.Store), "after the restore")
	})
}
