package simulation

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// failDeletionOnlyOnA returns a blob whose upload C has missed, and whose tombstone only A has. B has the live record, and D
// denies the blob. Until the next filter, no index sync succeeds and B answers too late for a read.
func (s script) failDeletionOnlyOnA() *blobHistory {
	b := s.newBlob(3000)
	s.advanceTime(5 * time.Second)
	s.refuseMessages(func(m message) bool { return m.isFrom("ABCD") || m.isTo("C") && m.isWrite() })
	s.requireSuccess(b, newOperation(history.Put, alice))
	s.advanceTime(time.Second)
	s.refuseMessages(func(m message) bool { return m.isFrom("ABCD") || m.isWrite() && !m.isTo("A") })
	require.Equal(s.t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(history.Delete, alice)))
	s.getNode('D').lies.Store(lieAbsent)
	s.setFilter(func(m message, _ <-chan struct{}) bool {
		if m.isTo("B") {
			time.Sleep(1200 * time.Millisecond)
		}
		return !m.isFrom("ABCD")
	})
	return b
}

// After the 404, A is cut off, and D presents the deleted record again.
func (s script) requireFinalAbsence(b *blobHistory) {
	s.getNode('D').lies.Store(lieReplay)
	s.refuseMessages(func(m message) bool { return m.isFrom("A") || m.isTo("A") })
	require.NotEqual(s.t, http.StatusOK, s.writer.sendOperation(b, newOperation(history.Extend, alice)))
	s.advanceTime(staleReadLimit)
	require.NotEqual(s.t, http.StatusOK, s.reader.readBlob(b))
	s.finishScript()
	require.Equal(s.t, http.StatusNotFound, s.reader.readBlob(b))
}

func TestAbsenceThatCountsAMissedUploadIsFinal(t *testing.T) {
	for name, operation := range map[string]history.Operation{
		"read":        {Kind: history.Get},
		"addition":    newOperation(history.AddReference, bob),
		"extension":   newOperation(history.Extend, alice),
		"certificate": newOperation(history.Certify, alice),
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.failDeletionOnlyOnA()
				require.Equal(t, http.StatusNotFound, s.reader.sendOperation(b, operation))
				s.requireFinalAbsence(b)
			})
		})
	}
}

func TestAbsenceNeedsEqualRemovalsIfTheirKeyIsRetired(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.failDeletionOnlyOnA()
		s.retireWriterKey()
		s.advanceTime(time.Second)
		require.Equal(t, http.StatusServiceUnavailable, s.reader.readBlob(b))
	})
}

func TestAbsenceNeedsEqualDigestsIfTheRemovalsAreTooMany(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.advanceTime(5 * time.Second)
		s.refuseMessages(func(m message) bool { return m.isFrom("ABCD") || m.isTo("C") && m.isWrite() })
		for index := range wire.MaxRemovalCount + 1 {
			s.writer.sendOperation(b, newOperation(history.Delete, bob+"/"+strconv.Itoa(index)))
		}
		s.advanceTime(time.Second)
		s.refuseMessages(func(m message) bool { return m.isFrom("ABCD") || m.isTo("B") })
		require.Equal(t, http.StatusServiceUnavailable, s.reader.readBlob(b))
		s.finishScript()
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
	})
}

// Each node gets the writes with another delay, so no two have the same records at any time.
func TestAbsenceOfABlobWithManyChangingReferences(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		deleteReference := func(index int) {
			s.writer.sendRequest(http.MethodDelete, "/v1/blobs/"+b.id.String()+"?reference="+strconv.Itoa(index), nil, nil)
		}
		for index := range wire.MaxRemovalCount {
			deleteReference(index)
		}
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if m.isFrom(s.writer.peer.ID) && m.isTo("ABCD") {
				time.Sleep(time.Duration(m.to[0]-'A') * 25 * time.Millisecond)
			}
			return !m.isFrom("ABCD")
		})
		for index := range 100 {
			s.tasks.Go(func() {
				time.Sleep(time.Duration(index) * 17 * time.Millisecond)
				deleteReference(wire.MaxRemovalCount + index)
			})
		}
		s.advanceTime(500 * time.Millisecond)
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
		s.tasks.Wait()
	})
}
