package rotation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/control/rotation"
)

func TestEvictionSpreadsOnlyLeanSlotsThatFit(t *testing.T) {
	for name, test := range map[string]struct {
		isLean   bool
		usage    float64
		isSpread bool
	}{"full": {false, 0.5, false}, "lean": {true, 0.5, true}, "lean without room": {true, 0.879, false}} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, blob.Params{ShardCount: 64, PartitionCount: 64, StripeSize: 64 << 10}, 60, test.usage)
			evicted := m.members[0].ID
			m.nodes[evicted].fault = faultDown
			cluster := m.observeCluster()
			cluster.IsLean = test.isLean
			result, err := cluster.Plan(planner.PlanInput{
				Previous: m.current, Epoch: m.current.Epoch + 1, Members: m.members, Request: planner.Request{Evict: []committee.NodeID{evicted}},
			}, rotation.Options{})
			require.NoError(t, err)
			rebuiltCounts, rebuiltCount := map[committee.NodeID]int{}, 0
			for _, move := range result.Moves {
				if move.From == evicted {
					rebuiltCounts[move.To]++
					rebuiltCount++
				}
			}
			require.Equal(t, m.current.GetSlotCount(evicted), rebuiltCount)
			require.Equal(t, test.isSpread, len(rebuiltCounts) >= rebuiltCount/2, "%v", rebuiltCounts)
			require.Equal(t, test.isSpread, result.Vacancy.NodeCount > 0)
		})
	}
}
