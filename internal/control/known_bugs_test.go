package control

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/membership/reachability"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// setFourZonesAndSchedule puts the member with index i in zone i mod 4.
func setFourZonesAndSchedule(config *Config) {
	setSchedule(config)
	for index := range config.Genesis.Members {
		config.Genesis.Members[index].Zone = fmt.Sprint("zone", index%4)
	}
}

// requireZonesWithinFaultLimit requires that no zone owns more than f shards of a partition in the current epoch.
func (c *testCluster) requireZonesWithinFaultLimit() {
	c.t.Helper()
	current := c.getCommittee(c.getStatus().Epoch)
	for partition := range current.Params.PartitionCount {
		shardCounts := map[string]int{}
		for _, member := range current.Members {
			shardCounts[member.Zone] += current.GetOwnedShards(member.ID, partition).Count()
		}
		for _, shardCount := range shardCounts {
			require.LessOrEqual(c.t, shardCount, (current.Params.ShardCount-1)/3, "shards of partition %d: %v", partition, shardCounts)
		}
	}
}

func TestZoneThatReturnsAfterItsEvictionGetsSlots(t *testing.T) {
	runClusterTest(t, 8, 8, setFourZonesAndSchedule, func(t *testing.T, c *testCluster) {
		zoneNodes := []committee.NodeID{"n3", "n7", "n11", "n15"}
		c.requireZonesWithinFaultLimit()
		c.stopNodes(zoneNodes)
		time.Sleep(3 * c.config.EvictionTimeout)
		require.NotContains(t, getOwners(c.waitForHandover()), zoneNodes[0])
		c.startNodes(zoneNodes)
		for range 6 {
			c.waitForRotation()
		}
		c.waitForHandover()
		c.requireZonesWithinFaultLimit()
	})
}

// requireZoneLimitAfterScheduledRotation calls removeFirstNode during a handover that only zone1 completes.
func requireZoneLimitAfterScheduledRotation(t *testing.T, removeFirstNode func(*testCluster)) {
	runClusterTest(t, 7, 0, setFourZonesAndSchedule, func(_ *testing.T, c *testCluster) {
		for _, id := range []committee.NodeID{"n0", "n2", "n3", "n4", "n6"} {
			c.processes[id].setProgress(progressSynced)
		}
		c.rotateEpoch(RotateRequest{})
		removeFirstNode(c)
		c.waitForStatus(func(status Status) bool { return status.HasRemainder })
		c.requireZonesWithinFaultLimit()
		c.waitForRotation()
		c.requireZonesWithinFaultLimit()
	})
}

func TestScheduledRotationDuringADrainKeepsTheZoneLimit(t *testing.T) {
	requireZoneLimitAfterScheduledRotation(t, func(c *testCluster) { c.applyChange(Change{Drain: getNodeIDs(0, 1)}) })
}

func TestScheduledRotationDuringAnEvictionKeepsTheZoneLimit(t *testing.T) {
	requireZoneLimitAfterScheduledRotation(t, func(c *testCluster) {
		c.stopNodes(getNodeIDs(0, 1))
		time.Sleep(c.config.EvictionTimeout)
	})
}

func TestEpochsStartDuringAStreamOfBlocks(t *testing.T) {
	const epochDuration, blockInterval, heartbeatDelay = 10 * time.Second, 50 * time.Millisecond, 200 * time.Millisecond
	runClusterTest(t, 4, 0, func(config *Config) { config.EpochDuration = epochDuration }, func(t *testing.T, c *testCluster) {
		for _, process := range c.processes {
			process.setHeartbeatEdit(func(*membership.Heartbeat) { time.Sleep(heartbeatDelay) })
		}
		firstEpoch, blockCount := c.getStatus().Epoch, int(3*epochDuration/blockInterval)
		blockErrors := make(chan error, blockCount)
		for index := range blockCount {
			go func() {
				_, err := retryCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1, byte(index >> 8), byte(index)}}})
				blockErrors <- err
			}()
			time.Sleep(blockInterval)
		}
		lastEpoch := c.getSnapshot().getEpoch()
		for range blockCount {
			require.NoError(t, <-blockErrors)
		}
		require.Greater(t, lastEpoch, firstEpoch, "the epoch after %s", 3*epochDuration)
	})
}

func TestScheduleContinuesBesideASourceThatCannotRelease(t *testing.T) {
	runClusterTest(t, 8, 1, setSchedule, func(t *testing.T, c *testCluster) {
		c.setProgress(progressCopied)
		slot, _, _ := findMovedSlot(t, c.rotateEpoch(RotateRequest{}))
		// The link to its successor is broken, so only this source keeps its slots.
		for id, process := range c.processes {
			if id != slot.Sources[0] {
				process.setProgress(progressReleased)
			}
		}
		c.waitForStatus(func(status Status) bool { return status.HandoverComplete })
		firstEpoch := c.rotateEpoch(RotateRequest{}).Epoch
		movedSlotCount := 0
		for range 4 {
			if rotation := c.waitForRotation().LastRotation; rotation.Epoch > firstEpoch {
				movedSlotCount += rotation.MovedSlotCount
			}
		}
		require.Positive(t, movedSlotCount, "the slots that 4 scheduled rotations have moved")
	})
}

func TestSplitReshuffleSurvivesAScheduledRotation(t *testing.T) {
	runClusterTest(t, 4, 0, setSchedule, func(t *testing.T, c *testCluster) {
		c.setProgress(progressSynced)
		c.rotateEpoch(RotateRequest{Mode: planner.ModeReshuffle, Fraction: 1})
		require.True(t, c.getStatus().HasRemainder, "before the scheduled rotation")
		require.True(t, c.waitForRotation().HasRemainder, "after the scheduled rotation")
	})
}

func TestLeaderChangeKeepsTheEvictionTimeoutOfAnUnreachableNode(t *testing.T) {
	runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
		gateways := []*testProcess{c.gateway, c.newProcess(identity.Peer{Role: identity.RoleGateway, ID: "g1"})}
		defer gateways[1].stop()
		setGatewaysCutOff := func(isCutOff bool) {
			for _, gateway := range gateways {
				gateway.isCutOff.Store(isCutOff)
			}
		}
		for _, gateway := range gateways {
			gateway.agent.SetProbeReport(reachability.Report{Unreachable: getNodeIDs(0, 1)})
		}
		time.Sleep(DefaultEvictionTimeout - time.Minute)
		require.Contains(t, c.getSnapshot().History.FailureDurations, committee.NodeID("n0"))
		setGatewaysCutOff(true)
		c.restartController(c.store)
		time.Sleep(3 * time.Second)
		setGatewaysCutOff(false)
		time.Sleep(2 * time.Minute)
		require.Zero(t, findNode(c.getStatus(), "n0").SlotCount, "the slots of n0, a minute after its eviction timeout")
	})
}

func TestRotationWhoseCallerHasTimedOutDoesNotStart(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Minute)
		for _, process := range c.processes {
			process.setHeartbeatEdit(func(*membership.Heartbeat) { time.Sleep(2 * time.Second) })
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.controller.Load().Rotate(ctx, RotateRequest{})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.EqualValues(t, 1, c.getSnapshot().getEpoch(), "the epoch at the timeout")
		time.Sleep(time.Minute)
		require.Nil(t, c.getStatus().LastRotation)
	})
}

// Four lean nodes will be 65% full after the drain, and would need 97% in the full layout.
func TestConversionDuringADrainCountsTheAwaitedSlots(t *testing.T) {
	const diskBytes, slotBytes = 1000 << 30, 40 << 30
	runClusterTest(t, 5, 0, nil, func(t *testing.T, c *testCluster) {
		requireCall(c, (*Controller).ChangeLayout, LayoutChange{Layout: membership.LayoutLean})
		for id, process := range c.processes {
			storedBytes := int64(c.getCommittee(1).GetSlotCount(id)) * slotBytes
			process.setHeartbeatEdit(func(heartbeat *membership.Heartbeat) {
				if report := heartbeat.Report; report != nil {
					report.StoredBytes, report.FreeBytes = storedBytes, diskBytes-storedBytes
					report.Conversion = membership.LayoutReport{Layout: membership.LayoutLean, OmittedBytes: storedBytes / 2}
				}
			})
		}
		c.setProgress(progressSynced)
		require.Zero(t, c.applyChange(Change{Drain: getNodeIDs(0, 1)}).GetSlotCount("n0"))
		time.Sleep(5 * time.Second)
		_, err := retryCall(c, (*Controller).ChangeLayout, LayoutChange{Layout: membership.LayoutFull})
		require.ErrorIs(t, err, ErrInvalid)
	})
}
