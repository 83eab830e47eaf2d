package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
)

var spreadParams = blob.Params{ShardCount: 64, PartitionCount: 8, StripeSize: 256 << 10}

// newZonedCluster has one node for each letter of zones.
func newZonedCluster(t *testing.T, zones string, servingCount int) *plannedCluster {
	members := newMembers(len(zones), 0)
	for index := range members {
		members[index].Zone = zones[index : index+1]
	}
	return newPlannedCluster(t, spreadParams, members, servingCount)
}

func TestReplacementKeepsFourZones(t *testing.T) {
	c := newZonedCluster(t, "dcbaaaaaaab", 10)
	for range 12 {
		movedCount, _ := c.planAll(planner.Request{Mode: planner.ModeReplace, Fraction: 0.1}, c.requireTolerance)
		require.Positive(t, movedCount)
	}
}

func TestSurplusWeightRetiresNoNodeThatTheLimitNeeds(t *testing.T) {
	members := newMembers(7, 0)
	members[6].Weight *= 4
	c := newPlannedCluster(t, spreadParams, members, 6)
	c.planAll(planner.Request{Evict: getNodeIDs(0, 1)}, c.requireTolerance)
	c.input.Unavailable["n0"] = true
	for range 5 {
		servingCount := len(c.getServingNodes())
		c.planAll(planner.Request{Mode: planner.ModeReplace, Fraction: 0.1}, c.requireTolerance)
		require.GreaterOrEqual(t, len(c.getServingNodes()), max(servingCount-1, 4))
	}
}

func TestAnnouncedReplacementKeepsAnUnavailableZone(t *testing.T) {
	c := newZonedCluster(t, "dcbaaaaaaad", 10)
	request := planner.Request{Mode: planner.ModeReplace, Fraction: 0.1}
	input := c.input
	input.Previous, input.Epoch, input.Request = c.current, 2, request
	announced, err := planner.Plan(input)
	require.NoError(t, err)
	require.Equal(t, getNodeIDs(0, 1), announced.Leaving)
	c.input.Announced, c.input.Unavailable = &announced.Announcement, map[committee.NodeID]bool{"n0": true, "n10": true}
	c.planAll(request, c.requireTolerance)
}

func TestStandbyNodeRestoresTheFourthZone(t *testing.T) {
	for _, request := range []planner.Request{{Evict: getNodeIDs(0, 1)}, {Drain: getNodeIDs(0, 1)}} {
		c := newZonedCluster(t, "dcbaaad", 5)
		c.input.Members[6].Weight *= 2
		c.planAll(request, c.requireTolerance)
		require.Zero(t, c.current.GetSlotCount("n0"))
	}
}

func TestZonesKeepTheirLimitIfTheirNodesShareTooFewAddresses(t *testing.T) {
	for _, addressCount := range []int{1, 2, 3} {
		c := newZonedCluster(t, "aaaabbcdab", 8)
		for index := range c.input.Members {
			c.input.Members[index].Host = ""
			c.input.Members[index].Address = fmt.Sprintf("192.0.2.%d:%d", 1+index%addressCount, 7410+index)
		}
		requireZoneMayFail := func() { require.Positive(t, c.current.GetTolerance().ZoneFailures, "%d addresses", addressCount) }
		for _, request := range slices.Repeat([]planner.Request{{}, replaceTenth, reshuffleTenth}, 4) {
			c.planAll(request, requireZoneMayFail)
		}
		c = newPlannedCluster(t, spreadParams, c.input.Members, 8)
		requireZoneMayFail()
	}
}
