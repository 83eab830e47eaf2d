package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/control"
)

// The drain waits on purpose; see journal/design/unreadable-pair-in-a-drain.md.
func TestDrainSavesABlobFromAPairThatBecomesReadable(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeDamagedBlob("BC")
		s.getNode('A').disk.failsSegmentReads.Store(true)
		s.moveSlots("A", "E")
		s.advanceTime(5 * time.Minute)
		s.advanceEpoch()
		s.advanceTime(time.Minute)
		require.False(t, s.holdsPair('E', b))

		s.getNode('A').disk.failsSegmentReads.Store(false)
		s.advanceTime(2 * time.Minute)
		require.True(t, s.holdsPair('E', b))
		s.advanceEpoch()
		s.waitForState('A', control.NodeStandby)
	})
}
