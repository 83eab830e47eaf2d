package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/membership"
)

func TestRemovalWaitsUntilLostFoundIsEmpty(t *testing.T) {
	runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
		c.processes["n0"].editHeartbeat.Store(new(func(heartbeat *membership.Heartbeat) { heartbeat.Report.UnknownFileCount = 1 }))
		c.applyChange(Change{Remove: getNodeIDs(0, 1)})
		time.Sleep(10 * time.Minute)
		c.applyChange(Change{})
		node := findNode(c.getStatus(), "n0")
		require.True(t, node.IsRemovalBlocked)
		require.Zero(t, node.SlotCount)

		c.processes["n0"].editHeartbeat.Store(nil)
		c.waitForStatus(func(s Status) bool {
			return !slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return node.ID == "n0" })
		})
	})
}
