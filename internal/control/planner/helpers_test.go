package planner_test

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control/planner"
)

// plannedCluster applies plans one after another, as a controller does.
type plannedCluster struct {
	t       require.TestingT
	keys    *committeetest.Cluster
	input   planner.PlanInput
	current *committee.Committee
}

// newMembers spreads the members over zoneCount zones; 0 means no zones.
func newMembers(nodeCount, zoneCount int) []committee.Member {
	members := committeetest.NewMembers(nodeCount)
	for index := range members {
		if zoneCount > 0 {
			members[index].Zone = fmt.Sprintf("zone%d", index%zoneCount)
		}
	}
	return members
}

func getNodeIDs(first, end int) []committee.NodeID {
	var ids []committee.NodeID
	for index := first; index < end; index++ {
		ids = append(ids, committeetest.GetNodeID(index))
	}
	return ids
}

// newPlannedCluster plans the first committee. Every later plan finds the handover complete, unless
// the test changes the callbacks in input.
func newPlannedCluster(t require.TestingT, params blob.Params, members []committee.Member, servingCount int) *plannedCluster {
	c := &plannedCluster{t: t, keys: committeetest.New(t, params, 1), input: planner.PlanInput{
		Params: params, Members: members, Unavailable: map[committee.NodeID]bool{},
		IsAccepted: func(committee.NodeID, int) bool { return true },
		IsReleased: func(committee.NodeID, int, int) bool { return true },
	}}
	c.planEpoch(planner.Request{Activate: getNodeIDs(0, servingCount)})
	return c
}

func (c *plannedCluster) planEpoch(request planner.Request) *planner.PlanResult {
	c.input.Previous, c.input.Request = c.current, request
	c.input.Epoch++
	result, err := planner.Plan(c.input)
	require.NoError(c.t, err)
	c.current, c.input.Vacancy = c.keys.Sign(result.Draft), result.Vacancy
	return result
}

// planAll plans request and its remainders, calls check after each epoch, and returns the totals.
func (c *plannedCluster) planAll(request planner.Request, check func()) (movedSlotCount, epochCount int) {
	for next := &request; next != nil; epochCount++ {
		require.Less(c.t, epochCount, 100, "request %+v does not converge", request)
		result := c.planEpoch(*next)
		movedSlotCount += len(result.Moves)
		next = result.Remainder
		check()
	}
	return movedSlotCount, epochCount
}

// releaseSources plans an epoch without a request, which must move nothing.
func (c *plannedCluster) releaseSources() {
	require.Zero(c.t, len(c.planEpoch(planner.Request{}).Moves))
}

func (c *plannedCluster) requireTolerance() {
	require.Empty(c.t, c.current.GetTolerance().Warnings)
}

func (c *plannedCluster) getServingNodes() []committee.NodeID {
	var ids []committee.NodeID
	for _, member := range c.current.Members {
		if c.current.GetSlotCount(member.ID) > 0 {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// requireBalance checks a cluster of equal weights: slot counts differ by at most one, and no node
// owns more shards of a partition than it must.
func (c *plannedCluster) requireBalance(servingCount int) {
	nodes, params := c.getServingNodes(), c.current.Params
	require.Len(c.t, nodes, servingCount)
	var slotCounts []int
	maxShardCount := 0
	for _, node := range nodes {
		slotCounts = append(slotCounts, c.current.GetSlotCount(node))
		for partition := range c.current.GetOwnedPartitions(node).All() {
			maxShardCount = max(maxShardCount, c.current.GetOwnedShards(node, partition).Count())
		}
	}
	require.LessOrEqual(c.t, slices.Max(slotCounts)-slices.Min(slotCounts), 1)
	require.Equal(c.t, (params.ShardCount+servingCount-1)/servingCount, maxShardCount)
}

// countPeers returns the mean and the maximum number of nodes that share a partition with a node.
func (c *plannedCluster) countPeers() (mean, maximum int) {
	var partitions []committee.PartitionSet
	for _, node := range c.getServingNodes() {
		partitions = append(partitions, c.current.GetOwnedPartitions(node))
	}
	total := 0
	for _, own := range partitions {
		peerCount := -1
		for _, other := range partitions {
			if !own.Intersect(other).IsEmpty() {
				peerCount++
			}
		}
		total, maximum = total+peerCount, max(maximum, peerCount)
	}
	return total / len(partitions), maximum
}

// countTransfers returns the number of moved slots by source and receiver, and by partition.
func (c *plannedCluster) countTransfers() (map[committee.NodeID]map[committee.NodeID]int, []int) {
	transfers := map[committee.NodeID]map[committee.NodeID]int{}
	partitionCounts := make([]int, c.current.Params.PartitionCount)
	for partition := range partitionCounts {
		for shard := range c.current.Params.ShardCount {
			source, receiver := c.input.Previous.GetSlot(partition, shard).Owner, c.current.GetSlot(partition, shard).Owner
			if source == receiver {
				continue
			}
			if transfers[source] == nil {
				transfers[source] = map[committee.NodeID]int{}
			}
			transfers[source][receiver]++
			partitionCounts[partition]++
		}
	}
	return transfers, partitionCounts
}
