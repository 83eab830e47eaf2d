package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/cluster/importer"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// setAsideErasureTime covers the scan of a new file in lost+found, a confirmation and the erasure.
const setAsideErasureTime = 10 * time.Minute

// releaseSlotOfA leaves A without a role and an index, and with its former pairs in lost+found.
func (s script) releaseSlotOfA(successor string) {
	restoreSegments := s.saveSegments('A')
	s.moveSlots("A", successor)
	s.waitForState('A', control.NodeStandby)
	s.advanceTime(30 * time.Second)
	require.Empty(s.t, s.auditDisks()["A"].entries)
	restoreSegments()
}

// Bug 7943. B calls every blob ended. No owner has a live record or a tombstone of the failed upload.
func TestOnlyTheDeletedPairOfAReleasedSlotLeavesLostFound(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		deleted, live, shared, failed := s.storeBlob(0), s.storeBlob(0), s.newBlob(3000), s.newBlob(3000)
		s.requireSuccess(shared, newOperation(history.Put, alice), newOperation(history.Put, bob), newOperation(history.Delete, bob))
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit })
		require.Equal(t, http.StatusServiceUnavailable, s.writer.putBlob(failed, 0))
		s.releaseSlotOfA("E")
		require.Equal(t, outcomeCounts{importer.Present: 3, importer.Unknown: 1}, s.importLostFound('A', false))
		s.clearFilter()
		s.getNode('B').lies.Store(lieFalseConfirm)
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(deleted))
		s.advanceTime(setAsideErasureTime)
		require.Equal(t, outcomeCounts{importer.Present: 2, importer.Unknown: 1}, s.importLostFound('A', false))
		s.finishScript(live, shared)
	})
}

func TestDeletedPairOfAReleasedSlotStaysInLostFoundUntilAQuorumAnswers(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.releaseSlotOfA("E")
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodCheckEndedBlobs && m.isTo("BC") })
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		s.advanceTime(setAsideErasureTime)
		require.Equal(t, outcomeCounts{importer.Deleted: 1}, s.importLostFound('A', false))
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodCheckEndedBlobs && m.isTo("B") })
		s.advanceTime(3 * time.Minute)
		require.Empty(t, s.importLostFound('A', false))
	})
}

func TestOnlyADeletionOfAllReferencesErasesInLostFoundAfterALoss(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.declareStoppedNodesLost("CD")
		b := s.storeBlob(0)
		s.releaseSlotOfA("G")
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		s.advanceTime(setAsideErasureTime)
		require.Equal(t, outcomeCounts{importer.Unknown: 1}, s.importLostFound('A', false))
		s.requireSuccess(b, newOperation(history.Put, alice), newOperation(history.DeleteAll, admin))
		s.advanceTime(3 * time.Minute)
		require.Empty(t, s.importLostFound('A', false))
	})
}

// The blob has had no other reference, but the indexes would be the same if the loss had taken one.
func TestPairOfADeletedReferenceLeavesLostFoundAfterALoss(t *testing.T) {
	knownbug.ExpectFailure(t, 7943)
	runScript(t, func(t *testing.T, s script) {
		s.declareStoppedNodesLost("CD")
		b := s.storeBlob(0)
		s.releaseSlotOfA("G")
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		s.advanceTime(setAsideErasureTime)
		require.Empty(t, s.importLostFound('A', false))
	})
}
