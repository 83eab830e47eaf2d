package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
)

func TestDeletionAfterDeleteAllSucceedsRepeatedly(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Hour)
		require.Equal(t, http.StatusNoContent, s.writer.sendOperation(b, newOperation(history.DeleteAll, admin)))
		for range 2 {
			require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		}
	})
}
