package simulation

import (
	"net/http"
	"net/http/httptest"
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

func TestDeletionAfterDeleteAllReportsNoEarlierEffect(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.requireSuccess(b, newOperation(history.DeleteAll, admin))
		s.writer.sendOperationWith(b, newOperation(history.Delete, admin), func(newRequest func() *http.Request) (int, *httptest.ResponseRecorder) {
			for names := "none"; ; {
				request := newRequest()
				request.Header.Set("X-Reservation", names)
				status, response := s.writer.serveRequest(request)
				if status == http.StatusNoContent {
					return status, response
				}
				require.Contains(t, response.Body.String(), "reservation_required")
				names += ", " + response.Header().Get("X-Reservation")
			}
		})
	})
}
