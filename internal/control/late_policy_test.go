package control

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/membership"
)

// requireRestrictionsOutlastFuturePolicy leaves only node 0 with a policy that was signed a day ahead, and restricts access
// under a later leader. restartNode must start node 0 again.
func requireRestrictionsOutlastFuturePolicy(t *testing.T, restartNode func(c *testCluster)) {
	var clockOffset atomic.Int64
	editConfig := func(config *Config) {
		config.Now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	}
	runClusterTest(t, 4, 0, editConfig, func(t *testing.T, c *testCluster) {
		shop := membership.Issuer{Name: "shop", PublicKey: issuerKey}
		c.changePolicy(PolicyChange{AddIssuer: &shop})
		c.changePolicy(PolicyChange{AddToken: &NewToken{Name: "leaked", Hash: blob.Hash{1}}})
		c.gateway.stop()
		c.stopNodes(getNodeIDs(1, 4))
		clockOffset.Store(int64(24 * time.Hour))
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}})
		clockOffset.Store(0)
		c.stopNodes(getNodeIDs(0, 1))
		c.restartController(&controltest.MemoryStore{})
		c.startNodes(getNodeIDs(1, 4))
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Unblock: []blob.ID{{9}}}) // It waits for the recovery.
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{2}}, RevokeTokens: []string{"leaked"}, RevokeIssuers: []string{"shop"}})

		restartNode(c)
		c.waitForHandover()
		listing := requireCall(c, (*Controller).ChangePolicy, PolicyChange{})
		require.Equal(t, []blob.ID{{1}, {2}}, listing.Blocked)
		require.Empty(t, listing.Issuers)
		for _, token := range listing.Tokens {
			require.NotEqual(t, "leaked", token.Name)
		}
		_, err := retryCall(c, (*Controller).ChangePolicy, PolicyChange{AddIssuer: &shop})
		require.ErrorContains(t, err, "was revoked with this key")
	})
}

func TestReturningPolicyFromAFastClockUndoesNoRestriction(t *testing.T) {
	requireRestrictionsOutlastFuturePolicy(t, func(c *testCluster) { c.startNodes(getNodeIDs(0, 1)) })
}

func TestPolicyFromAFastClockUndoesNoRestrictionDuringARecovery(t *testing.T) {
	requireRestrictionsOutlastFuturePolicy(t, func(c *testCluster) {
		c.stopNodes(getNodeIDs(1, 4))
		c.restartController(c.store)
		c.startNodes(getNodeIDs(0, 4))
	})
}

// The leader has no policy of its own, and collects that of the fast clock first.
func TestPolicyFromAFastClockUndoesNoRestrictionDuringARecoveryFromTheNodes(t *testing.T) {
	requireRestrictionsOutlastFuturePolicy(t, func(c *testCluster) {
		c.stopNodes(getNodeIDs(1, 4))
		c.restartController(&controltest.MemoryStore{})
		c.startNodes(getNodeIDs(0, 1))
		time.Sleep(10 * time.Second)
		c.startNodes(getNodeIDs(1, 4))
	})
}

// The recovery needs the node that has the policy of the fast clock.
func TestPolicyFromAFastClockDelaysNoRecovery(t *testing.T) {
	requireRestrictionsOutlastFuturePolicy(t, func(c *testCluster) {
		c.stopNodes(getNodeIDs(1, 4))
		c.restartController(c.store)
		c.startNodes(getNodeIDs(0, 3))
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Unblock: []blob.ID{{9}}}) // It waits for the recovery.
		c.startNodes(getNodeIDs(3, 4))
	})
}
