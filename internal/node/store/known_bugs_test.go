package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func TestPairThatAwaitedItsErasureAtARestartLeavesLostFound(t *testing.T) {
	knownbug.ExpectFailure(t, 7943)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(2)
		_, err := f.MergeRecords(newTestRecord(blobs[0].id, 1, 0))
		require.NoError(t, err)
		require.NoError(t, f.DeletePair(blobs[0].id, 0))
		require.NoError(t, f.Sync())
		f.crashStore()
		f.editFile(f.segments.getPath(1), func(data []byte) []byte { return data[:len(data)-1] })
		f.startStore()
		advanceTime(10 * time.Minute)
		require.False(t, f.hasContentInLostFound(blobs[0]))
	})
}
