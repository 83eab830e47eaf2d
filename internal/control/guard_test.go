package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func (c *testCluster) setDiskSizes(slotCount int64, nodes []committee.NodeID) {
	for _, id := range nodes {
		c.processes[id].diskSlotCount.Store(slotCount)
		c.processes[id].agent.ReportNow()
	}
	time.Sleep(time.Second)
}

func TestRotationMovesOnlyWhatFits(t *testing.T) {
	runClusterTest(t, 8, 1, setSchedule, func(t *testing.T, c *testCluster) {
		// Each of the 8 nodes has 64 slots, and the standby node has room for half of that.
		c.setDiskSizes(72, getNodeIDs(0, 8))
		c.setDiskSizes(36, getNodeIDs(8, 9))
		preview := requireCall(c, (*Controller).PreviewRotation, RotateRequest{})
		require.EqualValues(t, 1, c.getStatus().Epoch)
		require.Equal(t, planner.ModeReshuffle, preview.Mode)
		require.Equal(t, 16, preview.MovedSlotCount)
		require.Len(t, preview.Nodes, 8)
		for _, node := range preview.Nodes {
			require.Equal(t, []int64{64 * testSlotBytes, 66 * testSlotBytes, 64 * testSlotBytes},
				[]int64{node.UsedBytesBefore, node.UsedBytesPeak, node.UsedBytesAfter})
		}
		status := c.waitForRotation()
		require.Equal(t, preview.Summary, *status.LastRotation)
		require.Contains(t, fmt.Sprint(status.Warnings), "n7, n8: too little free space")
	})
}

func TestChangesThatWouldFillADiskNeedForce(t *testing.T) {
	runClusterTest(t, 5, 1, setSchedule, func(t *testing.T, c *testCluster) {
		c.setDiskSizes(125, getNodeIDs(0, 6)) // 82% full
		for _, change := range []Change{
			{Drain: getNodeIDs(0, 1)}, {Remove: getNodeIDs(0, 1)}, {Weights: map[committee.NodeID]int{"n0": 2}},
		} {
			_, err := retryCall(c, (*Controller).ApplyChange, change)
			require.ErrorIs(t, err, ErrInvalid)
			require.ErrorContains(t, err, "above 92%")
		}
		require.Zero(t, c.applyChange(Change{Drain: getNodeIDs(0, 1), Activate: getNodeIDs(5, 6)}).GetSlotCount("n0"))
		c.waitForHandover()
		require.Zero(t, c.applyChange(Change{Drain: getNodeIDs(1, 2), IsForced: true}).GetSlotCount("n1"))
	})
}

func TestEvictionWaitsForRoom(t *testing.T) {
	runClusterTest(t, 5, 0, setSchedule, func(t *testing.T, c *testCluster) {
		c.setDiskSizes(125, getNodeIDs(0, 5))
		c.processes["n0"].stop()
		time.Sleep(3 * time.Minute)
		status := c.getStatus()
		require.EqualValues(t, 1, status.Epoch)
		require.Contains(t, fmt.Sprint(status.Warnings), "node n0: keeping slots for which no other disk has room")
		c.setDiskSizes(150, getNodeIDs(1, 5))
		c.waitForStatus(func(s Status) bool { return countDownOwners(s) == 0 })
	})
}

func TestRevocationsStopShortOfAnOutage(t *testing.T) {
	runClusterTest(t, 11, 0, setSchedule, func(t *testing.T, c *testCluster) {
		// Without a certificate, a heartbeat of a revoked node would be accepted.
		for _, process := range c.processes {
			process.credential.Store(&identity.Credential{Peer: process.peer})
		}
		revokeNode := func(id committee.NodeID, isForced bool) error {
			_, err := retryCall(c, (*Controller).ApplyChange, Change{
				Revoke: []identity.Peer{
					{Role: identity.RoleNode, ID: string(id)},
				},
				Remove:   []committee.NodeID{id},
				IsForced: isForced,
			})
			if err == nil {
				c.processes[id].stop()
			}
			return err
		}
		// No slot is rebuilt, and one node is down already.
		c.setProgress(progressSynced)
		c.processes["n10"].stop()
		revokedCount := 0
		for _, id := range getNodeIDs(0, 8) {
			if err := revokeNode(id, false); err == nil {
				revokedCount++
			} else {
				require.ErrorContains(t, err, "--force")
			}
			require.Equal(t, health.Degraded, c.getStatus().StorageHealth)
		}
		require.Equal(t, 2, revokedCount)
		require.NoError(t, revokeNode("n10", false), "it has failed already")
		require.NoError(t, revokeNode("n7", true))
	})
}

func TestStopCheckCountsNodesThatAreDown(t *testing.T) {
	runClusterTest(t, 16, 1, setSchedule, func(t *testing.T, c *testCluster) {
		getObjection := func(nodes []committee.NodeID) string { return requireCall(c, (*Controller).CheckStop, nodes).Objection }
		require.Empty(t, getObjection(append(getNodeIDs(0, 5), "n16")))
		require.Contains(t, getObjection(getNodeIDs(0, 6)), "24 shards of one partition")
		c.processes["n15"].stop()
		require.Contains(t, getObjection(getNodeIDs(0, 5)), "n15: down")
		require.Empty(t, getObjection(getNodeIDs(0, 4)))
		_, err := c.controller.Load().CheckStop(t.Context(), []committee.NodeID{"absent"})
		require.ErrorIs(t, err, ErrInvalid)
	})
}

func TestAnnouncementIsWithdrawnFromADiskThatHasShrunk(t *testing.T) {
	runClusterTest(t, 8, 1, setSchedule, func(t *testing.T, c *testCluster) {
		c.setDiskSizes(100, getNodeIDs(0, 9))
		require.NotEmpty(t, c.waitForAnnouncement())
		c.setDiskSizes(50, getNodeIDs(8, 9))
		require.Empty(t, c.processes["n8"].agent.GetView().RoutingState.NextOwners)
		status := c.waitForRotation()
		require.Zero(t, findNode(status, "n8").SlotCount)
		require.Contains(t, fmt.Sprint(status.LastRotation.Reasons), "n8: too little free space")
	})
}
