package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

func useLatestFormat(config *Config) { config.Genesis.Format = committee.LatestFormat }

// A leader of d74b435e keeps state.MinEpoch, and signs its committees without a LossState.
func TestLeaderRecordsTheSkipThatItsPredecessorDropped(t *testing.T) {
	runClusterTest(t, 8, 0, useLatestFormat, func(t *testing.T, c *testCluster) {
		lost := *c.getSnapshot().committee
		lost.Era = 1
		c.replaceMachinesExcept("n0")
		c.applyChange(Change{DeclareLost: getNodeIDs(0, 1)})
		time.Sleep(time.Minute)
		require.True(t, c.getSnapshot().committee.HasReusedEra(&lost))

		var dropped committee.Committee
		require.NoError(t, c.controller.Load().term.Load().commitState(func(next *snapshot) error {
			dropped = *next.committee
			dropped.LossState = committee.LossState{}
			next.committee = &dropped
			next.UnsyncedEraCount++ // A commit needs a change of the encoded state.
			return nil
		}))
		time.Sleep(time.Minute)
		latest := c.getSnapshot().committee
		require.Equal(t, dropped.Epoch+1, latest.FirstTrackedEpoch)
		require.Equal(t, dropped.Epoch+1, latest.Epoch)
		require.True(t, latest.HasReusedEra(&lost))
		require.False(t, latest.HasReusedEra(&dropped))
		require.Equal(t, latest.EpochSkips, c.applyChange(Change{Drain: getNodeIDs(1, 2), IsForced: true}).EpochSkips)
	})
}

func TestErasThatLossesStartEndOnTheSchedule(t *testing.T) {
	runClusterTest(t, 16, 16, useLatestFormat, func(t *testing.T, c *testCluster) {
		startTime := c.getSnapshot().committee.EraStartTime
		c.stopNodes(getNodeIDs(0, 8))
		c.setProgress(progressNone)
		time.Sleep(time.Minute)
		for end := 6; end <= 8; end++ {
			c.applyChange(Change{DeclareLost: getNodeIDs(0, end)})
		}
		c.restartController(c.store)
		time.Sleep(time.Minute)
		status := c.controller.Load().term.Load().describeFloor(c.getSnapshot())
		require.Equal(t, blob.Era(3), status.Era)
		require.WithinDuration(t, startTime.Add(4*DefaultTombstoneRetention/blob.RetainedEraCount), status.NextEraTime, 5*time.Second)
	})
}
