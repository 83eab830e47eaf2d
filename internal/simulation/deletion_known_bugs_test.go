package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/lab/history"
)

// requireAbsenceBesideARetiredTombstone lets the deletion of the private blob b reach only A, and reads it while B is down.
func (s script) requireAbsenceBesideARetiredTombstone(b *blobHistory) {
	s.advanceTime(5 * time.Second)
	s.refuseMessages(func(m message) bool { return m.isFrom("ABCD") || m.isWrite() && !m.isTo("A") })
	require.Equal(s.t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(history.Delete, alice)))
	s.retireWriterKey()
	s.refuseMessages(func(m message) bool { return m.isFrom("B") || m.isTo("B") })
	s.advanceTime(time.Minute)
	require.Equal(s.t, http.StatusNotFound, s.reader.readBlob(b))
}

func TestPrivateBlobIsAbsentBesideAFailedDeletionOfARetiredKey(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newPrivateOperation(history.Put, alice))
		s.requireAbsenceBesideARetiredTombstone(b)
	})
}

func TestPrivateBlobOfAnEarlierEraIsAbsentBesideAFailedDeletionOfARetiredKey(t *testing.T) {
	knownbug.ExpectFailure(t, 7632)
	runFloorScript(t, func(_ *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newPrivateOperation(history.Put, alice))
		s.waitForEras(1)
		s.requireAbsenceBesideARetiredTombstone(b)
	})
}
