package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/membership"
)

// Bug 8441: the only node of a fourth zone, which failed whenever it copied, got slots again after each settling time.
func TestNodeWhoseHandoversAreReversedGetsSlotsAfterLongerDelays(t *testing.T) {
	setStandbyZone := func(config *Config) {
		config.EvictionTimeout = 10 * time.Minute
		for index, zone := range []string{"a", "a", "b", "b", "c", "c", "d"} {
			config.Genesis.Members[index].Zone = zone
		}
	}
	runClusterTest(t, 6, 1, setStandbyZone, func(t *testing.T, c *testCluster) {
		standby := getNodeIDs(6, 7)
		hasSlots := func() bool { return c.getSnapshot().committee.GetSlotCount(standby[0]) > 0 }
		measureDelay := func(expected bool) (delay time.Duration) {
			for ; hasSlots() != expected; delay += time.Second {
				require.Less(t, delay, 2*c.config.EvictionTimeout, "hasSlots is not %t", expected)
				time.Sleep(time.Second)
			}
			return delay
		}
		// The sources keep the slots of the standby node, which completes none and so holds none.
		c.setProgress(progressCopied)
		c.processes[standby[0]].setProgress(progressNone)
		c.processes[standby[0]].setHeartbeatEdit(func(heartbeat *membership.Heartbeat) {
			if report := heartbeat.Report; report != nil {
				report.HeldSlots = nil
			}
		})
		delay := measureDelay(true)
		for range 2 {
			c.stopNodes(standby)
			measureDelay(false)
			c.startNodes(standby)
			previousDelay := delay
			delay = measureDelay(true)
			require.Greater(t, delay, 2*previousDelay)
		}
		c.setProgress(progressReleased)
		require.False(t, c.waitForHandover().HasOverloadedDomain)
	})
}
