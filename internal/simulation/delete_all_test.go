package simulation

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/knownbug"
	"github.com/vanterra/gimbal/internal/lab/history"
)

func TestDeletionOfAnUnknownReferenceGets404AfterDeleteAll(t *testing.T) {
	knownbug.ExpectFailure(t, 437)
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		require.Equal(t, http.StatusNoContent, s.writer.sendOperation(b, newOperation(history.DeleteAll, admin)))
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		require.Equal(t, http.StatusNotFound, s.writer.sendOperation(b, newOperation(history.Delete, alice)))
	})
}
