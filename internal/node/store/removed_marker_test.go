package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 7610: the log has the format key and the segment list, and only a table has the entries.
func TestSegmentsSurviveTheRemovalOfTheManifestMarker(t *testing.T) {
	for _, substring := range []string{manifestFilePrefix, "marker.manifest"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			blobs := f.storeLiveBlobs(4)
			f.stopStore()
			f.startStore() // Open writes the log to a table.
			require.NoError(t, f.MarkFormat(LatestFormat))
			require.NoError(t, f.DeletePair(blobs[3].id, 0))
			advanceTime(time.Minute)
			f.stopStore()
			f.removeIndexFiles(substring)
			f.startStore()
			advanceTime(time.Minute)
			f.requireReadableBlobs(blobs[:3])
			require.NotEmpty(t, f.listFiles("/data/"+damagedDirectoryName, ".sst"))
		})
	}
}
