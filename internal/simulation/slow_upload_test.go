package simulation

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
)

func TestSlowUploadFinishesBesideSteadyDeletions(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		var isFinished atomic.Bool
		defer isFinished.Store(true) // A violation ends the test early.
		s.tasks.Go(func() {
			for ; !isFinished.Load(); time.Sleep(500 * time.Millisecond) {
				s.writer.sendOperation(b, history.Operation{Kind: history.Delete, Owner: admin})
			}
		})
		status := s.writer.sendWithReservations(b, newUpload("", 0), 6*time.Second)
		isFinished.Store(true)
		s.tasks.Wait()
		require.Equal(t, http.StatusCreated, status)
	})
}
