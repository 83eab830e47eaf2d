package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/knownbug"
)

func TestPairDeletedWhileItsSegmentIsMissingIsErasedAfterItsReturn(t *testing.T) {
	knownbug.ExpectFailure(t, 260)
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
