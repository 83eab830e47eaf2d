package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control/planner"
)

// Bug 8705.
func TestRaisedWeightsFillAVacancy(t *testing.T) {
	c := newPlannedCluster(t, blob.Params{ShardCount: 16, PartitionCount: 8, StripeSize: blob.MinStripeSize}, newMembers(6, 0), 6)
	setWeights := func(weight int) planner.Vacancy {
		for index := range c.input.Members {
			c.input.Members[index].Weight = weight
		}
		return c.planEpoch(planner.Request{}).Vacancy
	}
	require.Zero(t, setWeights(100))
	c.input.Unavailable["n0"] = true
	require.Equal(t, planner.Vacancy{Weight: 100, NodeCount: 1}, c.planEpoch(planner.Request{Evict: getNodeIDs(0, 1)}).Vacancy)
	require.Equal(t, planner.Vacancy{Weight: 100, NodeCount: 1}, setWeights(90), "lower weights do not enlarge it")
	require.Equal(t, planner.Vacancy{Weight: 90, NodeCount: 1}, setWeights(92))
	require.Zero(t, setWeights(200), "it does not become a surplus")
}
