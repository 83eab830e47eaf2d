package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncThatFindsItsSegmentRemovedReportsTheEarlierPairs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		earlier := f.storeLiveBlobs(1)[0]
		advanceTime(2 * scrubStartDelay)
		require.NoError(t, f.disk.Remove(f.segments.getPath(1)))
		require.Error(t, newTestBlob(t, testParams, 1, 3000).storePair(f.Store, 0, 0))
		advanceTime(30 * time.Second)
		_, wasReported := f.lostPairs.Load(earlier.id)
		require.True(t, wasReported, "OnPairLost was not called for blob %s", earlier.id)
	})
}
