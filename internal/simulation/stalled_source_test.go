package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestSourceRegainsQueuedRepairsAfterALongOutage(t *testing.T) {
	t.Parallel()
	runWorld(t, newLeanScriptConfig(), func(w *world) {
		s := newScript(w)
		s.storeLargeBlobs(60, 400_000)
		s.network.SetDownlinkRate("E", 200_000)
		repairRequestCount := s.countMessages(message.isRepairRequest)
		s.moveSlots("A", "E")
		s.advanceTime(3 * time.Second)
		s.getNode('A').stop()
		s.advanceTime(40 * time.Second)
		require.Positive(s.t, repairRequestCount.Load(), "repair requests during the outage")
		s.getNode('A').start()
		copyRequestCount := s.countMessages(func(m message) bool { return m.method == wire.MethodGetGroups })
		s.waitUntil(5*time.Minute, s.checkSettled)
		require.Equal(s.t, control.NodeActive, s.getNodeState('E'))
		require.Greater(s.t, copyRequestCount.Load(), int64(20), "copy requests after the outage")
	})
}

func TestSourceThatSendsHeartbeatsButNoDataIsBypassed(t *testing.T) {
	t.Parallel()
	runWorld(t, newLeanScriptConfig(), func(w *world) {
		s := newScript(w)
		s.storeLargeBlobs(40, 100_000)
		s.setFilter(func(m message, replaced <-chan struct{}) bool {
			return m.method != wire.MethodGetGroups || waitForClose(replaced)
		})
		s.moveSlots("A", "E")
		s.waitForState('E', control.NodeActive)
	})
}

func TestSourceWithoutALinkToItsSuccessorStopsDraining(t *testing.T) {
	t.Parallel()
	runWorld(t, newLeanScriptConfig(), func(w *world) {
		s := newScript(w)
		blobs := s.storeLargeBlobs(2, 100_000)
		s.network.Partition("A", "E")
		s.moveSlots("A", "E")
		s.waitForState('E', control.NodeActive)
		require.Equal(s.t, control.NodeDraining, s.getNodeState('A'))
		s.advanceTime(time.Minute)
		s.waitForState('A', control.NodeStandby)
		require.True(s.t, s.holdsPair('A', blobs[0]), "no owner has confirmed the pair")
	})
}
