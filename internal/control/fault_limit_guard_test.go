package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
)

func TestDrainThatExceedsTheFaultLimitBesideAFullDiskNeedsForce(t *testing.T) {
	setParams := func(config *Config) { config.Genesis.Params.ShardCount, config.Genesis.Params.PartitionCount = 4, 16 }
	runClusterTest(t, 5, 0, setParams, func(t *testing.T, c *testCluster) {
		c.processes["n4"].setHeartbeatEdit(reportFullDisk)
		_, err := retryCall(c, (*Controller).ApplyChange, Change{Drain: getNodeIDs(0, 1)})
		require.ErrorIs(t, err, ErrInvalid)
	})
}

func TestStandbyRemovalNeedsNoForceWhileTheFaultLimitIsExceeded(t *testing.T) {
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

func TestWeightThatRaisesAnExcessOverTheFaultLimitNeedsForce(t *testing.T) {
	setParams := func(config *Config) { config.Genesis.Params.ShardCount, config.Genesis.Params.PartitionCount = 4, 16 }
	runClusterTest(t, 5, 0, setParams, func(t *testing.T, c *testCluster) {
		requireCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: getNodeIDs(4, 5), Duration: time.Hour})
		c.applyChange(Change{Drain: getNodeIDs(0, 1), IsForced: true})
		c.waitForHandover()
		member := c.config.Genesis.Members[1]
		c.applyChange(Change{AddNodes: []committee.Member{member}})
		member.Weight *= 100
		for _, change := range []Change{{AddNodes: []committee.Member{member}}, {Weights: map[committee.NodeID]int{member.ID: member.Weight}}} {
			_, err := retryCall(c, (*Controller).ApplyChange, change)
			require.ErrorContains(t, err, "more than f shards")
		}
	})
}

func TestDrainToThreeMembersNeedsNoForce(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		c.applyChange(Change{Drain: getNodeIDs(0, 1)})
		require.Zero(t, findNode(c.waitForHandover(), "n0").SlotCount)
	})
}

func TestActivationWithoutEffectFailsDuringASplitRotation(t *testing.T) {
	setWeights := func(config *Config) {
		config.Genesis.Params.ShardCount, config.Genesis.Params.PartitionCount = 4, 8
		for index := range config.Genesis.Members {
			config.Genesis.Members[index].Weight = 1000
		}
		config.Genesis.Members[7].Weight = 1
	}
	runClusterTest(t, 6, 2, setWeights, func(t *testing.T, c *testCluster) {
		c.setProgress(progressNone)
		c.rotateEpoch(RotateRequest{Mode: planner.ModeReshuffle, Fraction: 1})
		require.True(t, c.getStatus().HasRemainder)
		_, err := retryCall(c, (*Controller).ApplyChange, Change{Activate: getNodeIDs(7, 8)})
		require.ErrorContains(t, err, "less than one slot")
		c.applyChange(Change{Activate: getNodeIDs(6, 7)})
		c.setProgress(progressReleased)
		require.Positive(t, findNode(c.waitForHandover(), "n6").SlotCount)
	})
}
