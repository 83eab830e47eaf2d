package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// failAddition leaves an open intent of reference, whose record no node gets.
func (s script) failAddition(b *blobHistory, reference string) {
	s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit })
	require.Equal(s.t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(history.AddReference, reference)))
	s.clearFilter()
}

func TestCancelledAdditionKeepsTheFallbackToTheLegacyReference(t *testing.T) {
	runFormat1Script(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Hour)
		s.activateLatestFormat()
		s.advanceTime(staleReadLimit)
		s.failAddition(b, admin)
		require.Equal(t, http.StatusOK, s.reader.extendBlob(b, 2*time.Hour))
		require.Equal(t, http.StatusOK, s.reader.sendOperation(b, newOperation(history.Certify, admin)))
		for range 2 {
			require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
			require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
		}
		require.Equal(t, http.StatusNotFound, s.reader.extendBlob(b, time.Hour))
	})
}

// The record spreads after the other owners have collected their pairs and handed their slots over.
func TestFailedWriteThatSpreadsAfterAHandoverIsNoLoss(t *testing.T) {
	runForWritesWithAPrecondition(t, func(t *testing.T, s script, kind history.Kind) {
		b, _ := s.failWrite(kind, "A")
		s.advanceTime(2 * time.Minute)
		s.applyChange(control.Change{Drain: getNodeIDs("BCD"), Activate: getNodeIDs("EFG"), IsForced: true})
		s.advanceTime(5 * time.Minute)
		s.advanceEpoch()
		s.advanceTime(5 * time.Minute)
		require.False(t, s.holdsPair('B', b) || s.holdsPair('E', b))
		s.clearFilter()
		s.advanceTime(30 * time.Second)
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit+5*time.Second))
		s.finishScript()
	})
}

func TestFailedAdditionsOfOneBlobAreCancelledConcurrently(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		for index := range 10 {
			s.failAddition(b, fmt.Sprint(bob, "/name", index))
		}
		s.refuseMessages(func(m message) bool { return m.isTo("A") || m.isFrom("A") })
		require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit+20*time.Second))
	})
}
