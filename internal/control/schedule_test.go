package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/control/planner"
)

const testInterval = 6 * time.Minute

func setSchedule(config *Config) {
	config.EpochDuration, config.EvictionTimeout = testInterval, time.Minute
	config.Genesis.Params.ShardCount, config.Genesis.Params.PartitionCount = 64, 8
}

func getNodeIDs(first, end int) (ids []committee.NodeID) {
	for index := first; index < end; index++ {
		ids = append(ids, committeetest.GetNodeID(index))
	}
	return ids
}

func requireCall[Request, Reply any](
	c *testCluster, call func(*Controller, context.Context, Request) (Reply, error), request Request,
) Reply {
	c.t.Helper()
	reply, err := retryCall(c, call, request)
	require.NoError(c.t, err)
	return reply
}

// waitForAnnouncement returns the next owners, by partition and shard.
func (c *testCluster) waitForAnnouncement() map[int]map[int]committee.NodeID {
	time.Sleep(time.Until(*c.getStatus().NextRotation) - testInterval/6 + 5*time.Second)
	require.True(c.t, c.getStatus().IsRotationAnnounced)
	return c.getAnnouncedOwners()
}

// getAnnouncedOwners returns the union of the announcements that the nodes have received.
func (c *testCluster) getAnnouncedOwners() nextOwners {
	announced := nextOwners{}
	for _, process := range c.processes {
		for partition, owners := range process.agent.GetView().RoutingState.NextOwners {
			shards := announced[partition]
			allocateMap(&shards)
			maps.Copy(shards, owners)
			announced[partition] = shards
		}
	}
	return announced
}

// waitForRotation returns the status just after the next scheduled rotation.
func (c *testCluster) waitForRotation() Status {
	time.Sleep(time.Until(*c.getStatus().NextRotation) + 5*time.Second)
	return c.getStatus()
}

func TestOtherEpochsMoveNeitherTheScheduleNorTheDeadline(t *testing.T) {
	runClusterTest(t, 16, 2, setSchedule, func(t *testing.T, c *testCluster) {
		firstTime := *c.getStatus().NextRotation
		c.setProgress(progressSynced)
		for index := range 6 {
			time.Sleep(testInterval * 3 / 4)
			before := c.getStatus()
			if index == 3 {
				c.restartController(&controltest.MemoryStore{})
			}
			c.applyChange(
				Change{AddNodes: []committee.Member{committeetest.NewMember(committee.NodeID(fmt.Sprint("x", index)))}},
			)
			after := c.getStatus()
			passedCount := (time.Since(firstTime) + testInterval) / testInterval
			require.True(t, firstTime.Add(passedCount*testInterval).Equal(*after.NextRotation))
			require.True(t, before.Deadline.Equal(after.Deadline))
			require.Equal(t, passedCount >= 1, after.LastRotation != nil)
			require.Equal(t, passedCount >= 2, after.IsOverdue, "the handover of the first rotation is stuck")
		}
	})
}

func TestOverrunMakesTheNextRotationSmaller(t *testing.T) {
	runClusterTest(t, 20, 2, setSchedule, func(t *testing.T, c *testCluster) {
		c.processes["n20"].setProgress(progressSynced)
		for _, id := range getNodeIDs(0, 20) {
			c.processes[id].setProgress(progressCopied)
		}
		first := c.waitForRotation()
		require.Equal(t, planner.ModeReplace, first.LastRotation.Mode)
		second := c.waitForRotation()
		require.True(t, second.IsOverdue)
		require.Zero(t, second.LastRotation.MovedSlotCount)
		require.Greater(t, second.Epoch, first.Epoch, "expired data is collected only in a new epoch")
		require.Contains(t, fmt.Sprint(second.Warnings), "node n20: still copying")

		c.setProgress(progressReleased)
		third := c.waitForRotation()
		require.InDelta(t, first.LastRotation.MovedSlotCount, third.LastRotation.MovedSlotCount, 2)
		require.Empty(t, third.Warnings)
	})
}

func TestOverrunOfAReshuffleLeavesUnfinishedSlotsAlone(t *testing.T) {
	runClusterTest(t, 16, 0, setSchedule, func(t *testing.T, c *testCluster) {
		c.processes["n3"].setProgress(progressSynced)
		first, second := c.waitForRotation(), c.waitForRotation()
		require.Positive(t, second.LastRotation.MovedSlotCount)
		require.Less(t, second.LastRotation.MovedSlotCount, first.LastRotation.MovedSlotCount)
		for partition := range 8 {
			require.Equal(t, c.getCommittee(first.Epoch).GetOwnedShards("n3", partition),
				c.getCommittee(second.Epoch).GetOwnedShards("n3", partition))
		}
	})
}

func TestAnnouncedMovesSurviveOtherEvents(t *testing.T) {
	editConfig := func(config *Config) {
		setSchedule(config)
		for index := range config.Genesis.Members {
			config.Genesis.Members[index].Weight = 1 + index%3
		}
	}
	runClusterTest(t, 30, 6, editConfig, func(t *testing.T, c *testCluster) {
		for round := range 6 {
			announced := c.waitForAnnouncement()
			var stopped committee.NodeID
			switch round % 3 {
			case 0:
				c.applyChange(Change{})
			case 1:
				c.restartController(&controltest.MemoryStore{})
			case 2:
				stopped = slices.Min(slices.Collect(maps.Values(announced[round])))
				c.processes[stopped].stop()
			}
			status := c.waitForRotation()
			require.Equal(t, planner.ModeReplace, status.LastRotation.Mode)
			require.InDelta(t, 0.1, float64(status.LastRotation.MovedSlotCount)/float64(status.SlotCount), 0.03)
			for partition, owners := range announced {
				for shard, owner := range owners {
					require.Equal(t, owner != stopped, c.getCommittee(status.Epoch).GetSlot(partition, shard).Owner == owner)
				}
			}
			if stopped != "" {
				c.processes[stopped].start()
			}
		}
	})
}

func TestPauseCancelsAnAnnouncedRotation(t *testing.T) {
	runClusterTest(t, 8, 1, setSchedule, func(t *testing.T, c *testCluster) {
		firstTime := *c.getStatus().NextRotation
		require.NotEmpty(t, c.waitForAnnouncement())
		requireCall(c, (*Controller).ChangeSchedule, ScheduleChange{IsPaused: true})
		time.Sleep(time.Second)
		require.Empty(t, c.getAnnouncedOwners())
		c.restartController(&controltest.MemoryStore{})
		time.Sleep(2*testInterval + testInterval/2)
		status := c.getStatus()
		require.True(t, status.IsSchedulePaused && status.NextRotation == nil && status.Epoch == 1)

		requireCall(c, (*Controller).ChangeSchedule, ScheduleChange{})
		require.True(t, firstTime.Add(3*testInterval).Equal(*c.getStatus().NextRotation))
		requireCall(c, (*Controller).ChangeSchedule, ScheduleChange{IsPaused: true, Duration: testInterval})
		time.Sleep(testInterval + time.Second)
		require.EqualValues(t, 1, c.getStatus().Epoch)
		require.EqualValues(t, 2, c.waitForRotation().Epoch)

		_, err := c.controller.Load().ChangeSchedule(t.Context(), ScheduleChange{IsPaused: true, Duration: -1})
		require.ErrorIs(t, err, ErrInvalid)
	})
}

func TestPauseFailsARequestThatIsInItsNotice(t *testing.T) {
	runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
		time.AfterFunc(20*time.Second, func() {
			_, _ = c.controller.Load().ChangeSchedule(t.Context(), ScheduleChange{IsPaused: true})
		})
		_, err := c.controller.Load().Rotate(t.Context(), RotateRequest{Notice: time.Minute})
		require.ErrorContains(t, err, "cancelled")
		time.Sleep(time.Minute)
		require.EqualValues(t, 2, c.rotateEpoch(RotateRequest{}).Epoch, "an operator may rotate during a pause")
	})
}

func TestZoneInMaintenanceKeepsItsSlots(t *testing.T) {
	runClusterTest(t, 16, 2, setSchedule, func(t *testing.T, c *testCluster) {
		zone, first := getNodeIDs(0, 4), c.getCommittee(1)
		c.waitForAnnouncement()
		requireCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: zone, Duration: time.Hour})
		require.Empty(t, requireCall(c, (*Controller).CheckStop, zone).Objection)
		for _, id := range zone {
			c.processes[id].stop()
		}
		for range 3 {
			status := c.waitForRotation()
			require.Positive(t, status.LastRotation.MovedSlotCount)
			require.LessOrEqual(t, status.LastRotation.MovedSlotCount, 8*status.SpareShardCount)
		}
		latest := c.rotateEpoch(RotateRequest{Fraction: 1})
		for _, id := range zone {
			require.Contains(t, findNode(c.getStatus(), id).Flags, flagMaintenance)
			for partition := range 8 {
				require.Equal(t, first.GetOwnedShards(id, partition), latest.GetOwnedShards(id, partition))
			}
		}
		_, err := retryCall(c, (*Controller).ApplyChange, Change{Drain: zone[:1]})
		require.ErrorContains(t, err, "maintenance of node n0")

		requireCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: zone})
		c.waitForStatus(func(s Status) bool { return countDownOwners(s) == 0 })
	})
}

func TestScheduledRotationDoesNotRebuildANodeThatHasJustStopped(t *testing.T) {
	runClusterTest(t, 16, 2, setSchedule, func(t *testing.T, c *testCluster) {
		announced := c.waitForAnnouncement()
		var leaving []committee.NodeID
		for shard := range announced[0] {
			leaving = append(leaving, c.getCommittee(1).GetSlot(0, shard).Owner)
		}
		stopped := slices.DeleteFunc(getNodeIDs(0, 16), func(id committee.NodeID) bool { return slices.Contains(leaving, id) })[0]
		time.Sleep(30 * time.Second)
		c.processes[stopped].stop()
		require.Equal(t, 32, findNode(c.waitForRotation(), stopped).SlotCount)
	})
}

func TestEvictedNodesAreReplacedOnceNodesAreAvailable(t *testing.T) {
	runClusterTest(t, 16, 0, setSchedule, func(t *testing.T, c *testCluster) {
		countServing := func(s Status) int {
			return len(slices.DeleteFunc(s.Nodes, func(node NodeStatus) bool { return node.SlotCount == 0 }))
		}
		c.processes["n0"].stop()
		c.processes["n1"].stop()
		time.Sleep(2 * time.Minute)
		status := c.getStatus()
		require.Contains(t, fmt.Sprint(status.Warnings), "failed nodes without a replacement: 2")
		require.Equal(t, 14, countServing(status))
		c.restartController(&controltest.MemoryStore{})
		c.processes["n0"].start()
		c.processes["n1"].start()
		require.Zero(t, c.waitForStatus(func(s Status) bool { return countServing(s) == 16 }).VacancyCount)
	})
}

func TestUnfinishedEvictionsCountTowardsTheThird(t *testing.T) {
	runClusterTest(t, 9, 0, setSchedule, func(t *testing.T, c *testCluster) {
		requireCall(c, (*Controller).ChangeSchedule, ScheduleChange{IsPaused: true})
		c.setProgress(progressSynced)
		for _, id := range getNodeIDs(0, 4) {
			c.processes[id].stop()
			time.Sleep(10 * time.Second)
		}
		time.Sleep(5 * time.Minute)
		require.Equal(t, 1, countDownOwners(c.getStatus()))
		c.setProgress(progressReleased)
		c.waitForStatus(func(s Status) bool { return countDownOwners(s) == 0 })
	})
}

// Nodes delete expired data only up to the committee's start time (invariant I4).
func TestStartTimeAdvancesWithoutRotations(t *testing.T) {
	for _, interval := range []time.Duration{0, testInterval} {
		runClusterTest(t, 4, 1, func(config *Config) { config.EpochDuration = interval }, func(t *testing.T, c *testCluster) {
			requireCall(c, (*Controller).ChangeSchedule, ScheduleChange{IsPaused: interval > 0})
			// After the maintenance, any planned epoch would move slots from n0 to the other nodes.
			requireCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: getNodeIDs(0, 1), Duration: time.Minute})
			c.applyChange(Change{Activate: getNodeIDs(4, 5)})
			before := c.waitForStatus(func(s Status) bool { return s.HandoverComplete })
			time.Sleep(150 * time.Minute)
			after := c.getStatus()
			require.Equal(t, before.Epoch+2, after.Epoch)
			require.WithinDuration(t, time.Now(), after.StartTime, time.Hour)
			require.True(t, after.HandoverComplete && !after.IsOverdue && after.LastRotation == nil)
			for _, node := range before.Nodes {
				require.Equal(t, node.SlotCount, findNode(after, node.ID).SlotCount)
			}
		})
	}
}
