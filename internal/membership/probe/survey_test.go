package probe_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership/reachability"
)

func TestSurveyProbesEveryOwnerWithoutWaitingForTheSweep(t *testing.T) {
	runGatewayTest(t, func(t *testing.T, g *testGateway) {
		g.network.Partition("g0", "n7")
		g.sendRequest(t, reachability.Request{GatewayCount: 128, OwnerRound: 5})
		time.Sleep(reachability.ProbeTimeout + 500*time.Millisecond)
		require.Equal(t, reachability.Report{Unreachable: []committee.NodeID{"n7"}, OwnerRound: 5}, *g.report.Load())
	})
}
