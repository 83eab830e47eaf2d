package reconcile

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestReusedRolesEqualRecomputedOnes(t *testing.T) {
	moved := newMovedCommittee(t)
	var previous *roles
	for _, view := range []*membership.View{
		{Committee: moved},
		{Committee: moved, AcceptedPartitions: committee.NewShardSet(0)},
		{Committee: moved, Advice: membership.Advice{NextOwners: map[int]map[int]committee.NodeID{0: {0: "n4", 2: "n4", 999: "n4"}}}},
		{Committee: moved},
	} {
		previous = computeRoles(view, "n4", previous)
		require.Equal(t, computeRoles(view, "n4", nil).partitions, previous.partitions)
		own := previous.partitions[0]
		require.Equal(t, view.AcceptedPartitions.Has(0), own.accepted.Has(0))
		require.Equal(t, view.Advice.NextOwners != nil, own.announced == committee.NewShardSet(2))
	}
}

func TestWorkOfAnEpochStartsWithinAQuarterOfThePreviousOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := committeetest.New(t, testParams, 100)
		current := computeRoles(&membership.View{Committee: cluster.Committee}, "n0", nil)
		require.True(t, current.workStartAt.IsZero(), "a starting process does not wait")
		for range 50 {
			time.Sleep(400 * time.Millisecond)
			current = computeRoles(&membership.View{Committee: cluster.AdvanceEpoch()}, "n0", current)
			require.WithinRange(t, current.workStartAt, time.Now(), time.Now().Add(100*time.Millisecond))
		}
	})
}
