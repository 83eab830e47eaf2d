package control

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
)

func TestActivationSurvivesAnEpochThatCannotBePlanned(t *testing.T) {
	runClusterTest(t, 4, 1, nil, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.controller.Load().term.Load().commitState(func(next *snapshot) error {
			// The planner refuses this remainder, which lasts for one epoch.
			next.Remainder, next.Changes.IsDue = &planner.Request{Mode: planner.ModeReplace, Fraction: -1}, true
			return next.editMembers(Change{Activate: getNodeIDs(4, 5)})
		}))
		c.waitForStatus(func(s Status) bool { return s.Epoch > 1 })
		require.Zero(t, c.getCommittee(2).GetSlotCount("n4"))
		c.waitForStatus(func(s Status) bool { return findNode(s, "n4").SlotCount > 0 })
	})
}

func TestRaisingAWeightFromZeroGivesSlots(t *testing.T) {
	runClusterTest(t, 6, 0, nil, func(t *testing.T, c *testCluster) {
		c.applyChange(Change{Weights: map[committee.NodeID]int{"n0": 0, "n1": 0}, Drain: getNodeIDs(1, 2)})
		c.waitForHandover()
		next := c.applyChange(Change{Weights: map[committee.NodeID]int{"n0": 1, "n1": 1}})
		require.Positive(t, next.GetSlotCount("n0"))
		require.Zero(t, next.GetSlotCount("n1"), "it is drained")
	})
}

func TestStartTimeAdvancesAfterAnEpochFromTheFuture(t *testing.T) {
	var clockOffset atomic.Int64
	setClock := func(config *Config) {
		config.Now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	}
	runClusterTest(t, 4, 0, setClock, func(t *testing.T, c *testCluster) {
		clockOffset.Store(int64(30 * 24 * time.Hour))
		c.waitForStatus(func(s Status) bool { return s.Epoch == 2 })
		clockOffset.Store(0)
		time.Sleep(150 * time.Minute)
		status := c.getStatus()
		require.WithinDuration(t, time.Now(), status.StartTime, time.Hour)
		require.EqualValues(t, 5, status.Epoch)
	})
}
