package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func TestNewLeaderAcceptsADeclarationWhileTheRemainingNodesAreInMaintenance(t *testing.T) {
	knownbug.ExpectFailure(t, 3052)
	runClusterTest(t, 7, 0, nil, func(t *testing.T, c *testCluster) {
		lostNodes, remainingNodes := getNodeIDs(0, 4), getNodeIDs(4, 7)
		requireCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: remainingNodes, Duration: time.Hour})
		c.stopNodes(lostNodes)
		c.restartController(c.store.Clone())
		time.Sleep(15 * time.Second)
		// A fix may accept either call first, so only the declaration is required to succeed.
		_, maintenanceError := retryCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: remainingNodes})
		_, err := retryCall(c, (*Controller).ApplyChange, Change{DeclareLost: lostNodes, IsForced: true})
		require.NoError(t, err, "the error of SetMaintenance with Duration 0 was: %v", maintenanceError)
	})
}
