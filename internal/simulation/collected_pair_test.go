package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// storeBlobWithoutD returns a blob with pairs on A, B and C. No pair is copied or rebuilt until the next filter.
func (s script) storeBlobWithoutD() *blobHistory {
	b := s.newBlob(3000)
	s.advanceTime(5 * time.Second)
	s.refuseMessages(func(m message) bool { return m.isTransfer() || m.isTo("D") && m.isWrite() })
	s.requireSuccess(b, newOperation(history.Put, alice))
	return b
}

// replaceCAndWipeA gives the slot of C to E while C is unreachable, and then lets C release it. A loses its disk before
// any pair is copied or rebuilt.
func (s script) replaceCAndWipeA() {
	s.refuseMessages(func(m message) bool { return m.isTransfer() || m.isFrom("C") || m.isTo("C") })
	s.moveSlots("C", "E")
	s.advanceTime(10 * time.Second)
	s.advanceEpoch()
	s.refuseMessages(message.isTransfer)
	s.advanceTime(time.Minute)
	s.wipeNode('A')
	s.clearFilter()
	s.advanceTime(5 * time.Minute)
}

func TestBlobSurvivesAMissedUploadAHandoverAndADiskLoss(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) {
		b := s.storeBlobWithoutD()
		s.replaceCAndWipeA()
		s.finishScript(b)
	})
}

// The deletion reaches only C, whose index no other node reads afterwards. It may take effect or not, but not in part.
func TestFailedDeletionOnAFormerOwnerLeavesNoLostBlob(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlobWithoutD()
		s.refuseMessages(func(m message) bool {
			return m.isTransfer() || m.isFrom("C") || m.isFrom("ABD") && m.isTo("C") || m.isWrite() && !m.isTo("C")
		})
		require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(history.Delete, alice)))
		s.replaceCAndWipeA()
		require.Contains(t, []int{http.StatusOK, http.StatusNotFound}, s.reader.readBlob(b))
		s.finishScript()
	})
}

// The deletion reaches only E, which has taken over the slot of C and has not yet copied its pair.
func TestFailedDeletionOnANewOwnerReleasesNoPair(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlobWithoutD()
		s.moveSlots("C", "E")
		s.advanceTime(10 * time.Second)
		s.refuseMessages(func(m message) bool {
			return m.isTransfer() || m.isTo("E") && m.method == wire.MethodListRecords || m.isWrite() && !m.isTo("E")
		})
		require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(history.Delete, alice)))
		s.advanceTime(time.Minute)
		require.True(t, s.holdsPair('C', b))
		s.clearFilter()
		s.advanceTime(2 * time.Minute)
		require.False(t, s.holdsPair('C', b), "the tombstone has spread")
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
		s.finishScript()
	})
}
