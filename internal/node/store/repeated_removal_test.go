package store

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// Bug 8001. Each case removes a file just before an operation on it, once.
func TestRecordsSurviveTheRemovalOfAFileThatIsBeingWritten(t *testing.T) {
	for name, test := range map[string]struct {
		// firstRemoved selects the files that are removed beforehand.
		firstRemoved, pathSuffix string
		kind                     errorfs.OpKind
	}{
		"new table":         {".log", ".sst", errorfs.OpFileSyncData},
		"copy of a table":   {".sst", ".sst.tmp", errorfs.OpFileSync},
		"restored manifest": {manifestFilePrefix, "", errorfs.OpStat},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.syncNewRecord(blob.ID{0, 1}))
				require.NoError(t, f.index.db.Flush())
				require.NoError(t, f.syncNewRecord(blob.ID{0, 2}))
				f.removeIndexFiles(test.firstRemoved)
				var isRemoved atomic.Bool
				f.setInjector(func(op errorfs.Op) error {
					isSelected := op.Kind == test.kind && strings.HasSuffix(op.Path, test.pathSuffix) &&
						(test.pathSuffix != "" || isManifest(op.Path))
					if _, err := f.disk.Stat(op.Path); isSelected && err == nil && !isRemoved.Swap(true) {
						assert.NoError(t, f.disk.Remove(op.Path))
					}
					return nil
				})
				require.Zero(t, f.runWithReopens(3*maintenanceInterval))
				require.True(t, isRemoved.Load())
				f.crashStore()
				f.startStore()
				require.Equal(t, 2, f.GetRecordCount(0))
			})
		})
	}
}
