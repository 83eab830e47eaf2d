package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/knownbug"
)

func TestDeletedContentLeavesASegmentOverwrittenWithAnOlderCopy(t *testing.T) {
	knownbug.ExpectFailure(t, 260)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		deleted := f.storeBlobs(10, 4096)[5]
		backup := f.readFirstSegment()
		require.NoError(t, f.DeletePair(deleted.id, 0))
		advanceTime(2 * erasedBytesSaveInterval)
		require.False(t, deleted.hasContent(t, f.Store), "before the restore")
		f.stopStore()
		file, err := f.disk.OpenReadWrite(f.segments.getPath(1), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(backup, 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		f.startStore()
		advanceTime(15 * time.Minute)
		require.False(t, deleted.hasContent(t, f.Store), "after the restore")
	})
}
