package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The gateway's routing state, which calls the nodes up, is from before the outage.
func TestUnrecoveredLeaderDoesNotConfirmAGatewaysAdvice(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		time.Sleep(5 * time.Second)
		require.True(t, c.gateway.agent.HasControllerContact())
		c.stopController()
		for _, process := range c.processes {
			process.stop()
		}
		c.startController()
		time.Sleep(time.Minute)
		require.False(t, c.gateway.agent.HasControllerContact())
	})
}
