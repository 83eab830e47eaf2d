package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/control"
)

// The pair has 8 MiB, and its copy takes over 4 minutes.
func TestNewOwnerKeepsItsSlotOnceARefusedPairFits(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a slow copy of 8 MiB")
	}
	t.Parallel()
	runWorld(t, newLeanScriptConfig(), func(w *world) {
		s := newScript(w)
		large := s.storeLargeBlobs(1, 16<<20)[0]
		s.network.SetDownlinkRate("E", 2_000_000)
		_, err := s.controller.Rotate(s.t.Context(), control.RotateRequest{Fraction: 0.25})
		require.NoError(s.t, err)
		stopLimit := s.getNode('E').limitDiskSize(2 << 20)
		s.advanceTime(10 * time.Second)
		s.network.SetDownlinkRate("E", 30_000)
		stopLimit()
		defer s.getNode('E').limitDiskSize(10 << 20)()
		s.advanceTime(7 * time.Minute)
		require.Equal(s.t, 1, s.getLatestCommittee().GetSlotCount("E"))
		require.True(s.t, s.holdsPair('E', large))
	})
}
