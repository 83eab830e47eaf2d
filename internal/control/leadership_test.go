package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control/controltest"
)

func TestDeposedLeaderDoesNotAnswerFromItsOldState(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		block := PolicyChange{Block: []blob.ID{{1}}}
		_, err := retryCall(c, (*Controller).ChangePolicy, block)
		require.NoError(t, err)
		deposed := c.controller.Load()
		defer c.stopController()
		c.startController()
		_, err = retryCall(c, (*Controller).ChangePolicy, PolicyChange{Unblock: block.Block})
		require.NoError(t, err)

		_, err = deposed.ChangePolicy(t.Context(), block)
		require.ErrorIs(t, err, errNotLeader)
	})
}

func TestReplacedControllerRefusesCallsOnceAGatewayReachesIt(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		oldConfig, oldDisk := c.config, c.store.Clone()
		c.config.Genesis.ControllerSetVersion, c.config.PeerAddresses = 1, []string{"moved:7500"}
		c.restartController(&controltest.MemoryStore{})
		_, err := retryCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		for _, process := range c.processes {
			process.stop()
		}

		c.config = oldConfig
		c.restartController(oldDisk)
		time.Sleep(time.Minute)
		_, err = c.controller.Load().GetStatus(t.Context())
		require.ErrorIs(t, err, errNotLeader)
		require.ErrorContains(t, err, "moved:7500")
	})
}
