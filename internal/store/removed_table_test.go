package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/knownbug"
)

func TestRecordSyncedAfterTheRemovalOfATableOrMarkerSurvivesARestart(t *testing.T) {
	knownbug.ExpectFailure(t, 172)
	for _, substring := range []string{".sst", "marker.manifest"} {
		t.Run(substring, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.syncNewRecord(blob.ID{0, 1}))
				f.stopStore()
				f.startStore() // Open writes the log to a table, and reads it.
				f.removeIndexFiles(substring)
				advanceTime(time.Minute)
				if f.getFailure() != nil { // The node reopens the store after ErrReopen.
					f.stopStore()
					f.startStore()
				}
				require.NoError(t, f.syncNewRecord(blob.ID{0, 2}))
				f.stopStore()
				f.startStore()
				entry, err := f.GetEntry(blob.ID{0, 2})
				require.NoError(t, err)
				require.NotNil(t, entry.Record)
			})
		})
	}
}
