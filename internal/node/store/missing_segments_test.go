package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func TestSegmentThatReturnsToARunningStoreIsSalvagedAndErased(t *testing.T) {
	knownbug.ExpectFailure(t, 255)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs, path := f.storeLiveBlobs(1), f.segments.getPath(1)
		require.NoError(t, f.disk.Rename(path, "/moved"))
		advanceTime(time.Minute)
		require.Zero(t, f.GetUsage().PairCount)
		require.NoError(t, f.disk.Rename("/moved", path))
		advanceTime(2 * probeInterval)
		require.ErrorIs(t, f.Sync(), ErrReopen)

		f.stopStore()
		f.startStore()
		advanceTime(time.Minute)
		f.requireReadableBlobs(blobs)
		require.NoError(t, f.DeletePair(blobs[0].id, 0))
		advanceTime(time.Minute)
		require.Zero(t, f.getSegmentFileBytes())
	})
}
