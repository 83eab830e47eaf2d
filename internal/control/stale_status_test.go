package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutageStaysUnconfirmedIfTheGatewayReconnectsWhileTheStatusIsBuilt(t *testing.T) {
	runClusterTest(t, 4, 0, enrollOneGateway, func(t *testing.T, c *testCluster) {
		c.gateway.stop()
		c.restartController(c.store)
		time.Sleep(3 * time.Second)
		leader := c.controller.Load().term.Load()
		status := leader.buildStatus()
		c.gateway.start()
		time.Sleep(time.Second)
		require.True(t, leader.isOutageUnconfirmed(status))
	})
}
