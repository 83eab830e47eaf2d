package simulation

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
)

func TestSlowUploadFinishesBesideSteadyDeletions(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		defer s.startSteadyDeletions(b)()
		require.Equal(t, http.StatusCreated, s.writer.sendWithReservations(b, newUpload("", 0), 6*time.Second))
	})
}

func TestUploadThatOutlastsItsReservationsHasNoEffectUntilTheDeletionsStop(t *testing.T) {
	const requestDelay = 12 * time.Second
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		stopDeletions := s.startSteadyDeletions(b)
		defer stopDeletions()
		status := s.writer.sendOperationWith(b, newUpload("", 0), func(newRequest func() *http.Request) (int, *httptest.ResponseRecorder) {
			status, _ := s.writer.serveWithReservations(newRequest, requestDelay)
			require.Equal(t, http.StatusPreconditionRequired, status)
			stopDeletions()
			require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
			return s.writer.serveWithReservations(newRequest, requestDelay)
		})
		require.Equal(t, http.StatusCreated, status)
	})
}

// startSteadyDeletions deletes b now, and every 500 ms until stopDeletions is called.
func (s script) startSteadyDeletions(b *blobHistory) (stopDeletions func()) {
	require.Equal(s.t, http.StatusNoContent, s.writer.deleteBlob(b))
	var isStopped atomic.Bool
	s.tasks.Go(func() {
		for ; !isStopped.Load(); time.Sleep(500 * time.Millisecond) {
			s.writer.sendOperation(b, history.Operation{Kind: history.Delete, Owner: admin})
		}
	})
	return func() {
		isStopped.Store(true)
		s.tasks.Wait()
	}
}
