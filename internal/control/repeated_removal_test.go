package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

// The client repeats a call that has timed out, and the first attempt's epoch may start in between.
func TestRepeatedRemovalAcceptsAnUnregisteredNode(t *testing.T) {
	knownbug.ExpectFailure(t, 8773)
	runClusterTest(t, 4, 1, nil, func(t *testing.T, c *testCluster) {
		removal := Change{Remove: getNodeIDs(4, 5)}
		c.applyChange(removal)
		_, isMember := c.getSnapshot().findMember("n4")
		require.False(t, isMember, "the removed standby node is registered")
		_, err := c.controller.Load().ApplyChange(t.Context(), removal)
		require.NoError(t, err)
	})
}
