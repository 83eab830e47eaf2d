package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func (m *machine) replaceWithEmptyStore() {
	m.restartWith(vfs.NewCrashableMem())
	require.Equal(m.t, Empty, m.GetRecency())
	m.finishSync()
}

// writePartialPair leaves the first group of a larger pair durable in a new segment.
func (m *machine) writePartialPair() {
	uploaded := newTestBlob(m.t, testParams, 0, 9<<20)
	require.NoError(m.t, m.syncNewRecord(uploaded.id))
	writer, err := m.CreatePair(uploaded.metadata, 0, 0)
	require.NoError(m.t, err)
	require.NoError(m.t, writer.WriteGroup(0, uploaded.getPairGroup(0, 0)))
	require.NoError(m.t, writer.SyncGroups())
	require.False(m.t, writer.IsComplete())
	advanceTime(time.Millisecond)
}

func TestOwnPartialWriteIsRemovedAfterACrash(t *testing.T) {
	for restartCount := range 2 {
		t.Run(fmt.Sprintf("restarts=%d", restartCount), func(t *testing.T) {
			runWithMachine(t, func(t *testing.T, m *machine) {
				m.replaceWithEmptyStore()
				for range restartCount {
					m.restartWith(m.disk)
				}
				m.writePartialPair()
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
		m.storeLiveBlobs(1)
		require.NoError(t, m.DeletePair(blobs[0].id, 0))
		advanceTime(time.Minute)
		m.losePower()
		copied := m.startCopy(content[:len(content)/2])
		m.startStore()
		advanceTime(time.Minute)
		m.finishCopy(copied, content)
		advanceTime(time.Minute)
		m.requireImportableBlobs(blobs)
	})
}

func TestOwnPartialWriteIsRemovedAfterACrashAndAnImmediateRestart(t *testing.T) {
	runWithMachine(t, func(t *testing.T, m *machine) {
		m.replaceWithEmptyStore()
		m.writePartialPair()
		m.restartWith(m.losePower())
		m.restartWith(m.disk)
		advanceTime(time.Minute)
		require.Zero(t, m.getSegmentFileBytes())
	})
}
