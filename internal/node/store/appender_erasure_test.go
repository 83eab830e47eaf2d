package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 7350.
func TestGarbageIsErasedWhileItsAppenderIsOpen(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		appender := f.NewPairAppender()
		defer appender.Close()
		kept, deleted := newTestBlob(t, testParams, 0, 5000), newTestBlob(t, testParams, 1, 5000)
		discarded, buffered := newTestBlob(t, testParams, 2, 5<<20), newTestBlob(t, testParams, 3, 5000)
		require.Greater(t, len(discarded.pairGroups), 1)
		for _, b := range []testBlob{kept, deleted} {
			require.NoError(t, b.appendGroups(appender, 0, 0, 0, len(b.pairGroups)))
		}
		require.NoError(t, commitBatch(appender))
		require.NoError(t, discarded.appendGroups(appender, 0, 0, 0, 1))
		require.NoError(t, buffered.appendGroups(appender, 0, 0, 0, 1))
		require.True(t, deleted.hasContent(t, f.Store))

		require.NoError(t, f.DeletePair(deleted.id, 0))
		advanceTime(time.Minute)
		require.False(t, deleted.hasContent(t, f.Store), "deleted pair")

		// The end of the discarded pair was still in the appender's buffer during that erasure.
		require.NoError(t, commitBatch(appender))
		advanceTime(time.Minute)
		require.False(t, discarded.hasContent(t, f.Store), "discarded pair")
		f.requireReadableBlobs([]testBlob{kept, buffered})
	})
}
