package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/blob"
)

func TestRecordsSurviveTheRemovalOfTheManifest(t *testing.T) {
	knownbug.ExpectFailure(t, 7356)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.syncNewRecord(blob.ID{}))
		f.stopStore()
		f.startStore() // Open writes the log to a table.
		f.removeIndexFiles("/" + manifestFilePrefix)
		f.runWithReopens(time.Minute)
		f.stopStore()
		f.startStore()
		require.Equal(t, 1, f.GetRecordCount(0))
	})
}

func TestTruncatedPairLeavesLostFoundAfterItsDeletion(t *testing.T) {
	knownbug.ExpectFailure(t, 7357)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := f.storeLiveBlobs(1)[0]
		f.stopStore()
		f.editFile(f.segments.getPath(1), func(data []byte) []byte { return data[:len(data)-1] })
		f.startStore()
		_, err := f.MergeRecords(newTestRecord(b.id, 1, 0))
		require.NoError(t, err)
		require.NoError(t, f.DeletePair(b.id, 0))
		advanceTime(10 * time.Minute)
		require.False(t, f.hasContentInLostFound(b))
	})
}
