package control

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestRevokedIssuerCannotBeAddedAgain(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		c.changePolicy(PolicyChange{AddIssuer: &membership.Issuer{Name: "shop", PublicKey: issuerKey}})
		c.changePolicy(PolicyChange{RevokeIssuers: []string{"shop"}})
		c.restartController(&controltest.MemoryStore{})
		for _, issuer := range []membership.Issuer{{Name: "shop", PublicKey: issuerKey}, {Name: "shop", PublicKey: issuerKey + "\n", Owner: "alice"}} {
			_, err := retryCall(c, (*Controller).ChangePolicy, PolicyChange{AddIssuer: &issuer})
			require.ErrorContains(t, err, "was revoked with this key")
		}
		require.Len(t, c.changePolicy(PolicyChange{AddIssuer: &membership.Issuer{Name: "shop-2", PublicKey: issuerKey}}).Issuers, 1)
	})
}

// Only the nodes that are down hold the policy that blocks blob 2, which was signed after the clock's correction.
func TestBlockDuringAnOutageWorksAfterTheClockWasAhead(t *testing.T) {
	var clockOffset atomic.Int64
	editConfig := func(config *Config) {
		enrollOneGateway(config)
		config.Now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	}
	runClusterTest(t, 4, 0, editConfig, func(t *testing.T, c *testCluster) {
		block := func(id byte) { requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{id}}}) }
		clockOffset.Store(int64(24 * time.Hour))
		block(1)
		clockOffset.Store(0)
		oldDisk := c.store.Clone()
		c.gateway.stop()
		c.stopNodes(getNodeIDs(2, 4))
		block(2)
		c.stopNodes(getNodeIDs(0, 2))
		c.restartController(oldDisk)
		c.startNodes(getNodeIDs(2, 4))
		c.gateway.start()
		block(3)
		block(4)
		require.True(t, c.gateway.agent.IsBlocked(blob.ID{4}))

		c.startNodes(getNodeIDs(0, 2))
		c.waitForHandover()
		listing := requireCall(c, (*Controller).ChangePolicy, PolicyChange{Unblock: []blob.ID{{4}}})
		require.Equal(t, []blob.ID{{1}, {2}, {3}}, listing.Blocked)
		require.InDelta(t, time.Now().UnixMilli(), listing.Version%generationSize, 10_000, "the version follows the clock again")
		require.False(t, c.gateway.agent.IsBlocked(blob.ID{4}))
	})
}

func TestRevocationBelowAQuorumReturnsOnceTheRunningWitnessesHaveIt(t *testing.T) {
	runClusterTest(t, 5, 0, enrollTwoGateways, func(t *testing.T, c *testCluster) {
		c.stopNodes(getNodeIDs(0, 2))
		time.Sleep(2 * downTimeout)
		c.latency.Store(int64(200 * time.Millisecond))
		result := requireCall(c, (*Controller).ApplyChange, Change{Revoke: []identity.Peer{{Role: identity.RoleGateway, ID: "g1"}}, IsForced: true})
		for _, node := range getNodeIDs(2, 5) {
			require.GreaterOrEqual(t, c.processes[node].agent.GetCommittee().Epoch, result.Epoch, "the epoch of %s", node)
		}
	})
}
