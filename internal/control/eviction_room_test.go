package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// evictFirstNode stops n0, and returns the status once it has lost its slots.
func (c *testCluster) evictFirstNode() Status {
	c.processes["n0"].stop()
	time.Sleep(time.Minute)
	c.waitForStatus(func(s Status) bool { return countDownOwners(s) == 0 })
	return c.getStatus()
}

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
			require.Equal(t, test.expectedCount, findNode(c.evictFirstNode(), "n8").SlotCount)
		})
	}
}

func TestSteadyLimitGivesNoNodeMoreThanTheFaultLimit(t *testing.T) {
	runClusterTest(t, 4, 1, setSchedule, func(t *testing.T, c *testCluster) {
		// Three owners may hold 3 * 21 * 8 of the 512 slots, which leaves 8: 92% of the standby node's disk, but over 88%.
		c.setDiskSizes(1000, getNodeIDs(0, 4))
		c.setDiskSizes(9, getNodeIDs(4, 5))
		status := c.evictFirstNode()
		require.Empty(t, c.getCommittee(status.Epoch).GetTolerance().Warnings)
	})
}

func TestActivationKeepsToTheSteadyLimit(t *testing.T) {
	runClusterTest(t, 8, 1, setSchedule, func(t *testing.T, c *testCluster) {
		// The share of n8 is 57 slots. 88% of its disk are 52 slots, and 92% are 55.
		c.setDiskSizes(200, getNodeIDs(0, 8))
		c.setDiskSizes(60, getNodeIDs(8, 9))
		require.Equal(t, 52, c.applyChange(Change{Activate: getNodeIDs(8, 9)}).GetSlotCount("n8"))
	})
}

func TestFullOwnerThatStaysDoesNotRaiseTheSteadyLimit(t *testing.T) {
	runClusterTest(t, 8, 1, setSchedule, func(t *testing.T, c *testCluster) {
		c.setDiskSizes(200, getNodeIDs(0, 7))
		c.setDiskSizes(65, getNodeIDs(7, 9))
		require.Equal(t, 57, findNode(c.evictFirstNode(), "n8").SlotCount)
	})
}

func TestEvictionPrefersAStandbyThatKeepsToTheSteadyLimit(t *testing.T) {
	runClusterTest(t, 8, 2, setSchedule, func(t *testing.T, c *testCluster) {
		c.setDiskSizes(200, getNodeIDs(0, 1))
		c.setDiskSizes(70, getNodeIDs(1, 7))
		c.setDiskSizes(76, getNodeIDs(7, 8))
		c.setDiskSizes(65, getNodeIDs(8, 9))
		c.setDiskSizes(200, getNodeIDs(9, 10))
		require.LessOrEqual(t, findNode(c.evictFirstNode(), "n8").SlotCount, 57)
	})
}

// 88% of the standby node's disk are 57 slots, and 92% are 59. Of the other owners only n7 has room, for 5 or 6 of the 64.
// No plan rebuilds every slot within 88%, so the standby node must take exactly the remaining ones.
func TestEvictionWithoutOtherRoomExceedsTheSteadyLimitByTheMinimum(t *testing.T) {
	for diskSize, expectedCount := range map[int64]int{76: 59, 77: 58} {
		runClusterTest(t, 8, 1, setSchedule, func(t *testing.T, c *testCluster) {
			c.setDiskSizes(200, getNodeIDs(0, 1))
			c.setDiskSizes(70, getNodeIDs(1, 7))
			c.setDiskSizes(diskSize, getNodeIDs(7, 8))
			c.setDiskSizes(65, getNodeIDs(8, 9))
			status := c.evictFirstNode()
			require.Equal(t, expectedCount, findNode(status, "n8").SlotCount)
			require.Zero(t, findNode(status, "n0").SlotCount)
		})
	}
}

func TestEvictedNodeOfUnknownSizeDoesNotRaiseTheSteadyLimit(t *testing.T) {
	runClusterTest(t, 8, 1, setSchedule, func(t *testing.T, c *testCluster) {
		c.setDiskSizes(200, getNodeIDs(0, 8))
		c.setDiskSizes(65, getNodeIDs(8, 9))
		c.processes["n0"].stop()
		c.restartController(c.store)
		require.Equal(t, 57, findNode(c.evictFirstNode(), "n8").SlotCount)
	})
}

func TestDrainAboveTheSteadyLimitNeedsForce(t *testing.T) {
	runClusterTest(t, 4, 1, setSchedule, func(t *testing.T, c *testCluster) {
		// The three other owners may hold 504 of the 512 slots, and 8 slots are 89% of the standby node's disk.
		c.setDiskSizes(1000, getNodeIDs(0, 4))
		c.setDiskSizes(9, getNodeIDs(4, 5))
		change := Change{Drain: getNodeIDs(0, 1)}
		_, err := retryCall(c, (*Controller).ApplyChange, change)
		require.ErrorContains(t, err, "would fill standby node n4 above 88%")
		change.IsForced = true
		require.Equal(t, 8, c.applyChange(change).GetSlotCount("n4"))
	})
}

func TestDrainThatExceedsTheFaultLimitForLackOfRoomNeedsForce(t *testing.T) {
	for _, drainedCount := range []int{1, 4} {
		runClusterTest(t, 3+drainedCount, 1, setSchedule, func(t *testing.T, c *testCluster) {
			// Three owners may hold 504 of the 512 slots, and the fourth has no room for the other 8.
			small := getNodeIDs(3+drainedCount, 4+drainedCount)
			c.setDiskSizes(1000, getNodeIDs(0, 3+drainedCount))
			c.setDiskSizes(6, small)
			c.applyChange(Change{Activate: small})
			c.waitForHandover()
			change := Change{Drain: getNodeIDs(0, drainedCount)}
			_, err := retryCall(c, (*Controller).ApplyChange, change)
			require.ErrorContains(t, err, "more than f shards", "drainedCount %d", drainedCount)
			change.IsForced = true
			c.applyChange(change)
		})
	}
}
