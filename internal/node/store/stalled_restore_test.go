package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSegmentSurvivesAStallOfItsRestore(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(3)
		content, path := f.readFirstSegment(), f.segments.getPath(1)
		require.NoError(t, f.disk.Remove(path))
		advanceTime(time.Minute)
		require.Zero(t, f.GetUsage().PairCount)

		file, err := f.disk.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		for _, chunk := range [][]byte{content[:len(content)/2], content[len(content)/2:]} {
			_, err = file.Write(chunk)
			require.NoError(t, err)
			advanceTime(time.Minute)
			if f.getFailure() != nil { // The node reopens the store after ErrReopen.
				f.stopStore()
				f.startStore()
			}
			advanceTime(time.Minute)
		}
		require.NoError(t, file.Close())
		f.stopStore()
		f.startStore()
		f.requireReadableBlobs(blobs)
	})
}
