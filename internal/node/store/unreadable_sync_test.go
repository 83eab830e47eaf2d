package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
)

// Bug 7351.
func TestRetriedPairOfAReplacedSegmentSurvivesAPowerLoss(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs, content := f.storeLiveBlobs(2), f.readFirstSegment()
		for _, b := range blobs {
			f.dropUnreadablePair(b)
		}
		require.NoError(t, f.disk.Remove(f.segments.getPath(1)))
		require.NoError(t, durable.SyncDirectory(f.disk, f.segments.directory))
		f.writeFirstSegmentAt(content, 0)
		f.setInjector(nil)
		advanceTime(10 * time.Second)
		f.requireReadableBlobs(blobs)
		require.NoError(t, f.Sync())
		f.crashStore()
		f.startStore()
		f.requireReadableBlobs(blobs)
	})
}
