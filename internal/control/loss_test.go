package control

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

func TestNewLeaderRefusesToDeclareRunningNodesLost(t *testing.T) {
	runClusterTest(t, 8, 0, nil, func(t *testing.T, c *testCluster) {
		c.latency.Store(int64(100 * time.Millisecond))
		c.restartController(c.store)
		_, err := retryCall(c, (*Controller).ApplyChange, Change{DeclareLost: []committee.NodeID{"n0", "n1", "n2"}})
		require.ErrorContains(t, err, "is up and has its data")
		require.Empty(t, findNode(c.waitForHandover(), "n0").Flags)
	})
}

func TestRefusedLossDeclarationDoesNotCompleteRecovery(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		oldDisk := c.store.Clone()
		_, err := retryCall(c, (*Controller).ChangePolicy, PolicyChange{RevokeTokens: []string{"initial"}})
		require.NoError(t, err)
		c.gateway.stop()
		for _, process := range c.processes {
			process.stop()
		}
		c.restartController(oldDisk)
		_, err = retryCall(c, (*Controller).ApplyChange, Change{DeclareLost: slices.Collect(maps.Keys(c.processes))})
		require.ErrorIs(t, err, ErrInvalid)
		_, err = retryCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}})
		require.ErrorIs(t, err, ErrUnavailable)

		for _, process := range c.processes {
			process.start()
		}
		listing, err := retryCall(c, (*Controller).ChangePolicy, PolicyChange{})
		require.NoError(t, err)
		require.Empty(t, listing.Tokens)
	})
}
