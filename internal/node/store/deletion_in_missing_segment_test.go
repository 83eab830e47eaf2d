package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func TestPairDeletedWhileItsSegmentIsMissingIsErasedAfterItsReturn(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs, path := f.storeLiveBlobs(3), f.segments.getPath(1)
		content := f.readFirstSegment()
		deletedPair := content[:len(content)/len(blobs)]
		advanceTime(2 * scrubStartDelay)
		require.NoError(t, f.disk.Rename(path, "/moved"))
		require.NoError(t, f.DeletePair(blobs[0].id, 0))
		advanceTime(30 * time.Second)
		require.NoError(t, f.disk.Rename("/moved", path))
		advanceTime(2 * erasedBytesSaveInterval)
		if f.getFailure() != nil { // The node reopens the store after ErrReopen.
			f.stopStore()
			f.startStore()
		}
		advanceTime(10 * time.Minute)
		require.False(t, bytes.Contains(f.readFirstSegment(), deletedPair), "segment 1 contains the deleted pair")
		f.requireReadableBlobs(blobs[1:])
	})
}

func TestPairDeletedDuringACopyOfItsSegmentIsErasedAfterIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs, path := f.storeLiveBlobs(3), f.segments.getPath(1)
		content := f.readFirstSegment()
		advanceTime(2 * scrubStartDelay)
		f.editFile(path, func(data []byte) []byte { return data[:len(content)/2] })
		require.NoError(t, f.DeletePair(blobs[1].id, 0))
		advanceTime(30 * time.Second)
		f.editFile(path, func(data []byte) []byte { return append(data, content[len(content)/2:]...) })
		f.runWithReopens(time.Minute)
		clear(content[len(content)/3 : 2*len(content)/3])
		require.Equal(t, content, f.readFirstSegment())
	})
}

func TestSegmentThatIsEmptiedWhileMissingIsRemovedAfterItsReturn(t *testing.T) {
	knownbug.ExpectFailure(t, 255)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		deleted, path := f.storeLiveBlobs(1)[0], f.segments.getPath(1)
		require.NoError(t, f.disk.Rename(path, "/moved"))
		require.NoError(t, f.DeletePair(deleted.id, 0))
		advanceTime(time.Minute)
		require.NoError(t, f.disk.Rename("/moved", path))
		require.Equal(t, 1, f.runWithReopens(time.Minute))
		require.NoError(t, f.DeletePair(deleted.id, 0)) // The node collects the salvaged pair.
		require.Zero(t, f.runWithReopens(time.Minute))
		require.Empty(t, f.listFiles(f.segments.directory, segmentSuffix))
	})
}
