package simulation

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/control"
)

// readSegments returns the content of each segment file by its path.
func (d *disk) readSegments(t *testing.T) map[string][]byte {
	contents := map[string][]byte{}
	for _, path := range listFiles(d.memory, "/") {
		if strings.HasSuffix(path, ".segment") {
			content, err := durable.ReadFile(d.memory, path)
			require.NoError(t, err)
			contents[path] = content
		}
	}
	return contents
}

func TestNodeErasesDeletedContentInAnOlderCopyOfASegment(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		deleted, kept, n := s.storeBlob(0), s.storeBlob(0), s.getNode('A')
		hasDeletedPair := func() bool {
			for _, content := range n.disk.readSegments(t) {
				if bytes.Contains(content, deleted.id[:]) {
					return true
				}
			}
			return false
		}
		s.advanceTime(time.Second)
		backup := n.disk.readSegments(t)
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(deleted))
		s.advanceTime(3 * time.Minute)
		require.False(t, hasDeletedPair(), "before the restore")

		n.process.Load().cleanups[0]() // closes the store, as SIGTERM does
		n.stop()
		for path, content := range backup {
			require.NoError(t, durable.WriteFile(n.disk.memory, path, content))
		}
		require.True(t, hasDeletedPair(), "in the restored file")
		n.start()
		s.advanceTime(3 * time.Minute)
		require.False(t, hasDeletedPair(), "after the restore")
		require.True(t, s.holdsPair('A', kept))
	})
}

func TestDrainEndsDespiteAZeroedPairOfALostBlob(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) {
		s.storeDamagedBlob("ABC")
		s.moveSlots("A", "E")
		s.advanceTime(5 * time.Minute)
		s.advanceEpoch()
		s.waitForState('A', control.NodeStandby)
	})
}

func TestDeletionOfALostBlobEndsTheDrainOfItsZeroedPair(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		lost := s.storeDamagedBlob("ABC")
		s.moveSlots("A", "E")
		s.advanceTime(time.Minute)
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(lost))
		s.advanceTime(time.Minute)
		s.advanceEpoch()
		s.waitForState('A', control.NodeStandby)
	})
}
