package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
)

func TestRepairsClosestToLossGoFirst(t *testing.T) {
	params := blob.Params{ShardCount: 10, PartitionCount: 4, StripeSize: 16 << 10}
	// Partition 1 has three shards in handover, partition 2 one on a dead node, and partition 3 two on wiped nodes.
	c := committeetest.New(t, params, 14).AdvanceEpoch(func(draft *committee.Draft) {
		for shard := range 3 {
			slot := &draft.Slots[1][shard]
			slot.Owner, slot.Sources = committeetest.GetNodeID(10+shard), []committee.NodeID{slot.Owner}
		}
		draft.Slots[2][5] = committee.Slot{Owner: "n13", Voter: "n13"}
	})
	queue := newPairQueue()
	queue.risk.setView(&membership.View{Committee: c, RoutingState: membership.RoutingState{
		Epoch: c.Epoch, DownNodes: map[committee.NodeID]bool{"n13": true},
		IncompleteSlots: map[int]committee.ShardSet{1: committee.NewFullSet(3), 3: committee.NewFullSet(2)},
	}}, reportTimeout)
	require.Equal(t, []int{0, 0, 1, 2}, queue.risk.absentCounts)

	pairs := []*missingPair{
		{slot: assignment.Slot{Partition: 3, Shard: 0}, state: stateLost},
		{slot: assignment.Slot{Partition: 0, Shard: 0}},
		{slot: assignment.Slot{Partition: 1, Shard: 0}},
		{slot: assignment.Slot{Partition: 2, Shard: 0}},
		{slot: assignment.Slot{Partition: 3, Shard: 1}},
		{slot: assignment.Slot{Partition: 0, Shard: 1}, isMissedWrite: true},
	}
	for index, pair := range pairs {
		pair.id, pair.layout = blob.ID{byte(index)}, blob.Layout{Params: params, Size: 1000}
		queue.pushPairs([]*missingPair{pair}, nil, false)
	}
	var order []byte
	for range pairs {
		for _, group := range queue.takeRepairBatch() {
			order = append(order, group.pair.id[0])
		}
		queue.repairCount--
	}
	require.Equal(t, []byte{5, 4, 3, 1, 2, 0}, order)
}

func TestOnlyRepairsAtRiskSkipThePacer(t *testing.T) {
	params := blob.Params{ShardCount: 10, PartitionCount: 2, StripeSize: 16 << 10}
	c := committeetest.New(t, params, 10).AdvanceEpoch()
	queue := newPairQueue()
	for index, pair := range []*missingPair{
		{slot: assignment.Slot{Partition: 0}},
		{slot: assignment.Slot{Partition: 1}},
		{slot: assignment.Slot{Partition: 0, Shard: 1}, isMissedWrite: true},
		{slot: assignment.Slot{Partition: 0, Shard: 2}, awaitSequence: 1, lastCommitAt: time.Now()},
	} {
		pair.id, pair.layout = blob.ID{byte(index)}, blob.Layout{Params: params, Size: 1000}
		queue.pushPairs([]*missingPair{pair}, nil, false)
	}
	takeUrgentIDs := func(routingState membership.RoutingState) (ids []byte) {
		queue.risk.setView(&membership.View{Committee: c, RoutingState: routingState}, reportTimeout)
		for batch := queue.takeUrgentBatch(); batch != nil; batch = queue.takeUrgentBatch() {
			ids = append(ids, batch[0].pair.id[0])
		}
		return ids
	}
	require.Equal(t, []byte{2, 3}, takeUrgentIDs(membership.RoutingState{}), "an epoch begins without a routing state")
	require.Equal(t, []byte{1}, takeUrgentIDs(membership.RoutingState{
		Epoch: c.Epoch, IncompleteSlots: map[int]committee.ShardSet{0: committee.NewFullSet(2), 1: committee.NewFullSet(3)},
	}))
}

// Bug 5900: an epoch's first routing state lists the slots of all owners that have not reported, so every blob was at risk.
func TestUnreportedSlotsAreNotAbsentAtTheStartOfAnEpoch(t *testing.T) {
	params := blob.Params{ShardCount: 10, PartitionCount: 1, StripeSize: 16 << 10}
	c := committeetest.New(t, params, 11).AdvanceEpoch(func(draft *committee.Draft) {
		draft.Slots[0][0] = committee.Slot{Owner: committeetest.GetNodeID(10)}
	})
	view := &membership.View{Committee: c, RoutingState: membership.RoutingState{
		Epoch: c.Epoch, IncompleteSlots: map[int]committee.ShardSet{0: committee.NewFullSet(10)},
		DownNodes: map[committee.NodeID]bool{c.GetSlot(0, 1).Owner: true},
	}}
	var risk riskEstimate
	risk.setView(view, time.Second)
	require.Equal(t, []int{2}, risk.absentCounts, "the slot without a source and that of the down node")
	risk.setView(view, reportTimeout)
	require.Equal(t, []int{10}, risk.absentCounts)
}
