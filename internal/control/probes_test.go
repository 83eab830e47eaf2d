package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership/reachability"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestStopCheckWaitsForTheProbesOfARestartedGateway(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Minute)
		c.gateway.restart(c.gateway.fs)
		c.gateway.agent.SetProbeReport(reachability.Report{})
		defer time.AfterFunc(7*time.Second, func() {
			c.gateway.agent.SetProbeReport(reachability.Report{Unreachable: []committee.NodeID{"n0"}})
			c.gateway.agent.ReportNow()
		}).Stop()
		time.Sleep(time.Second)
		require.NotEmpty(t, requireCall(c, (*Controller).CheckStop, getNodeIDs(1, 2)).Objection)
	})
}

func TestLastGatewayIsProtectedBeforeItFindsANewLeader(t *testing.T) {
	runClusterTest(t, 4, 0, enrollOneGateway, func(t *testing.T, c *testCluster) {
		c.applyChange(newGatewayEnrollment("stopped"))
		c.gateway.isCutOff.Store(true)
		c.restartController(c.store)
		defer time.AfterFunc(7*time.Second, func() { c.gateway.isCutOff.Store(false) }).Stop()
		_, err := retryCall(c, (*Controller).ApplyChange, Change{Revoke: []identity.Peer{c.gateway.peer}})
		require.ErrorContains(t, err, "no other gateway is up")
	})
}
