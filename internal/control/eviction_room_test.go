package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEvictionFillsAStandbyAboveTheSteadyLimitOnlyIfItMust(t *testing.T) {
	// Each of the 8 owners has 64 slots. 88% of the standby node's disk are 57 slots, and 92% are 59.
	for _, test := range []struct {
		ownerDiskSize, lastOwnerDiskSize int64
		expectedCount                    int
	}{{200, 200, 57}, {70, 76, 59}} {
		runClusterTest(t, 8, 1, setSchedule, func(t *testing.T, c *testCluster) {
			c.setDiskSizes(test.ownerDiskSize, getNodeIDs(0, 7))
			c.setDiskSizes(test.lastOwnerDiskSize, getNodeIDs(7, 8))
			c.setDiskSizes(65, getNodeIDs(8, 9))
			c.processes["n0"].stop()
			time.Sleep(time.Minute)
			c.waitForStatus(func(s Status) bool { return countDownOwners(s) == 0 })
			require.Equal(t, test.expectedCount, findNode(c.getStatus(), "n8").SlotCount)
		})
	}
}

func TestSteadyLimitGivesNoNodeMoreThanTheFaultLimit(t *testing.T) {
	runClusterTest(t, 4, 1, setSchedule, func(t *testing.T, c *testCluster) {
		// Three owners may hold 3 * 21 * 8 of the 512 slots, which leaves 8: 92% of the standby node's disk, but over 88%.
		c.setDiskSizes(1000, getNodeIDs(0, 4))
		c.setDiskSizes(9, getNodeIDs(4, 5))
		c.processes["n0"].stop()
		time.Sleep(time.Minute)
		status := c.waitForStatus(func(s Status) bool { return countDownOwners(s) == 0 })
		require.Empty(t, c.getCommittee(status.Epoch).GetTolerance().Warnings)
	})
}
