package simulation

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
)

func TestDeletionOfAnUnknownReferenceGets404AfterDeleteAll(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		require.Equal(t, http.StatusNoContent, s.writer.sendOperation(b, newOperation(history.DeleteAll, admin)))
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		require.Equal(t, http.StatusNotFound, s.writer.sendOperation(b, newOperation(history.Delete, alice)))
	})
}

// checkDeletionsAfterDeleteAll deletes all references twice, each time after referenceCount additions, of which D misses all.
// Deleting a reference that never existed must then get one of unknownStatuses.
func checkDeletionsAfterDeleteAll(t *testing.T, referenceCount int, unknownStatuses ...int) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		newNamedOperation := func(kind history.Kind, index int) history.Operation {
			operation := newOperation(kind, alice)
			operation.Reference = fmt.Sprint("name", index)
			return operation
		}
		for round := range 2 {
			s.refuseMessages(func(m message) bool { return m.isTo("D") || m.isFrom("D") })
			for index := range referenceCount {
				s.requireSuccess(b, newNamedOperation(history.Put, round*referenceCount+index))
			}
			s.refuseMessages(func(m message) bool { return m.isTo("A") || m.isFrom("D") })
			s.requireSuccess(b, newOperation(history.DeleteAll, admin), newOperation(history.DeleteAll, admin))
		}
		for range 2 {
			for index := range 2 * referenceCount {
				require.Equal(t, http.StatusNoContent, s.writer.sendOperation(b, newNamedOperation(history.Delete, index)))
				require.Contains(t, unknownStatuses, s.writer.sendOperation(b, newNamedOperation(history.Delete, -1-index)))
			}
			s.requireSuccess(b, newOperation(history.DeleteAll, admin))
		}
	})
}

func TestDeleteAllRemembersWhichReferencesExisted(t *testing.T) {
	checkDeletionsAfterDeleteAll(t, 5, http.StatusNotFound)
}

func TestDeleteAllForgetsNoneOfManyReferences(t *testing.T) {
	checkDeletionsAfterDeleteAll(t, 50, http.StatusNotFound, http.StatusNoContent)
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

// The signatures decide which of the two tombstones remains, so the test uses several blobs.
func TestDeleteAllKeepsItsFilterWhenRepeatedWithAnotherKey(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		blobs := make([]*blobHistory, 12)
		for index := range blobs {
			blobs[index] = s.storeBlob(0)
			s.requireSuccess(blobs[index], newOperation(history.DeleteAll, admin))
		}
		s.retireWriterKey()
		s.advanceTime(5 * time.Second)
		for _, b := range blobs {
			require.Equal(t, http.StatusNoContent, s.reader.sendOperation(b, newOperation(history.DeleteAll, admin)))
			require.Equal(t, http.StatusNotFound, s.reader.sendOperation(b, newOperation(history.Delete, alice)))
			require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
		}
	})
}
