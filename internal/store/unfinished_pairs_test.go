package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// replaceWithEmptyStore leaves a current store that has lostIndexKey.
func (m *machine) replaceWithEmptyStore() {
	m.restartWith(vfs.NewCrashableMem())
	require.Equal(m.t, Empty, m.GetRecency())
	m.finishSync()
}

func TestOwnPartialWriteIsRemovedAfterACrash(t *testing.T) {
	for restartCount := range 2 {
		t.Run(fmt.Sprintf("restarts=%d", restartCount), func(t *testing.T) {
			runWithMachine(t, func(t *testing.T, m *machine) {
				m.replaceWithEmptyStore()
				for range restartCount {
					m.restartWith(m.disk)
				}
				uploaded := newTestBlob(t, testParams, 0, 9<<20)
				require.NoError(t, m.syncNewRecord(uploaded.id))
				writer, err := m.CreatePair(uploaded.metadata, 0, 0)
				require.NoError(t, err)
				require.NoError(t, writer.WriteGroup(0, uploaded.getPairGroup(0, 0)))
				require.NoError(t, writer.SyncGroups())
				require.False(t, writer.IsComplete())
				advanceTime(time.Millisecond)
				m.restartWith(m.losePower())
				advanceTime(time.Minute)
				require.Zero(t, m.getSegmentFileBytes())
			})
		})
	}
}

func TestPartialCopyIsKeptAfterAnIndexLossAndACrash(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		blobs, content := m.storeLiveBlobs(1), m.readFirstSegment()
		m.replaceWithEmptyStore()
		m.storeLiveBlobs(1) // The same pair at the same location, which is committed and then released.
		require.NoError(t, m.DeletePair(blobs[0].id, 0))
		advanceTime(time.Minute)
		m.losePower()
		m.writeFirstSegmentAt(content[:len(content)/2], 0)
		m.startStore()
		advanceTime(time.Minute)
		m.writeFirstSegmentAt(content[len(content)/2:], len(content)/2)
		m.restartWith(m.disk)
		m.requireReadableBlobs(blobs)
	})
}
