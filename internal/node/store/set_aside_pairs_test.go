package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// restartWithTruncatedSegment crashes the store before it has erased the pair of deleted, and waits for the scan of lost+found.
func (f *fixture) restartWithTruncatedSegment(deleted testBlob) {
	require.NoError(f.t, f.DeletePair(deleted.id, 0))
	require.NoError(f.t, f.Sync())
	f.crashStore()
	f.editFile(f.segments.getPath(1), func(data []byte) []byte { return data[:len(data)-1] })
	f.startStore()
	advanceTime(10 * time.Minute)
}

func TestPairThatAwaitedItsErasureAtARestartLeavesLostFound(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(2)
		deleted, truncated := blobs[0], blobs[1]
		liveEntry, err := f.GetEntry(deleted.id)
		require.NoError(t, err)
		_, err = f.MergeRecords(newTestRecord(deleted.id, 1, 0))
		require.NoError(t, err)
		f.restartWithTruncatedSegment(deleted)
		require.ElementsMatch(t, []blob.ID{deleted.id, truncated.id}, f.ListSetAsideBlobs())

		f.SetEndedBlobs(map[blob.ID]Digest{deleted.id: liveEntry.GetDigest()})
		advanceTime(2 * time.Minute)
		require.True(t, f.hasContentInLostFound(deleted), "the confirmation is of other records")

		entry, err := f.GetEntry(deleted.id)
		require.NoError(t, err)
		f.SetEndedBlobs(map[blob.ID]Digest{deleted.id: entry.GetDigest()})
		advanceTime(2 * time.Minute)
		require.False(t, f.hasContentInLostFound(deleted))
		require.Equal(t, []blob.ID{truncated.id}, f.ListSetAsideBlobs())
	})
}

func TestPairOfAStalledCopyStaysInLostFoundUntilItIsRebuilt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs, content := f.storeLiveBlobs(3), f.readFirstSegment()
		f.stopStore()
		f.editFile(f.segments.getPath(1), func(data []byte) []byte { return data[:1] })
		file, err := f.disk.OpenReadWrite(f.segments.getPath(1), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		f.startStore()
		advanceTime(10 * time.Minute)
		_, err = file.WriteAt(content[1:], 1)
		require.NoError(t, errors.Join(err, file.Close()))
		require.NoError(t, blobs[1].storePair(f.Store, 0, 0))
		advanceTime(10 * time.Minute)
		require.True(t, f.hasContentInLostFound(blobs[0]))
		require.False(t, f.hasContentInLostFound(blobs[1]))
		require.True(t, f.hasContentInLostFound(blobs[2]))
		f.requireReadableBlobs(blobs[1:2])
	})
}
