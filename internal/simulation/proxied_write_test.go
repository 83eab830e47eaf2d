package simulation

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
)

// sendThroughProxy sends a write as a proxy does that still waits for the response. Only if followsReservations does its
// client repeat the request after a 428, with the header that the first request lacks.
func (g *gatewayHost) sendThroughProxy(b *blobHistory, o history.Operation, followsReservations bool) int {
	return g.sendOperationWith(b, o, func(newRequest func() *http.Request) (int, *httptest.ResponseRecorder) {
		request := newRequest()
		request.Header.Set("X-Forwarded-For", "198.51.100.1")
		status, response := g.serveRequest(request)
		if status != http.StatusPreconditionRequired || !followsReservations {
			return status, response
		}
		repeated := newRequest()
		repeated.Header = request.Header.Clone()
		repeated.Header.Set("X-Reservation", "none, "+response.Header().Get("X-Reservation"))
		return g.serveRequest(repeated)
	})
}

// The client has timed out on the late write, and sent the others to another gateway, before the proxy forwards it.
func TestLateWriteBehindAProxyUndoesNoLaterWrite(t *testing.T) {
	upload, deletion := newOperation(history.Put, admin), newOperation(history.Delete, admin)
	for name, test := range map[string]struct {
		late           history.Operation
		later          []history.Operation
		expectedStatus int
	}{
		"deletion":        {deletion, []history.Operation{upload}, http.StatusOK},
		"deletion of all": {newOperation(history.DeleteAll, admin), []history.Operation{upload}, http.StatusOK},
		"upload":          {upload, []history.Operation{deletion}, http.StatusNotFound},
		"publication":     {newOperation(history.Publish, admin), []history.Operation{deletion, newPrivateOperation(history.Put, admin)}, http.StatusNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(0)
				s.requireSuccess(b, test.later...)
				test.late.BlobID = b.id.String()
				request, err := test.late.NewRequest(t.Context(), "", tokens[admin], b.content)
				require.NoError(t, err)
				request.Header.Set("Via", "1.1 proxy")
				s.reader.serveRequest(request) // No client gets the response.
				s.advanceTime(staleReadLimit)
				require.Equal(t, test.expectedStatus, s.reader.readBlob(b))
			})
		})
	}
}

func TestWaitingClientBehindAProxyRepeatsOnlyChangesOfStateAndLaterRenewals(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, upload := s.newBlob(3000), newUpload("", time.Hour)
		s.storeBlob(0)
		require.Equal(t, http.StatusCreated, s.writer.sendThroughProxy(b, upload, false))
		require.Equal(t, http.StatusCreated, s.writer.sendThroughProxy(b, newUpload("", 2*time.Hour), false))
		require.Equal(t, http.StatusOK, s.writer.sendThroughProxy(b, newOperation(history.Extend, admin), false))
		require.Equal(t, http.StatusNoContent, s.writer.sendThroughProxy(b, newOperation(history.Delete, admin), true))
		require.Equal(t, http.StatusCreated, s.writer.sendThroughProxy(b, upload, true))
		require.Equal(t, http.StatusCreated, s.writer.sendThroughProxy(b, newUpload("", 2*time.Hour), true))
		require.Equal(t, http.StatusOK, s.writer.sendThroughProxy(b, newOperation(history.Extend, admin), true))
		s.finishScript(b)
	})
}
