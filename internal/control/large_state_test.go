package control

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
)

// Bug 6145: the leader stored such a state, and then no controller could load it.
func TestStateWithMoreAnnouncedMovesThanTheElementLimitCanBeLoaded(t *testing.T) {
	moves := slices.Repeat(committee.Moves{{Partition: 4095, Shard: 63, From: "n0", To: "n1"}}, codec.MaxElementCount+1)
	stored := &snapshot{}
	stored.Rotation = &pendingRotation{Announced: &planner.Announcement{Moves: moves}}
	stored.signCheckpoint(testClusterKey)
	loaded, _, err := parseSnapshot(stored.documents, testPublicKey)
	require.NoError(t, err)
	require.True(t, slices.Equal(moves, loaded.clone().Rotation.Announced.Moves))
}
