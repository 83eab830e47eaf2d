package planner_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control/planner"
)

func newClusterWith4096Partitions(t require.TestingT, shardCount, servingCount, standbyCount int) *plannedCluster {
	params := blob.Params{ShardCount: shardCount, PartitionCount: 4096, StripeSize: blob.DefaultStripeSize}
	return newPlannedCluster(t, params, newMembers(servingCount+standbyCount, 0), servingCount)
}

// Bug 6141: the plan listed every pair of a node's gaps and outlying partitions.
func TestPlanOfNodesWithManyPartitionsAllocatesLittle(t *testing.T) {
	c := newClusterWith4096Partitions(t, 4, 16, 1)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	c.planEpoch(planner.Request{Activate: getNodeIDs(16, 17)})
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(256<<20))
	c.requireBalance(17)
}

func TestFourShardsAnd4096PartitionsReshuffleTheRequestedFraction(t *testing.T) {
	c := newClusterWith4096Partitions(t, 4, 16, 0)
	require.InDelta(t, 4*4096/10, len(c.planEpoch(reshuffleTenth).Moves), 2)
	c.requireBalance(16)
	c.requireTolerance()
}
