package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/cluster/importer"
)

// saveSegments returns a function that writes the present segments of a node to its lost+found. They stand for segments that a
// stalled copy has completed.
func (s script) saveSegments(node rune) (restoreSegments func()) {
	s.advanceTime(5 * time.Second)
	memory, segments := s.getNode(node).disk.memory, map[string][]byte{}
	for _, path := range listAllFiles(memory, storeDirectory+"/segments") {
		content, err := durable.ReadFile(memory, path)
		require.NoError(s.t, err)
		segments[memory.PathBase(path)] = content
	}
	return func() {
		require.NoError(s.t, durable.CreateDirectory(memory, lostFoundDirectory))
		for name, content := range segments {
			require.NoError(s.t, durable.WriteFile(memory, memory.PathJoin(lostFoundDirectory, name), content))
		}
	}
}

func TestDeletedPairLeavesLostFoundUnlessTheClusterHasHadALoss(t *testing.T) {
	for name, hasLoss := range map[string]bool{"intact cluster": false, "after a loss": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				if hasLoss {
					s.declareStoppedNodesLost("CD")
				}
				b := s.storeBlob(0)
				restoreSegments := s.saveSegments('A')
				require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
				s.advanceTime(time.Minute)
				restoreSegments()
				require.NotEmpty(t, s.importLostFound('A', false))
				s.advanceTime(10 * time.Minute)
				require.Equal(t, hasLoss, s.importLostFound('A', false)[importer.Unknown] == 1)
				require.Zero(t, s.importLostFound('A', false)[importer.Deleted])
			})
		})
	}
}
