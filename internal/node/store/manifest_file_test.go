package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// Bug 7356. The empty substring selects every file of the index.
func TestRecordsSurviveTheRemovalOfTheManifest(t *testing.T) {
	for _, substring := range []string{manifestFilePrefix, ""} {
		for _, nextEvent := range []string{"flush", "maintenance", "close"} {
			t.Run(substring+"/"+nextEvent, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					require.NoError(t, f.syncNewRecord(blob.ID{0, 1}))
					f.stopStore()
					f.startStore() // Open writes the log to a table.
					require.NoError(t, f.syncNewRecord(blob.ID{0, 2}))
					f.removeIndexFiles(substring)
					expectedCount := 2
					switch nextEvent {
					case "flush": // The copy must get Pebble's later writes, and can be removed too.
						for index := range byte(2) {
							require.NoError(t, f.syncNewRecord(blob.ID{0, 3, index}))
							require.NoError(t, f.index.db.Flush())
							f.removeIndexFiles(substring)
							expectedCount++
						}
						fallthrough
					case "maintenance":
						require.Zero(t, f.runWithReopens(2*maintenanceInterval+time.Second))
					case "close":
						f.stopStore()
					}
					f.crashStore()
					f.startStore()
					require.Equal(t, expectedCount, f.GetRecordCount(0))
				})
			})
		}
	}
}

func TestRemovedManifestIsRestoredAfterAWriteError(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.syncNewRecord(blob.ID{0, 1}))
		var failureCount atomic.Int32
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, manifestFilePrefix) && failureCount.Add(1) <= 3 {
				return syscall.EIO
			}
			return nil
		})
		f.removeIndexFiles(manifestFilePrefix)
		require.Zero(t, f.runWithReopens(time.Minute))
		require.Greater(t, failureCount.Load(), int32(3))
		f.crashStore()
		f.startStore()
		require.Equal(t, 1, f.GetRecordCount(0))
	})
}
