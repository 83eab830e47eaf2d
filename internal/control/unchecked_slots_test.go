package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestSlotsOfANewEpochAreUncheckedUnlessTheirOwnerIsDown(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		for id, process := range c.processes {
			owned := map[int]committee.ShardSet{}
			for partition := range testParams.PartitionCount {
				owned[partition] = c.getCommittee(1).GetOwnedShards(id, partition)
			}
			process.setHeartbeatEdit(func(heartbeat *membership.Heartbeat) {
				if report := heartbeat.Report; report != nil && report.Epoch > 1 {
					report.IncompleteSlots = owned
				}
			})
		}
		c.applyChange(Change{})
		status := c.getStatus()
		require.Equal(t, status.SlotCount, status.UncheckedSlotCount)
		c.stopNodes(getNodeIDs(0, 1))
		time.Sleep(2 * downTimeout)
		status = c.getStatus()
		require.Equal(t, status.SlotCount, status.IncompleteSlotCount)
		require.Equal(t, status.SlotCount-findNode(status, "n0").SlotCount, status.UncheckedSlotCount)
	})
}
