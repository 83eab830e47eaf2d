package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership/reachability"
)

func TestOutageStaysUnconfirmedIfTheGatewayReconnectsWhileTheStatusIsBuilt(t *testing.T) {
	runClusterTest(t, 4, 0, enrollOneGateway, func(t *testing.T, c *testCluster) {
		c.gateway.stop()
		c.restartController(c.store)
		time.Sleep(3 * time.Second)
		leader := c.controller.Load().term.Load()
		status := leader.status.buildStatus()
		c.gateway.start()
		time.Sleep(time.Second)
		require.True(t, leader.status.isOutageUnconfirmed(status))
	})
}

func TestUnreachableFlagOfAnEarlierObservationIsNotRepeated(t *testing.T) {
	runClusterTest(t, 4, 0, enrollOneGateway, func(t *testing.T, c *testCluster) {
		leader := c.controller.Load().term.Load()
		observed := leader.observeNodes(leader.getSnapshot())
		nodeID := observed.committee.Members[0].ID
		observed.verdicts = map[committee.NodeID]reachability.Verdict{nodeID: {IsCutFromPartners: true}}
		for _, earlierFlags := range [][]string{nil, {health.FlagUnreachable}} {
			status := Status{Nodes: []NodeStatus{{ID: nodeID, Flags: earlierFlags}}}
			leader.status.addRotationStatus(&status, observed, leader.describeCluster(observed))
			require.Equal(t, []string{health.FlagUnreachable}, status.Nodes[0].Flags)
		}
	})
}
