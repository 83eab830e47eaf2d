package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// The first tombstone reaches only A and B. Its 404 is followed by an upload, and only then by the deletion's next attempt.
func TestFloorRule2DeletionOfAllReferencesSparesALaterUpload(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b, status, isUploaded := s.storeBlob(0), 0, make(chan struct{})
		s.advanceTime(time.Until(s.getStatus().NextEraTime) - 3*time.Second)
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if reservation := m.getLookup().Reservation; reservation != nil && reservation.Reference == blob.AllReferences && reservation.GetRank().GetEra() > 0 {
				<-isUploaded
			}
			request, isCommit := decodeIf[wire.CommitRequest](m.method == wire.MethodCommit, m.header)
			return !isCommit || request.Record.GetRank().GetEra() > 0 || m.isTo("AB")
		})
		s.tasks.Go(func() { status = s.writer.sendOperation(b, newOperation(history.DeleteAll, admin)) })
		s.waitForEras(1)
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
		uploadStatus := s.reader.sendOperation(b, newOperation(history.Put, alice))
		close(isUploaded)
		s.tasks.Wait()
		require.Equal(t, []int{http.StatusCreated, http.StatusServiceUnavailable}, []int{uploadStatus, status})
		s.finishScript(b)
	})
}
