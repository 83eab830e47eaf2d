package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func TestStaleNodeReportsNoLossOfADeletedBlobFromBeforeTheUpgrade(t *testing.T) {
	knownbug.ExpectFailure(t, 8780)
	runFormat1Script(t, func(_ *testing.T, s script) {
		b := s.storeBlobs(1)[0]
		s.activateLatestFormat()
		s.advanceTime(time.Minute)
		s.deleteBesideStaleNode(b)
	})
}

func TestStaleNodeReportsNoLossOfADeletedBlobFromAfterTheUpgrade(t *testing.T) {
	runFormat1Script(t, func(_ *testing.T, s script) {
		s.activateLatestFormat()
		s.advanceTime(time.Minute)
		s.deleteBesideStaleNode(s.storeBlobs(1)[0])
	})
}

// deleteBesideStaleNode deletes b while A lacks its pair, and can request pairs but not sync its index. It forbids reports of a loss.
func (s script) deleteBesideStaleNode(b *blobHistory) {
	s.forbidsLossReports.Store(true)
	s.refuseMessages(message.isTransfer)
	s.wipeNode('A')
	s.advanceTime(10 * time.Second)
	isUpdateOfA := func(m message) bool { return m.isTo("A") || m.isFrom("A") && !m.isTransfer() }
	s.refuseMessages(func(m message) bool { return isUpdateOfA(m) || m.isTransfer() })
	require.Equal(s.t, http.StatusNoContent, s.writer.deleteBlob(b))
	s.advanceTime(time.Minute)
	s.refuseMessages(isUpdateOfA)
	s.advanceTime(time.Minute)
	s.getNode('D').stop()
	s.advanceTime(2 * time.Minute)
	s.finishScript()
}
