package download

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestSlotStaysCompleteWhileItKeepsItsOwner(t *testing.T) {
	cluster := committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.MinStripeSize}, 6)
	current := new(routes)
	getFirstHolder := func(c *committee.Committee, routingState membership.RoutingState) committee.NodeID {
		next := &routes{view: &membership.View{Committee: c, RoutingState: routingState}}
		next.findCompleteSlots(current)
		current = next
		return next.buildPlacement(0).holders[0].member.ID
	}
	moved, incomplete := cluster.MoveOwner("n4", 0), map[int]committee.ShardSet{0: committee.NewShardSet(0)}
	require.EqualValues(t, "n0", getFirstHolder(moved, membership.RoutingState{Epoch: 2, IncompleteSlots: incomplete}))
	require.EqualValues(t, "n4", getFirstHolder(moved, membership.RoutingState{Epoch: 2}))

	unchanged := cluster.AdvanceEpoch()
	require.NotEmpty(t, unchanged.GetSlot(0, 0).Sources)
	require.EqualValues(t, "n4", getFirstHolder(unchanged, membership.RoutingState{}))
	require.EqualValues(t, "n4", getFirstHolder(unchanged, membership.RoutingState{Epoch: 3, IncompleteSlots: incomplete}))
	require.NotEqualValues(t, "n5", getFirstHolder(cluster.MoveOwner("n5", 0), membership.RoutingState{}))
}
