package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/lab/history"
)

func TestPrivateBlobIsAbsentBesideAFailedDeletionOfARetiredKey(t *testing.T) {
	knownbug.ExpectFailure(t, 7632)
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newPrivateOperation(history.Put, alice))
		s.advanceTime(5 * time.Second)
		s.refuseMessages(func(m message) bool { return m.isFrom("ABCD") || m.isWrite() && !m.isTo("A") })
		require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(history.Delete, alice)))
		s.retireWriterKey()
		s.refuseMessages(func(m message) bool { return m.isFrom("B") || m.isTo("B") })
		s.advanceTime(time.Minute)
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
	})
}
