package simulation

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
)

// Bug 8002. The gateway still remembers its tombstone, which is ahead of the era that follows the loss.
func TestGatewayServesAnUploadAfterALossBesideItsEarlierDeletion(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(100)
		for range blob.RanksPerEra/3 + 1 {
			s.requireSuccess(b, newOperation(history.Put, admin), newOperation(history.Delete, admin))
			s.forgetHistory(b)
		}
		s.swapDisks(newEmptyDisks("ABCD"))
		s.applyChange(control.Change{DeclareLost: getNodeIDs("ABCD")})
		s.requireSettled()
		s.mutex.Lock()
		b.sent = nil
		s.mutex.Unlock()
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, 0))
		require.Equal(t, http.StatusOK, s.writer.readBlob(b))
	})
}
