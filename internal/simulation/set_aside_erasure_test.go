package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/cluster/importer"
)

// The files in lost+found of A stand for segments that a stalled copy has completed.
func TestDeletedPairLeavesLostFoundUnlessTheClusterHasHadALoss(t *testing.T) {
	for name, hasLoss := range map[string]bool{"intact cluster": false, "after a loss": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				if hasLoss {
					s.declareStoppedNodesLost("CD")
				}
				b, memory := s.storeBlob(0), s.getNode('A').disk.memory
				s.advanceTime(5 * time.Second)
				segments := map[string][]byte{}
				for _, path := range listAllFiles(memory, storeDirectory+"/segments") {
					content, err := durable.ReadFile(memory, path)
					require.NoError(t, err)
					segments[memory.PathBase(path)] = content
				}
				require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
				s.advanceTime(time.Minute)
				require.NoError(t, durable.CreateDirectory(memory, lostFoundDirectory))
				for name, content := range segments {
					require.NoError(t, durable.WriteFile(memory, memory.PathJoin(lostFoundDirectory, name), content))
				}
				require.NotEmpty(t, s.importLostFound('A', false))
				s.advanceTime(10 * time.Minute)
				require.Equal(t, hasLoss, s.importLostFound('A', false)[importer.Unknown] == 1)
				require.Zero(t, s.importLostFound('A', false)[importer.Deleted])
			})
		})
	}
}
