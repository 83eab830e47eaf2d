package simulation

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/upload"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/transport/presence"
)

// The client's round trip exceeds the time for which the uploads of another gateway yield to its first reservation.
func TestDistantClientDoesNotExhaustItsConfirmations(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, confirmationCount := s.storeBlob(0), 0
		var isFinished atomic.Bool
		s.tasks.Go(func() {
			for ; !isFinished.Load(); time.Sleep(50 * time.Millisecond) {
				s.reader.putBlob(b, 0)
			}
		})
		target := upload.Target{ID: b.id, Reference: blob.Reference{Owner: admin}, ConfirmCaller: func(context.Context) error {
			if confirmationCount++; confirmationCount > presence.MaxConfirmationCount {
				return presence.ErrUnconfirmed
			}
			time.Sleep(1500 * time.Millisecond)
			return nil
		}}
		var err error
		s.writer.sendOperationWith(b, newOperation(history.Delete, admin), func(func() *http.Request) (int, *httptest.ResponseRecorder) {
			_, err = s.writer.uploader.Load().Delete(t.Context(), target)
			return http.StatusNoContent, httptest.NewRecorder()
		})
		isFinished.Store(true)
		s.tasks.Wait()
		require.NoError(t, err)
	})
}
