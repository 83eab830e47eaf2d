package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// Bug 8765.
func TestRepeatedRevocationAcceptsAnUnregisteredNode(t *testing.T) {
	newRevocation := func(node committee.NodeID) Change {
		return Change{Revoke: []identity.Peer{{Role: identity.RoleNode, ID: string(node)}}, Remove: []committee.NodeID{node}}
	}
	runClusterTest(t, 4, 1, nil, func(t *testing.T, c *testCluster) {
		c.applyChange(newRevocation("n4"))
		_, isMember := c.getSnapshot().findMember("n4")
		require.False(t, isMember, "the revoked standby node is registered")
		_, err := c.controller.Load().ApplyChange(t.Context(), newRevocation("n4"))
		require.NoError(t, err)
		_, err = c.controller.Load().ApplyChange(t.Context(), newRevocation("unknown"))
		require.ErrorContains(t, err, `no node is named "unknown"`)
	})
}
