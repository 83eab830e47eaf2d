package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/knownbug"
)

func TestDrainThatExceedsTheFaultLimitBesideAFullDiskNeedsForce(t *testing.T) {
	knownbug.ExpectFailure(t, 488)
	setParams := func(config *Config) { config.Genesis.Params.ShardCount, config.Genesis.Params.PartitionCount = 4, 16 }
	runClusterTest(t, 5, 0, setParams, func(t *testing.T, c *testCluster) {
		c.processes["n4"].setHeartbeatEdit(reportFullDisk)
		_, err := retryCall(c, (*Controller).ApplyChange, Change{Drain: getNodeIDs(0, 1)})
		require.ErrorIs(t, err, ErrInvalid)
	})
}

func TestStandbyRemovalNeedsNoForceWhileTheFaultLimitIsExceeded(t *testing.T) {
	knownbug.ExpectFailure(t, 489)
	runClusterTest(t, 4, 1, setSchedule, func(t *testing.T, c *testCluster) {
		c.setDiskSizes(1000, getNodeIDs(0, 4))
		c.setDiskSizes(6, getNodeIDs(4, 5))
		c.applyChange(Change{Activate: getNodeIDs(4, 5)})
		c.waitForHandover()
		c.applyChange(Change{Drain: getNodeIDs(0, 1), IsForced: true})
		c.waitForHandover()
		require.Zero(t, findNode(c.getStatus(), "n0").SlotCount)
		c.applyChange(Change{Remove: getNodeIDs(0, 1)})
	})
}
