package control

import (
	"testing"
	"time"
)

func TestNewLeaderAcceptsADeclarationWhileTheRemainingNodesAreInMaintenance(t *testing.T) {
	runClusterTest(t, 7, 0, nil, func(_ *testing.T, c *testCluster) {
		lostNodes, remainingNodes := getNodeIDs(0, 4), getNodeIDs(4, 7)
		requireCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: remainingNodes, Duration: time.Hour})
		c.stopNodes(lostNodes)
		c.restartController(c.store.Clone())
		time.Sleep(15 * time.Second)
		c.applyChange(Change{DeclareLost: lostNodes})
		requireCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: remainingNodes})
		c.waitForStatus(func(status Status) bool { return status.HandoverComplete && findNode(status, "n0").SlotCount == 0 })
	})
}
