package control

import (
	"testing"
	"time"
)

func TestAccusationOutlastsAChangeOfLeader(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(_ *testing.T, c *testCluster) {
		c.stopController()
		c.gateway.agent.ReportFaultyNode("n0", "wrong sliver")
		time.Sleep(3 * time.Second)
		c.startController()
		c.waitForStatus(func(status Status) bool { return findNode(status, "n0").QuarantineReason != "" })
	})
}
