package planner_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control/planner"
)

const defaultSlotCount = blob.DefaultShardCount * blob.DefaultPartitionCount

var (
	replaceTenth   = planner.Request{Mode: planner.ModeReplace, Fraction: 0.1}
	reshuffleTenth = planner.Request{Mode: planner.ModeReshuffle, Fraction: 0.1}
)

func newDefaultCluster(t require.TestingT, servingCount, standbyCount, zoneCount int) *plannedCluster {
	return newPlannedCluster(t, blob.GetDefaultParams(), newMembers(servingCount+standbyCount, zoneCount), servingCount)
}

func TestPlanKeepsBalanceAndMovesFewSlots(t *testing.T) {
	for _, size := range []struct{ nodeCount, zoneCount int }{{4, 0}, {5, 0}, {16, 0}, {16, 4}, {17, 0}, {64, 0}, {100, 0}, {100, 5}, {300, 6}, {1000, 0}, {1000, 4}} {
		t.Run(fmt.Sprintf("%d nodes in %d zones", size.nodeCount, size.zoneCount), func(t *testing.T) {
			t.Parallel()
			nodeCount, replacedCount := size.nodeCount, max(1, int(math.Round(0.1*float64(size.nodeCount))))
			c := newDefaultCluster(t, nodeCount, replacedCount, size.zoneCount)
			c.requireBalance(nodeCount)
			apply := func(request planner.Request, servingCount int, expectedMoveCount float64) {
				movedSlotCount, _ := c.planAll(request, c.requireTolerance)
				allowedDeviation := 0.03*expectedMoveCount + 2
				if nodeCount == 100 && size.zoneCount == 5 && request.Drain != nil {
					// The greedy balance moves 172 slots instead of 162 here (journal/design/planner.md).
					allowedDeviation = 10
				}
				require.InDelta(t, expectedMoveCount, movedSlotCount, allowedDeviation, "%+v", request)
				c.requireBalance(servingCount)
				c.releaseSources()
			}
			apply(replaceTenth, nodeCount, float64(defaultSlotCount*replacedCount)/float64(nodeCount))
			apply(reshuffleTenth, nodeCount, 0.1*defaultSlotCount)
			standby := slices.DeleteFunc(getNodeIDs(0, nodeCount), func(id committee.NodeID) bool { return c.current.GetSlotCount(id) > 0 })
			apply(planner.Request{Activate: standby[:1]}, nodeCount+1, defaultSlotCount/float64(nodeCount+1))
			apply(planner.Request{Drain: c.getServingNodes()[2:3]}, nodeCount, defaultSlotCount/float64(nodeCount+1))
		})
	}
}

func TestPlanIsDeterministic(t *testing.T) {
	first, second := newDefaultCluster(t, 30, 3, 5), newDefaultCluster(t, 30, 3, 5)
	for _, request := range []planner.Request{replaceTenth, reshuffleTenth, {Drain: getNodeIDs(5, 9)}} {
		first.planEpoch(request)
		second.planEpoch(request)
		require.Equal(t, first.current.Bytes(), second.current.Bytes())
	}
}

func TestFiveOfSixteenNodesMayFailAfterEveryHandover(t *testing.T) {
	c := newDefaultCluster(t, 16, 2, 0)
	for _, request := range []planner.Request{
		replaceTenth, reshuffleTenth, {Mode: planner.ModeReshuffle, Fraction: 1},
		{Mode: planner.ModeReplace, Fraction: 1}, {Evict: getNodeIDs(8, 10)},
	} {
		c.planAll(request, func() { c.requireBalance(16) })
		c.releaseSources()
		require.Equal(t, 5, c.current.GetTolerance().NodeFailures)
	}
}

func TestReplaceRotatesLongestServingNodes(t *testing.T) {
	c := newDefaultCluster(t, 20, 2, 0)
	replaced := map[committee.NodeID]bool{}
	for range 10 {
		require.Equal(t, planner.ModeReplace, c.planEpoch(replaceTenth).Mode)
		transfers, _ := c.countTransfers()
		for source := range transfers {
			replaced[source] = true
		}
	}
	require.Len(t, replaced, 20)
}

func TestReplaceWithoutStandbyReshuffles(t *testing.T) {
	c := newDefaultCluster(t, 16, 2, 0)
	c.input.IsReleased = nil
	c.planEpoch(replaceTenth)
	result := c.planEpoch(replaceTenth)
	require.Equal(t, planner.ModeReshuffle, result.Mode, "draining nodes are not standby")
	require.InDelta(t, 0.1*defaultSlotCount, len(result.Moves), 2)
}

func TestEveryFractionMovesSlots(t *testing.T) {
	c := newDefaultCluster(t, 16, 1, 0)
	require.Equal(t, 2, len(c.planEpoch(planner.Request{Mode: planner.ModeReshuffle, Fraction: 1e-9}).Moves))
	require.Equal(t, defaultSlotCount/16, len(c.planEpoch(planner.Request{Mode: planner.ModeReplace, Fraction: 1e-9}).Moves))
	require.Equal(t, defaultSlotCount, len(c.planEpoch(planner.Request{Mode: planner.ModeReshuffle, Fraction: 1}).Moves))
}

func TestRotationsSpreadOverNodesAndPartitions(t *testing.T) {
	for _, nodeCount := range []int{100, 1000} {
		c := newDefaultCluster(t, nodeCount, nodeCount/10, 0)
		c.planEpoch(replaceTenth)
		transfers, partitionCounts := c.countTransfers()
		require.LessOrEqual(t, slices.Max(partitionCounts), 9)
		for source, receivers := range transfers {
			require.GreaterOrEqual(t, len(receivers), 4, "receivers of %s", source)
		}
		c.planEpoch(reshuffleTenth)
		transfers, partitionCounts = c.countTransfers()
		require.LessOrEqual(t, slices.Max(partitionCounts), 9)
		require.Len(t, transfers, nodeCount)
		for source, receivers := range transfers {
			movedCount := 0
			for _, count := range receivers {
				movedCount += count
			}
			require.InDelta(t, 0.1*defaultSlotCount/float64(nodeCount), movedCount, 2, "slots moved from %s", source)
		}
	}
}

func TestPeersStayFew(t *testing.T) {
	t.Parallel()
	c := newDefaultCluster(t, 1000, 100, 5)
	for range 10 {
		c.planEpoch(replaceTenth)
		c.planEpoch(planner.Request{Drain: c.getServingNodes()[500:501]})
		c.planEpoch(reshuffleTenth)
	}
	mean, maximum := c.countPeers()
	require.LessOrEqual(t, mean, 135)
	require.LessOrEqual(t, maximum, 200)
}

func TestLargeRotationIsSplitOverEpochs(t *testing.T) {
	c := newDefaultCluster(t, 4, 0, 0)
	movedSlotCount, epochCount := c.planAll(planner.Request{Mode: planner.ModeReshuffle, Fraction: 1}, c.requireTolerance)
	require.InDelta(t, defaultSlotCount, movedSlotCount, 2)
	require.Greater(t, epochCount, 2)

	// Each standby node is in another zone than the node that it replaces.
	members := newMembers(20, 4)
	for index := 16; index < 20; index++ {
		members[index].Zone = "zone1"
	}
	c = newPlannedCluster(t, blob.GetDefaultParams(), members, 16)
	c.planAll(planner.Request{Mode: planner.ModeReplace, Fraction: 0.25}, c.requireTolerance)
	require.Len(t, c.getServingNodes(), 16)
}

func TestUnreleasedSourcesCountAgainstTheLimit(t *testing.T) {
	c := newDefaultCluster(t, 8, 0, 0)
	c.input.IsAccepted, c.input.IsReleased = nil, nil
	for range 8 {
		c.planEpoch(planner.Request{Mode: planner.ModeReshuffle, Fraction: 0.5})
		c.requireTolerance()
	}
	require.Equal(t, 21, c.current.GetTolerance().MaxNodeShards, "the test must reach the limit")
}

func TestFourShardsReshuffleWithinTheLimitIfPossible(t *testing.T) {
	params := blob.Params{ShardCount: 4, PartitionCount: 16, StripeSize: blob.MinStripeSize}
	c := newPlannedCluster(t, params, newMembers(8, 0), 8)
	require.Equal(t, 6, len(c.planEpoch(reshuffleTenth).Moves))
	c.requireTolerance()

	c = newPlannedCluster(t, params, newMembers(4, 0), 4)
	result := c.planEpoch(reshuffleTenth)
	require.Empty(t, result.Moves)
	require.True(t, result.IsLimited)
	c.requireTolerance()
}

func TestVotersAndSourcesFollowReports(t *testing.T) {
	params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.MinStripeSize}
	c := newPlannedCluster(t, params, newMembers(7, 0), 4)
	require.Equal(t, committee.Slot{Owner: "n0"}, c.current.GetSlot(0, 0))
	c.input.IsAccepted = func(node committee.NodeID, _ int) bool { return node != "n4" }
	c.input.IsReleased = nil

	c.planEpoch(planner.Request{Drain: getNodeIDs(0, 1), Activate: getNodeIDs(4, 5)})
	require.Equal(t, committee.Slot{Owner: "n4", Voter: "n0", Sources: []committee.NodeID{"n0"}}, c.current.GetSlot(0, 0))

	c.input.Members = c.input.Members[1:]
	c.planEpoch(planner.Request{Drain: getNodeIDs(4, 5), Activate: getNodeIDs(5, 6)})
	require.Equal(t, committee.Slot{Owner: "n5", Voter: "n0", Sources: []committee.NodeID{"n4", "n0"}}, c.current.GetSlot(0, 0))

	c.input.IsReleased = func(node committee.NodeID, _, _ int) bool { return node == "n0" }
	c.releaseSources()
	require.Equal(t, committee.Slot{Owner: "n5", Voter: "n5", Sources: []committee.NodeID{"n4"}}, c.current.GetSlot(0, 0))
	_, found := c.current.GetMember("n0")
	require.False(t, found, "an omitted member leaves once no slot names it")

	c.input.Members[3].Lost, c.input.Members[4].Lost = true, true
	c.planEpoch(planner.Request{})
	require.Equal(t, committee.Slot{Owner: "n6", Voter: "n5"}, c.current.GetSlot(0, 0))
}

func TestEvictionIsLimitedToAThird(t *testing.T) {
	c := newDefaultCluster(t, 16, 2, 0)
	result := c.planEpoch(planner.Request{Evict: getNodeIDs(0, 8)})
	require.Equal(t, getNodeIDs(5, 18), c.getServingNodes())
	require.Equal(t, getNodeIDs(5, 8), result.Remainder.Evict)
	require.Equal(t, defaultSlotCount/16, c.current.GetSlotCount("n5"))
}

func TestWeightsAreLimitedByTolerance(t *testing.T) {
	c := newDefaultCluster(t, 10, 0, 0)
	c.input.Members[0].Weight = 3
	c.planAll(planner.Request{}, c.requireTolerance)
	require.Equal(t, defaultSlotCount/4, c.current.GetSlotCount("n0"))
	c.input.Members[0].Weight = 100
	c.planAll(planner.Request{}, c.requireTolerance)
	require.Equal(t, 21*blob.DefaultPartitionCount, c.current.GetSlotCount("n0"))
}

func TestTooFewZonesAreReported(t *testing.T) {
	c := newDefaultCluster(t, 12, 0, 3)
	require.Nil(t, c.planEpoch(reshuffleTenth).Remainder)
	c.releaseSources()
	tolerance := c.current.GetTolerance()
	require.Equal(t, []int{6, 22, 3, 0}, []int{tolerance.MaxNodeShards, tolerance.MaxZoneShards, tolerance.NodeFailures, tolerance.ZoneFailures})
	require.Len(t, tolerance.Warnings, 1)
	require.Contains(t, tolerance.Warnings[0], "at least four zones")
}

func TestPlanRejectsInvalidRequests(t *testing.T) {
	c := newDefaultCluster(t, 4, 0, 0)
	for expected, request := range map[string]planner.Request{
		"fraction is 0":     {Mode: planner.ModeReplace},
		"fraction is 1.5":   {Mode: planner.ModeReshuffle, Fraction: 1.5},
		"fraction is NaN":   {Mode: planner.ModeReshuffle, Fraction: math.NaN()},
		`mode is "other"`:   {Mode: "other"},
		"is not a member":   {Drain: getNodeIDs(9, 10)},
		"no available node": {Drain: getNodeIDs(0, 4)},
	} {
		_, err := planner.Plan(planner.PlanInput{Previous: c.current, Epoch: 2, Members: c.input.Members, Request: request})
		require.ErrorContains(t, err, expected)
	}
}

func TestRandomRequestsConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		params := blob.Params{
			ShardCount: rapid.SampledFrom([]int{4, 7, 16, 31}).Draw(t, "shards"), StripeSize: blob.MinStripeSize,
			PartitionCount: rapid.SampledFrom([]int{1, 3, 16, 40}).Draw(t, "partitions"),
		}
		members := newMembers(rapid.IntRange(1, 40).Draw(t, "nodes"), rapid.IntRange(0, 6).Draw(t, "zones"))
		c := newPlannedCluster(t, params, members, rapid.IntRange(1, len(members)).Draw(t, "serving"))
		for range 5 {
			// One serving node stays available, so that every request is valid.
			kept := c.getServingNodes()[0]
			others := rapid.SliceOfN(rapid.Map(rapid.IntRange(0, len(members)-1), committeetest.GetNodeID), 0, 4)
			drawNodes := func(label string) []committee.NodeID {
				return slices.DeleteFunc(others.Draw(t, label), func(id committee.NodeID) bool { return id == kept })
			}
			clear(c.input.Unavailable)
			for _, node := range drawNodes("unavailable") {
				c.input.Unavailable[node] = true
			}
			members[rapid.IntRange(0, len(members)-1).Draw(t, "weighted")].Weight = rapid.IntRange(1, 4).Draw(t, "weight")
			request := planner.Request{
				Mode:     rapid.SampledFrom([]planner.Mode{planner.ModeRebalance, planner.ModeReplace, planner.ModeReshuffle}).Draw(t, "mode"),
				Fraction: rapid.Float64Range(0.01, 1).Draw(t, "fraction"), Activate: drawNodes("activate"), Drain: drawNodes("drain"),
			}
			c.planAll(request, func() {
				transfers, _ := c.countTransfers()
				for _, receivers := range transfers {
					for receiver := range receivers {
						require.False(t, c.input.Unavailable[receiver], "unavailable node %s received a slot", receiver)
					}
				}
			})
			for _, node := range request.Drain {
				require.Zero(t, c.current.GetSlotCount(node))
			}
		}
	})
}

// Sources of a dead owner cannot release, so an eviction must not wait for them.
func TestEvictionDoesNotWaitForTheDeadNode(t *testing.T) {
	params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.MinStripeSize}
	c := newPlannedCluster(t, params, newMembers(5, 0), 4)
	c.planEpoch(planner.Request{Drain: getNodeIDs(0, 1), Activate: getNodeIDs(4, 5)})
	c.input.Unavailable["n1"], c.input.Unavailable["n4"] = true, true
	c.input.IsAccepted, c.input.IsReleased = nil, nil
	// The only possible receiver, n0, already holds f shards as the source of n4.
	c.planAll(planner.Request{Evict: getNodeIDs(1, 2), Activate: getNodeIDs(0, 1)}, func() {})
	require.Zero(t, c.current.GetSlotCount("n1"))
}
