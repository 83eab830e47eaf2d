package store

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestRecordSyncedAfterTheRemovalOfATableOrMarkerSurvivesARestart(t *testing.T) {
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

func TestRemovedTablesAndMarkersAreRestored(t *testing.T) {
	for _, substring := range []string{".sst", "marker.manifest", "marker.format-version"} {
		for _, nextEvent := range []string{"maintenance", "close"} {
			t.Run(substring+"/"+nextEvent, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					// One table is older than Open, and one is newer.
					for index := range byte(2) {
						f.stopStore()
						f.startStore()
						require.NoError(t, f.syncNewRecord(blob.ID{0, index}))
						require.NoError(t, f.index.db.Flush())
					}
					advanceTime(maintenanceInterval / 2)
					f.removeIndexFiles(substring)
					if nextEvent == "close" {
						f.stopStore()
					} else {
						require.Zero(t, f.runWithReopens(maintenanceInterval))
					}
					f.crashStore()
					f.startStore()
					require.Equal(t, 2, f.GetRecordCount(0))
				})
			})
		}
	}
}

func TestCompactedTablesAreNotRestored(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for generation := range uint32(3) {
			_, err := f.MergeRecords(newTestRecord(blob.ID{}, 2*generation, blob.NoExpiry))
			require.NoError(t, err)
			require.NoError(t, f.Sync())
			require.NoError(t, f.index.db.Flush())
		}
		require.NoError(t, f.index.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		require.Zero(t, f.runWithReopens(time.Minute))
		require.Len(t, f.listFiles("/data/index", ".sst"), 1)
	})
}

func TestTableThatCannotBeRestoredRequiresReopen(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.fillIndex()
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, ".sst") {
				return syscall.ENOSPC
			}
			return nil
		})
		f.removeIndexFiles(".sst")
		advanceTime(maintenanceInterval)
		require.ErrorIs(t, f.Sync(), ErrReopen)
	})
}
