package assignment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestSlotIsRebuiltOnlyByARunningOwnerWithoutARunningSource(t *testing.T) {
	cluster := committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.MinStripeSize}, 4)
	source, owner := cluster.Committee.GetSlot(0, 0).Owner, cluster.Committee.GetSlot(0, 1).Owner
	moved := cluster.AdvanceEpoch(func(draft *committee.Draft) { draft.Slots[0][0] = draft.Slots[0][0].WithOwner(owner) })
	isRebuilt := func(incomplete committee.ShardSet, downNodes map[committee.NodeID]bool) bool {
		routingState := membership.RoutingState{IncompleteSlots: map[int]committee.ShardSet{0: incomplete}, DownNodes: downNodes}
		return (&Roles{View: &membership.View{Committee: moved, RoutingState: routingState}}).IsAnySlotRebuilt()
	}
	require.True(t, isRebuilt(committee.NewShardSet(0), map[committee.NodeID]bool{source: true}))
	require.False(t, isRebuilt(committee.NewShardSet(0), nil))
	require.False(t, isRebuilt(committee.NewShardSet(0), map[committee.NodeID]bool{source: true, owner: true}))
	require.False(t, isRebuilt(committee.ShardSet{}, map[committee.NodeID]bool{source: true}))
}
