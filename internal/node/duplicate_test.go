package node

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

func TestOnlyTheProcessAtTheRegisteredAddressSendsHeartbeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, self := startNode(t), identity.Peer{Role: identity.RoleNode, ID: "n0"}
		agent, err := membership.NewAgent(membership.Config{FS: f.node.config.FS, Directory: "/copy", ClusterKey: f.ClusterPublicKey, Self: self})
		require.NoError(t, err)
		require.NoError(t, agent.InstallCommittee(f.Committee.Bytes()))
		endpoint := rpc.NewEndpoint(rpc.Config{Network: f.network.NewHost(self)})
		defer endpoint.Close()
		New(Config{ID: "n0", Endpoint: endpoint, Agent: agent}).checkForDuplicate(t.Context())
		require.True(t, agent.SuspendHeartbeats(false))

		f.node.config.Agent.SuspendHeartbeats(true)
		f.node.checkForDuplicate(t.Context())
		require.False(t, f.node.config.Agent.SuspendHeartbeats(false))
	})
}

func TestAddressIsSilentOnlyIfTheProcessHasNeverAnsweredAtIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startNode(t)
		expiredContext, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		f.node.config.Endpoint.Close()
		f.node.checkForDuplicate(expiredContext)
		require.False(t, f.node.config.Agent.IsAddressSilent())

		New(f.node.config).checkForDuplicate(expiredContext)
		require.True(t, f.node.config.Agent.IsAddressSilent())
	})
}
