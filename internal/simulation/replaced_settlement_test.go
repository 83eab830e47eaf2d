package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/lab/history"
)

// requireAbsenceAfterAMissedSettlement lets D store the intent of an extension, and miss its settlement, a deletion and laterWrites.
func (s script) requireAbsenceAfterAMissedSettlement(laterWrites ...history.Operation) {
	s.advanceTime(staleReadLimit)
	b := s.storeBlob(time.Hour)
	s.advanceTime(time.Second)
	s.refuseMessages(func(m message) bool { return m.isTo("D") && m.getLookup().Intent == nil || m.isFrom("D") })
	s.requireSuccess(b, newOperation(history.Extend, admin))
	s.advanceTime(time.Second)
	s.refuseMessages(func(m message) bool { return m.isTo("D") || m.isFrom("D") })
	s.requireSuccess(b, newOperation(history.Delete, admin))
	s.requireSuccess(b, laterWrites...)
	s.advanceTime(10 * time.Second)
	s.clearFilter()
	s.advanceTime(time.Minute)
	require.Equal(s.t, http.StatusNotFound, s.reader.readBlob(b))
}

var expiringUpload = history.Operation{Kind: history.Put, Owner: admin, TTL: 20 * time.Second}

func TestMissedSettlementDelaysNo404OfALaterUpload(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) { s.requireAbsenceAfterAMissedSettlement(expiringUpload) })
}

func TestReplacedSettlementDelaysNo404OfALaterExtension(t *testing.T) {
	knownbug.ExpectFailure(t, 8601)
	runScript(t, func(_ *testing.T, s script) {
		s.requireAbsenceAfterAMissedSettlement(expiringUpload, history.Operation{Kind: history.Extend, Owner: admin, TTL: 40 * time.Second})
	})
}
