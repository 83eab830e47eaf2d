package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestDeposedLeaderConfirmsNoPolicy(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		version, deposed := c.changePolicy(PolicyChange{}).Version, c.controller.Load()
		heartbeat := membership.Heartbeat{Incarnation: c.gateway.agent.GetIncarnation(), NeedsPolicyConfirmation: true, Format: c.config.Genesis.Format}
		reply, err := deposed.ServeHeartbeat(t.Context(), c.gateway.peer, heartbeat)
		require.NoError(t, err)
		require.Equal(t, version, reply.ConfirmedPolicyVersion)

		defer c.stopController()
		c.startController()
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}})
		reply, _ = deposed.ServeHeartbeat(t.Context(), c.gateway.peer, heartbeat)
		require.Zero(t, reply.ConfirmedPolicyVersion)
	})
}
