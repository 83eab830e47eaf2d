package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership"
)

// reportPartialSlots makes the node a source that still holds its slots, and never completed them.
func (p *testProcess) reportPartialSlots() {
	p.editHeartbeat.Store(new(func(heartbeat *membership.Heartbeat) { heartbeat.Report.PartialSlots = heartbeat.Report.HeldSlots }))
	p.agent.ReportNow()
}

func TestSlotThatMovesAgainDuringItsHandoverIsHealthy(t *testing.T) {
	runClusterTest(t, 8, 2, nil, func(t *testing.T, c *testCluster) {
		c.setProgress(progressSynced)
		c.applyChange(Change{Drain: []committee.NodeID{"n0"}, Activate: []committee.NodeID{"n8"}})
		time.Sleep(time.Second)
		c.processes["n8"].reportPartialSlots()
		c.applyChange(Change{Drain: []committee.NodeID{"n8"}, Activate: []committee.NodeID{"n9"}})
		c.processes["n0"].setProgress(progressReleased)
		time.Sleep(time.Second)
		require.Equal(t, health.Healthy, c.getStatus().Health)
		c.restartController(c.store)
		time.Sleep(downTimeout)
		require.Equal(t, health.Healthy, c.getStatus().Health, "under a new leader")

		c.processes["n8"].restart(c.processes["n8"].fs)
		time.Sleep(time.Second)
		require.Equal(t, health.Degraded, c.getStatus().Health, "a source may lose pairs while it is stopped")
	})
}

func TestSlotThatMovesWhileItIsRebuiltStaysDegraded(t *testing.T) {
	runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
		c.setProgress(progressSynced)
		c.processes["n0"].editHeartbeat.Store(new(func(heartbeat *membership.Heartbeat) {
			heartbeat.Report.PartialSlots = heartbeat.Report.HeldSlots
			if heartbeat.Report.Epoch == 1 {
				heartbeat.Report.MissingSlots = map[int]committee.ShardSet{}
				for shard := range testParams.ShardCount {
					heartbeat.Report.MissingSlots[0] = heartbeat.Report.MissingSlots[0].With(shard)
				}
			}
		}))
		c.setProgress(progressSynced)
		c.applyChange(Change{Drain: []committee.NodeID{"n0"}, Activate: []committee.NodeID{"n8"}})
		time.Sleep(time.Second)
		require.Equal(t, health.Degraded, c.getStatus().Health)
	})
}

func TestRestartedSourceNeedsNoPairsFromAfterItsSlotsMoved(t *testing.T) {
	for firstGapEpoch, expected := range map[uint64]health.State{1: health.Degraded, 2: health.Healthy} {
		runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
			c.setProgress(progressSynced)
			c.applyChange(Change{Drain: []committee.NodeID{"n0"}, Activate: []committee.NodeID{"n8"}})
			c.applyChange(Change{})
			source := c.processes["n0"]
			source.editHeartbeat.Store(new(func(heartbeat *membership.Heartbeat) {
				report := heartbeat.Report
				report.PartialSlots, report.FirstGapEpochs = report.HeldSlots, map[int]uint64{}
				for partition := range report.HeldSlots {
					report.FirstGapEpochs[partition] = firstGapEpoch
				}
			}))
			source.restart(source.fs)
			time.Sleep(time.Second)
			require.Equal(t, expected, c.getStatus().Health)
			c.restartController(&controltest.MemoryStore{})
			time.Sleep(downTimeout)
			require.Equal(t, expected, c.getStatus().Health, "under a new leader")
		})
	}
}
