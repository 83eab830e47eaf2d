package assignment

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
)

var testParams = blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 16 << 10}

func TestReusedRolesEqualRecomputedOnes(t *testing.T) {
	moved := committeetest.New(t, testParams, 6).MoveOwner("n4", 0)
	var previous *Roles
	for _, view := range []*membership.View{
		{Committee: moved},
		{Committee: moved, AcceptedPartitions: committee.NewPartitionSet(0)},
		{Committee: moved, RoutingState: membership.RoutingState{NextOwners: map[int]map[int]committee.NodeID{0: {0: "n4", 2: "n4", 999: "n4"}}}},
		{Committee: moved},
	} {
		previous = computeRoles(view, "n4", previous, getNoDelay)
		require.Equal(t, computeRoles(view, "n4", nil, getNoDelay).Partitions, previous.Partitions)
		own := previous.Partitions[0]
		require.Equal(t, view.AcceptedPartitions.Has(0), own.Accepted.Has(0))
		require.Equal(t, view.RoutingState.NextOwners != nil, own.Announced == committee.NewShardSet(2))
	}
}

func TestMostMembersAreSourcesOnlyAboveHalf(t *testing.T) {
	moved := committeetest.New(t, testParams, 6).AdvanceEpoch(
		committeetest.MoveShards("n4", 0, 1), committeetest.MoveShards("n5", 2, 3))
	areMostSources := func(incomplete ...int) bool {
		slots := map[int]committee.ShardSet{0: committee.NewShardSet(incomplete...)}
		view := &membership.View{Committee: moved, RoutingState: membership.RoutingState{Epoch: 2, IncompleteSlots: slots}}
		return computeRoles(view, "n4", nil, getNoDelay).AreMostMembersSources()
	}
	require.True(t, areMostSources(0, 1, 2, 3))
	require.False(t, areMostSources(0, 1, 2, 200), "advice is unsigned, and may name a shard that does not exist")
}

func TestReceiverShareIsOneUnlessTheRoutingStateShowsAllWork(t *testing.T) {
	moved := committeetest.New(t, testParams, 8).AdvanceEpoch(
		committeetest.MoveShards("n4", 0, 1), committeetest.MoveShards("n5", 2))
	getShare := func(routingState membership.RoutingState) float64 {
		return computeRoles(&membership.View{Committee: moved, RoutingState: routingState}, "n4", nil, getNoDelay).GetReceiverShare()
	}
	incomplete := map[int]committee.ShardSet{0: committee.NewShardSet(0, 1, 2)}
	require.InDelta(t, 0.25, getShare(membership.RoutingState{Epoch: 2, IncompleteSlots: incomplete}), 0)
	require.Zero(t, getShare(membership.RoutingState{Epoch: 2}))
	require.InDelta(t, 1, getShare(membership.RoutingState{}), 0)
	require.InDelta(t, 1, getShare(membership.RoutingState{Epoch: 2, NextOwners: map[int]map[int]committee.NodeID{0: {3: "n4"}}}), 0)
}

func TestStartDelayFollowsTheReceiversAndThePreviousEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := committeetest.New(t, testParams, 6)
		current := computeRoles(&membership.View{Committee: cluster.Committee}, "n0", nil, getNoDelay)
		require.True(t, current.WorkStartAt.IsZero(), "a starting process does not wait")
		var longest time.Duration
		for index := range 100 {
			previousDuration := []time.Duration{time.Hour, 40 * time.Millisecond}[index%2]
			time.Sleep(previousDuration)
			next := cluster.MoveOwner(committeetest.GetNodeID(4+index%2), 0)
			current = computeRoles(&membership.View{Committee: next}, "n0", current, getNoDelay)
			require.LessOrEqual(t, time.Until(current.WorkStartAt), min(startDelayPerReceiver, previousDuration/4))
			longest = max(longest, time.Until(current.WorkStartAt))
		}
		require.Greater(t, longest, startDelayPerReceiver/2)
	})
}

func getNoDelay() time.Duration { return 0 }

// Bug 5740: the work of an epoch's start added to the first second of a launch.
func TestBusyCoresDeferAnEpochUnlessWritesNeedItsNewOwners(t *testing.T) {
	params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.MinStripeSize}
	cluster := committeetest.New(t, params, 5)
	first := cluster.Committee
	next := cluster.AdvanceEpoch(func(draft *committee.Draft) { draft.Slots[0][0].Owner = "n4" })
	for _, test := range []struct {
		previousAge, coreDelay, expected time.Duration
		downNode                         committee.NodeID
	}{
		{time.Hour, 0, 0, ""},
		{time.Hour, time.Millisecond, time.Second, ""},
		{time.Hour, time.Second, 1500 * time.Millisecond, ""},
		{4 * time.Second, time.Second, time.Second / 2, ""},
		{time.Hour, time.Second, 0, first.GetSlot(0, 1).Owner},
	} {
		synctest.Test(t, func(t *testing.T) {
			previous := computeRoles(&membership.View{Committee: first}, "n4", nil, getNoDelay)
			time.Sleep(test.previousAge)
			view := &membership.View{Committee: next}
			view.RoutingState.DownNodes = map[committee.NodeID]bool{test.downNode: true}
			current := computeRoles(view, "n4", previous, func() time.Duration { return test.coreDelay })
			require.WithinRange(t, current.DeferredUntil, time.Now().Add(test.expected/2), time.Now().Add(test.expected), "%+v", test)
			require.False(t, current.WorkStartAt.Before(current.DeferredUntil))
		})
	}
}
