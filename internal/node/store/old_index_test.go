package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOldIndexKeepsThePairsOfAReusedSegmentNumber(t *testing.T) {
	for name, sizes := range map[string][]int{"larger": {4000, 4000, 4000, 4000}, "equal": {3000, 3000}, "smaller": {4000}} {
		t.Run(name, func(t *testing.T) {
			runWithMachine(t, func(t *testing.T, m *machine) {
				deleted := m.storeBlobs(2, 3000)
				m.stopStore()
				snapshot := cloneSynced(m.disk)
				m.restartWith(m.disk)
				for _, b := range deleted {
					require.NoError(t, m.DeletePair(b.id, 0))
				}
				advanceTime(time.Minute)
				m.restartWith(m.disk)
				var blobs []testBlob
				for index, size := range sizes {
					blobs = append(blobs, newTestBlob(t, testParams, 100+index, size))
					require.NoError(t, blobs[index].storePair(m.Store, 0, 0))
				}
				m.stopStore()
				require.NoError(t, m.disk.RemoveAll("/data/index"))
				_, err := vfs.Clone(snapshot, m.disk, "/data/index", "/data/index")
				require.NoError(t, err)
				m.restartWith(m.disk)
				m.requireRecency(Old)
				m.finishSync()
				advanceTime(time.Minute)
				m.requireReadableBlobs(blobs)
			})
		})
	}
}
