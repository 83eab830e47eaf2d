package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control/planner"
)

// newMixedCluster returns 24 serving and 6 standby nodes of the weights 100, 200 and 400.
func newMixedCluster(t *testing.T) *plannedCluster {
	members := newMembers(30, 0)
	for index := range members {
		members[index].Weight = 100 << (index % 3)
	}
	return newPlannedCluster(t, blob.GetDefaultParams(), members, 24)
}

func (c *plannedCluster) getServingWeight() (weight int) {
	for _, id := range c.getServingNodes() {
		member, _ := c.current.GetMember(id)
		weight += member.Weight
	}
	return weight
}

// setHeadroom gives every node a disk that capacity slots fill to its limits.
func (c *plannedCluster) setHeadroom(capacity int) {
	c.input.Headroom = map[committee.NodeID]planner.Headroom{}
	for _, member := range c.current.Members {
		headroom := capacity - c.current.GetSlotCount(member.ID)
		c.input.Headroom[member.ID] = planner.Headroom{Peak: headroom, Steady: headroom}
	}
}

// announcePlan returns the plan for request without applying it.
func (c *plannedCluster) announcePlan(request planner.Request) *planner.Announcement {
	input := c.input
	input.Previous, input.Epoch, input.Request = c.current, input.Epoch+1, request
	result, err := planner.Plan(input)
	require.NoError(c.t, err)
	var stored planner.Announcement
	require.NoError(c.t, codec.Unmarshal(codec.Marshal(result.Announcement), &stored))
	require.Equal(c.t, result.Announcement, stored)
	return &stored
}

func TestReplacementsMatchByWeight(t *testing.T) {
	c := newMixedCluster(t)
	weight, replaced := c.getServingWeight(), map[committee.NodeID]bool{}
	for range 16 {
		result := c.planEpoch(replaceTenth)
		require.Equal(t, planner.ModeReplace, result.Mode)
		require.InDelta(t, 0.1*defaultSlotCount, len(result.Moves), 0.04*defaultSlotCount)
		require.Equal(t, weight, c.getServingWeight())
		for _, move := range result.Moves {
			require.Contains(t, result.Leaving, move.From)
			replaced[move.From] = true
		}
	}
	require.Len(t, replaced, 30)
}

func TestVeryLargeStandbyDoesNotEnlargeARotation(t *testing.T) {
	members := newMembers(17, 0)
	members[16].Weight = 8
	c := newPlannedCluster(t, blob.GetDefaultParams(), members, 16)
	require.InDelta(t, 0.1*defaultSlotCount, len(c.planEpoch(replaceTenth).Moves), 2)
}

func TestMovesFitTheHeadroom(t *testing.T) {
	const share = defaultSlotCount / 16
	c := newDefaultCluster(t, 16, 2, 0)
	c.setHeadroom(share + 20)
	c.input.Headroom["n16"] = planner.Headroom{Peak: share, Steady: share - 1}
	result := c.planEpoch(replaceTenth)
	require.Equal(t, getNodeIDs(17, 18), result.Joining)
	require.Contains(t, result.FullNodes, committee.NodeID("n16"))

	c.setHeadroom(share + 20)
	result = c.planEpoch(reshuffleTenth)
	require.InDelta(t, 16*20, len(result.Moves), 20)
	require.Nil(t, result.Remainder)
	gainedCounts := map[committee.NodeID]int{}
	for _, move := range result.Moves {
		gainedCounts[move.To]++
		require.LessOrEqual(t, gainedCounts[move.To], 20)
	}

	c.setHeadroom(share + 100)
	drained := c.getServingNodes()[:2]
	result = c.planEpoch(planner.Request{Drain: drained})
	require.Equal(t, drained[1:], result.KeptNodes, "the others have headroom for the slots of one node")
	require.Zero(t, c.current.GetSlotCount(drained[0]))
	require.Equal(t, share, c.current.GetSlotCount(drained[1]))
}

func TestSmallerStandbyNeedsHeadroomOnTheOthers(t *testing.T) {
	members := newMembers(9, 0)
	for index := range members[:8] {
		members[index].Weight = 4
	}
	c := newPlannedCluster(t, blob.GetDefaultParams(), members, 8)
	c.setHeadroom(defaultSlotCount/8 + 100)
	require.Equal(t, planner.ModeReshuffle, c.announcePlan(replaceTenth).Mode)
	c.setHeadroom(defaultSlotCount/8 + 300)
	require.Equal(t, planner.ModeReplace, c.announcePlan(replaceTenth).Mode)
}

func TestAnnouncedPlanChangesOnlyWhereItMust(t *testing.T) {
	for _, request := range []planner.Request{replaceTenth, reshuffleTenth} {
		for _, c := range []*plannedCluster{newMixedCluster(t), newDefaultCluster(t, 100, 10, 5)} {
			announced, weight := c.announcePlan(request), c.getServingWeight()
			c.input.Announced = announced
			c.releaseSources()
			failed := announced.Moves[0].To
			c.input.Unavailable[failed] = true
			result := c.planEpoch(request)
			require.Equal(t, request.Mode, result.Mode)
			require.LessOrEqual(t, len(result.Moves), len(announced.Moves))
			for _, move := range announced.Moves {
				owner := c.current.GetSlot(move.Partition, move.Shard).Owner
				if move.To == failed {
					require.NotEqual(t, failed, owner)
				} else if move.From != failed {
					require.Equal(t, move.To, owner, "%s: %+v", request.Mode, move)
				}
			}
			require.Equal(t, weight, c.getServingWeight())
		}
	}
}

func TestVacancyIsFilledByWeight(t *testing.T) {
	c := newMixedCluster(t)
	weight := c.getServingWeight()
	for _, id := range append(getNodeIDs(24, 30), "n2") {
		c.input.Unavailable[id] = true
	}
	require.Equal(t, 400, c.planEpoch(planner.Request{Evict: getNodeIDs(2, 3)}).Vacancy.Weight)
	c.releaseSources()
	c.input.Unavailable["n25"] = false
	require.Equal(t, planner.Vacancy{Weight: 200, NodeCount: 1}, c.planEpoch(planner.Request{}).Vacancy)
	clear(c.input.Unavailable)
	require.Zero(t, c.planEpoch(planner.Request{}).Vacancy)
	require.Equal(t, weight, c.getServingWeight())

	require.Zero(t, c.planEpoch(planner.Request{Drain: getNodeIDs(0, 1)}).Vacancy, "a drain leaves no vacancy")
	c.releaseSources()
}

func TestNodesOfOneHostShareAFailureDomain(t *testing.T) {
	// Four hosts of five disks, of which one host is much larger. Named zones are too few to help.
	for _, zoneCount := range []int{0, 1, 2} {
		members := newMembers(24, 0)
		for index := range members {
			host := index % 4
			members[index].Host, members[index].Weight = fmt.Sprint("host", host), []int{3, 1, 1, 1}[host]
			if zoneCount > 0 {
				members[index].Zone = fmt.Sprint("zone", host%zoneCount)
			}
		}
		c := newPlannedCluster(t, blob.GetDefaultParams(), members, 20)
		requireHostMayFail := func() {
			require.Equal(t, 21, c.current.GetTolerance().MaxHostShards)
			require.Equal(t, 1, c.current.GetTolerance().HostFailures)
		}
		requireHostMayFail()
		for _, request := range slices.Repeat([]planner.Request{replaceTenth, reshuffleTenth}, 3) {
			c.planAll(request, requireHostMayFail)
		}
		c.planAll(planner.Request{Evict: c.getServingNodes()[:1]}, requireHostMayFail)
	}
}

func TestTooFewHostsAreReported(t *testing.T) {
	members := newMembers(12, 0)
	for index := range members {
		members[index].Host = fmt.Sprint("host", index%3)
	}
	warnings := newPlannedCluster(t, blob.GetDefaultParams(), members, 12).current.GetTolerance().Warnings
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "at least four hosts")
}

func TestFirstCommitteeSpreadsTheDisksOfAHost(t *testing.T) {
	members := newMembers(1000, 0)
	for index := range members {
		members[index].Host = fmt.Sprint("host", index%100)
	}
	require.Equal(t, 1, newPlannedCluster(t, blob.GetDefaultParams(), members, 1000).current.GetTolerance().MaxHostShards)
}

// TestAnyInputsGiveAValidPlan overlaps every list of the input, with announcements that are several epochs old.
func TestAnyInputsGiveAValidPlan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		params := blob.Params{
			ShardCount: rapid.SampledFrom([]int{4, 7, 16}).Draw(t, "shards"), StripeSize: blob.MinStripeSize,
			PartitionCount: rapid.SampledFrom([]int{1, 3, 8}).Draw(t, "partitions"),
		}
		members := newMembers(rapid.IntRange(2, 12).Draw(t, "nodes"), rapid.IntRange(0, 5).Draw(t, "zones"))
		c := newPlannedCluster(t, params, members, rapid.IntRange(1, len(members)).Draw(t, "serving"))
		anyIndex := rapid.IntRange(0, len(members)-1)
		drawNodes := func(label string) []committee.NodeID {
			return rapid.SliceOfN(rapid.Map(anyIndex, committeetest.GetNodeID), 0, 2).Draw(t, label)
		}
		for range 8 {
			input := &c.input
			input.Unavailable, input.Frozen = map[committee.NodeID]bool{}, map[committee.NodeID]bool{}
			input.Headroom, input.Reversals = map[committee.NodeID]planner.Headroom{}, nil
			for _, id := range drawNodes("unavailable") {
				input.Unavailable[id], input.Frozen[id] = true, rapid.Bool().Draw(t, "isFrozen")
			}
			for _, id := range drawNodes("limited") {
				headroom := rapid.IntRange(-2, 8).Draw(t, "headroom")
				input.Headroom[id] = planner.Headroom{Peak: max(headroom, 0), Steady: headroom}
			}
			edited := &members[anyIndex.Draw(t, "edited")]
			edited.Weight = rapid.IntRange(0, 4).Draw(t, "weight")
			edited.Lost = rapid.IntRange(0, 7).Draw(t, "lost") == 7
			edited.Host = rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "host")
			isReleased, stuck := rapid.Bool().Draw(t, "isReleased"), drawNodes("stuck")
			input.IsReleased = func(committee.NodeID, int, int) bool { return isReleased }
			for partition, slots := range c.current.GetDraft().Slots {
				for shard, slot := range slots {
					if len(slot.Sources) > 0 && slices.Contains(stuck, slot.Owner) {
						input.Reversals = append(input.Reversals, committee.Move{
							Partition: partition, Shard: shard, From: slot.Owner, To: slot.Sources[0],
						})
					}
				}
			}
			modes := []planner.Mode{planner.ModeRebalance, planner.ModeReplace, planner.ModeReshuffle}
			input.Request = planner.Request{
				Mode:     rapid.SampledFrom(modes).Draw(t, "mode"),
				Fraction: rapid.Float64Range(0.01, 1).Draw(t, "fraction"),
				Activate: drawNodes("activate"), Drain: drawNodes("drain"), Evict: drawNodes("evict"),
				Join: drawNodes("join"), Leave: drawNodes("leave"),
			}
			input.ShouldFillFraction = rapid.Bool().Draw(t, "fills")
			input.IsFractionStrict = rapid.Bool().Draw(t, "strict")
			input.Previous, input.Epoch = c.current, input.Epoch+1
			result, err := planner.Plan(*input)
			if err != nil {
				require.ErrorContains(t, err, "available node")
				continue
			}
			for _, move := range result.Moves {
				isReversal := slices.Contains(input.Reversals, move)
				require.False(t, input.Unavailable[move.To] && !isReversal, "%+v", move)
			}
			if rapid.Bool().Draw(t, "isAnnouncement") {
				input.Announced = &result.Announcement
			} else {
				c.current, input.Vacancy = c.keys.Sign(result.Draft), result.Vacancy
			}
		}
	})
}

// n0's zone holds f shards as a source that cannot release, so its standby node must not replace the evicted n1.
func TestEvictionPrefersImbalanceToExceedingALimit(t *testing.T) {
	params := blob.Params{ShardCount: 7, PartitionCount: 1, StripeSize: blob.MinStripeSize}
	members := newMembers(9, 0)
	members[0].Zone, members[2].Zone, members[8].Zone = "a", "a", "a"
	c := newPlannedCluster(t, params, members, 7)
	c.planEpoch(planner.Request{Drain: getNodeIDs(0, 1), Activate: getNodeIDs(7, 8)})
	c.input.IsReleased, c.input.Unavailable["n0"], c.input.Unavailable["n1"] = nil, true, true
	c.planEpoch(planner.Request{Evict: getNodeIDs(1, 2)})
	require.Zero(t, c.current.GetSlotCount("n1"))
	c.requireTolerance()
}

// Only n0 and n2 can receive. The first epoch fills them to f shards of one partition, and the second exceeds that.
func TestDrainLiftsALimitInALaterEpoch(t *testing.T) {
	params := blob.Params{ShardCount: 7, PartitionCount: 3, StripeSize: blob.MinStripeSize}
	c := newPlannedCluster(t, params, newMembers(5, 0), 5)
	c.input.Unavailable["n1"], c.input.Unavailable["n4"] = true, true
	_, epochCount := c.planAll(planner.Request{Drain: getNodeIDs(3, 4)}, func() {})
	require.Greater(t, epochCount, 1)
	require.Zero(t, c.current.GetSlotCount("n3"))
	require.Zero(t, c.input.Vacancy, "a drain leaves no vacancy")
}

func TestDrainedStandbyFillsNoVacancyInALaterEpoch(t *testing.T) {
	members := newMembers(5, 0)
	c := newPlannedCluster(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.MinStripeSize}, members, 5)
	c.planEpoch(planner.Request{Activate: getNodeIDs(0, 1)})
	require.Zero(t, c.current.GetSlotCount("n0"))
	members[4].Weight = 3
	drained := []committee.NodeID{"n4", "n0"}
	_, epochCount := c.planAll(planner.Request{Mode: planner.ModeReplace, Fraction: 1, Drain: drained}, func() {})
	require.Greater(t, epochCount, 1)
	require.Equal(t, getNodeIDs(1, 4), c.getServingNodes())
}

func TestDrainReducesASurplusFirst(t *testing.T) {
	c := newDefaultCluster(t, 16, 0, 0)
	c.input.Vacancy.Weight = -1
	require.Zero(t, c.planEpoch(planner.Request{Drain: getNodeIDs(0, 1)}).Vacancy)
	c.planAll(reshuffleTenth, c.requireTolerance)
	c.requireBalance(15)
}

func TestRemovalReducesASurplusFirst(t *testing.T) {
	c := newDefaultCluster(t, 16, 0, 0)
	c.input.Vacancy.Weight, c.input.Members = -1, c.input.Members[1:]
	require.Zero(t, c.planEpoch(planner.Request{Drain: getNodeIDs(0, 1)}).Vacancy)
	c.planAll(reshuffleTenth, c.requireTolerance)
	require.Len(t, c.getServingNodes(), 15)
}

func TestZeroWeightReducesASurplusFirst(t *testing.T) {
	c := newDefaultCluster(t, 16, 0, 0)
	c.input.Vacancy.Weight, c.input.Members[0].Weight = -1, 0
	c.planAll(planner.Request{}, c.requireTolerance)
	c.planAll(reshuffleTenth, c.requireTolerance)
	require.Len(t, c.getServingNodes(), 15)
}

func TestSurplusDoesNotRetireTheLastReceiver(t *testing.T) {
	c := newDefaultCluster(t, 3, 0, 0)
	c.input.Vacancy.Weight, c.input.Unavailable["n1"], c.input.Unavailable["n2"] = -1, true, true
	c.planEpoch(reshuffleTenth)
	require.Positive(t, c.current.GetSlotCount("n0"))
}

// The available nodes own f shards of nearly every partition, so few partitions allow any swap.
func TestReshuffleIsNotDeferredToAFewPartitions(t *testing.T) {
	members := newMembers(4, 1)
	c := newPlannedCluster(t, blob.Params{ShardCount: 31, PartitionCount: 40, StripeSize: blob.MinStripeSize}, members, 4)
	c.planAll(planner.Request{Mode: planner.ModeReshuffle, Fraction: 0.15625}, func() {})
	c.input.Unavailable["n1"], members[2].Weight = true, 4
	c.planAll(planner.Request{}, func() {})
	members[3].Weight = 3
	_, epochCount := c.planAll(planner.Request{Mode: planner.ModeReshuffle, Fraction: 1}, func() {})
	require.Less(t, epochCount, c.current.Params.ShardCount)
}
