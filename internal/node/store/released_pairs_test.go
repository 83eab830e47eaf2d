package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// Bug 7943. The node has released both pairs and has no record of them. The second one is truncated.
func TestReleasedPairThatAwaitedItsErasureAtARestartLeavesLostFound(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(2, 3000)
		f.restartWithTruncatedSegment(blobs[0])
		require.ElementsMatch(t, []blob.ID{blobs[0].id, blobs[1].id}, f.ListSetAsideBlobs())
		for _, released := range blobs {
			require.True(t, f.hasContentInLostFound(released), "the lack of a record shows no deletion")
			f.SetEndedBlobs(map[blob.ID]Digest{released.id: {}})
			advanceTime(2 * time.Minute)
			require.False(t, f.hasContentInLostFound(released))
		}
		require.Empty(t, f.ListSetAsideBlobs())
	})
}

func TestRecordThatFollowsTheOwnersConfirmationKeepsAPairInLostFound(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		released := f.storeBlobs(2, 3000)[0]
		f.restartWithTruncatedSegment(released)
		_, err := f.MergeRecords(newTestRecord(released.id, 3, blob.NoExpiry))
		require.NoError(t, err)
		f.SetEndedBlobs(map[blob.ID]Digest{released.id: {}})
		advanceTime(2 * time.Minute)
		require.True(t, f.hasContentInLostFound(released))
	})
}
