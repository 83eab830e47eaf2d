package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// Bug 7944.
func TestBlockDuringAnOutageReachesAWitnessThatMissedAnEpoch(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		c.gateway.stop()
		c.stopNodes(getNodeIDs(2, 3))
		c.rotateEpoch(RotateRequest{})
		c.stopNodes(getNodeIDs(0, 2))
		c.restartController(c.store)
		c.startNodes(getNodeIDs(2, 3))
		c.gateway.start()
		listing := requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}})
		require.Equal(t, []blob.ID{{1}}, listing.Blocked)
	})
}
