package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestLeaderNeedsOnlyCallersThatRestoreAQuorum(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		callers := []identity.Peer{{Role: identity.RoleNode, ID: "n0"}}
		// A quorum is 3 of the 4 nodes.
		for index, isNeeded := range []bool{false, true, false} {
			c.processes[getNodeIDs(0, 4)[index]].stop()
			time.Sleep(2 * downTimeout)
			require.Equal(t, isNeeded, c.controller.Load().NeedsCallers(callers), "%d nodes are silent", index+1)
			require.Equal(t, index == 0, c.controller.Load().HasReplicaQuorum(c.controller.Load().ListCallers()))
		}
	})
}
