package store

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
)

func (f *fixture) removeIndexFiles(substring string) {
	for _, path := range f.listFiles("/data/index", "") {
		if strings.Contains(path, substring) {
			require.NoError(f.t, f.disk.Remove(path))
		}
	}
	require.NoError(f.t, durable.SyncDirectory(f.disk, "/data/index"))
}

func (f *fixture) syncNewRecord(id blob.ID) error {
	_, err := f.MergeRecords(newTestRecord(id, 0, blob.NoExpiry))
	require.NoError(f.t, err)
	return f.Sync()
}

func TestRecordsSurviveTheRemovalOfTheLog(t *testing.T) {
	for _, nextEvent := range []string{"sync", "maintenance", "close"} {
		t.Run(nextEvent, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.syncNewRecord(blob.ID{0, 1}))
				advanceTime(maintenanceInterval / 2)
				f.removeIndexFiles(".log")
				expectedCount := 1
				switch nextEvent {
				case "sync":
					require.NoError(t, f.syncNewRecord(blob.ID{0, 2}))
					expectedCount++
				case "maintenance":
					advanceTime(maintenanceInterval)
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

func TestRemovedIndexDirectoryEndsSyncsAndRequiresReopen(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.disk.RemoveAll("/data/index"))
		require.Error(t, f.syncNewRecord(blob.ID{}))
		require.ErrorIs(t, <-f.runResult, ErrReopen)
		f.stopStore()
		f.startStore()
		require.NoError(t, f.syncNewRecord(blob.ID{}))
	})
}
