package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
)

func TestReturnedZoneGetsSlotsWithoutASchedule(t *testing.T) {
	setFourZones := func(config *Config) {
		setFourZonesAndSchedule(config)
		config.EpochDuration = 0
	}
	runClusterTest(t, 8, 8, setFourZones, func(t *testing.T, c *testCluster) {
		zoneNodes := []committee.NodeID{"n3", "n7", "n11", "n15"}
		require.False(t, c.getStatus().HasOverloadedDomain)
		c.stopNodes(zoneNodes)
		time.Sleep(3 * c.config.EvictionTimeout)
		require.True(t, c.waitForHandover().HasOverloadedDomain, "after the eviction")
		c.startNodes(zoneNodes)
		time.Sleep(c.config.EvictionTimeout)
		status := c.waitForHandover()
		require.False(t, status.HasOverloadedDomain, "after the return")
		c.requireZonesWithinFaultLimit()
		time.Sleep(c.config.EvictionTimeout)
		require.Equal(t, status.Epoch, c.getStatus().Epoch)
	})
}
