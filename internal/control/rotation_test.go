package control

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestStatusFollowsAHandover(t *testing.T) {
	runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
		status := c.getStatus()
		require.EqualValues(t, 1, status.Epoch)
		require.True(t, status.HandoverComplete)
		require.Equal(t, NodeStandby, findNode(status, "n8").State)

		c.setProgress(progressNone)
		slot, partition, shard := findMovedSlot(t, c.rotateEpoch(RotateRequest{}))
		require.EqualValues(t, "n8", slot.Owner)
		for _, step := range []struct {
			progress                progress
			ownerState, sourceState NodeState
		}{
			{progressNone, NodeCatchingUp, NodeDraining},
			{progressSynced, NodeCatchingUp, NodeDraining},
			{progressCopied, NodeActive, NodeDraining},
			{progressReleased, NodeActive, NodeStandby},
		} {
			c.setProgress(step.progress)
			status = c.getStatus()
			require.EqualValues(t, 2, status.Epoch)
			require.Equal(t, step.ownerState, findNode(status, slot.Owner).State)
			require.Equal(t, step.sourceState, findNode(status, slot.Voter).State)
			require.Equal(t, step.ownerState == NodeActive, status.HandoverComplete)
			require.Equal(t, status.HandoverComplete, c.gateway.agent.GetView().RoutingState.IsSlotComplete(partition, shard))
		}
	})
}

func TestNextVoterAndSources(t *testing.T) {
	for name, test := range map[string]struct {
		owner, source                          progress
		isSourceDown, isOwnerVoter, isReleased bool
	}{
		"unaccepted owner keeps an empty source":   {owner: progressNone, source: progressReleased},
		"accepted owner keeps a source with pairs": {owner: progressCopied, source: progressCopied, isOwnerVoter: true},
		"accepted owner drops an empty source":     {owner: progressSynced, source: progressReleased, isOwnerVoter: true, isReleased: true},
		"incomplete owner keeps a dead source":     {owner: progressSynced, source: progressCopied, isSourceDown: true, isOwnerVoter: true},
		"complete owner drops a dead source":       {owner: progressCopied, source: progressCopied, isSourceDown: true, isOwnerVoter: true, isReleased: true},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
				c.setProgress(progressNone)
				slot, partition, shard := findMovedSlot(t, c.rotateEpoch(RotateRequest{}))
				c.processes[slot.Owner].setProgress(test.owner)
				c.processes[slot.Voter].setProgress(test.source)
				time.Sleep(time.Second)
				if test.isSourceDown {
					c.processes[slot.Voter].stop()
				}
				next := c.applyChange(Change{}).GetSlot(partition, shard)
				require.Equal(t, test.isOwnerVoter, next.Voter == slot.Owner)
				require.Equal(t, test.isReleased, len(next.Sources) == 0)
			})
		})
	}
}

func TestWipedNodeGetsItsAcceptanceAgain(t *testing.T) {
	runClusterTest(t, 8, 0, nil, func(t *testing.T, c *testCluster) {
		node := c.processes["n0"]
		accepted := node.agent.GetView().AcceptedPartitions
		require.NotEmpty(t, accepted)
		node.restart(vfs.NewMem())
		c.waitForHandover()
		require.Equal(t, accepted, node.agent.GetView().AcceptedPartitions)
	})
}

func TestStaleReportsAreVoid(t *testing.T) {
	runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
		owner := c.processes["n8"]
		owner.isCutOff.Store(true)
		c.rotateEpoch(RotateRequest{})
		sendReport := func(incarnation, epoch uint64) error {
			_, err := c.controller.Load().ServeHeartbeat(t.Context(), owner.peer, membership.Heartbeat{
				Format:      committee.LatestFormat,
				Incarnation: incarnation, Sequence: math.MaxUint32,
				Report: &membership.NodeReport{Epoch: epoch, SyncedPartitions: committee.NewPartitionRange(0, testParams.PartitionCount)},
			})
			time.Sleep(time.Second)
			return err
		}
		require.NoError(t, sendReport(2, 1))
		require.ErrorContains(t, sendReport(owner.agent.GetIncarnation(), 2), "restarted")
		require.Equal(t, NodeCatchingUp, findNode(c.getStatus(), "n8").State)
		slot, _, _ := findMovedSlot(t, c.applyChange(Change{}))
		require.NotEqual(t, slot.Owner, slot.Voter)
	})
}

func TestDelayedHeartbeatsOfAKilledProcessLeaveItsSuccessorHealthy(t *testing.T) {
	runClusterTest(t, 8, 0, nil, func(t *testing.T, c *testCluster) {
		node := c.processes["n0"]
		delayed := membership.Heartbeat{Format: committee.LatestFormat, Incarnation: node.agent.GetIncarnation()}
		node.restart(node.fs)
		time.Sleep(downTimeout)
		for second := range 20 {
			if second == 0 || second == 3 {
				_, _ = c.controller.Load().ServeHeartbeat(t.Context(), node.peer, delayed)
			}
			require.Equal(t, health.Healthy, c.getStatus().Health)
			time.Sleep(time.Second)
		}
	})
}

func TestKilledAndSilentNodesAreDown(t *testing.T) {
	runClusterTest(t, 8, 0, nil, func(t *testing.T, c *testCluster) {
		c.processes["n0"].stop()
		c.processes["n1"].isCutOff.Store(true)
		status := c.getStatus()
		require.Equal(t, NodeDown, findNode(status, "n0").State)
		require.False(t, status.HandoverComplete)
		time.Sleep(15 * time.Second)
		require.Equal(t, NodeDown, findNode(c.getStatus(), "n1").State)
		require.True(t, c.gateway.agent.GetView().RoutingState.IsDown("n1"))

		epoch := c.rotateEpoch(RotateRequest{Mode: planner.ModeReshuffle}).Epoch
		require.False(t, c.waitForStatus(func(s Status) bool { return s.IsRotationFinished(epoch) }).HandoverComplete)
	})
}

func TestNoticeAnnouncesTheNextOwners(t *testing.T) {
	runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
		request := RotateRequest{RequestID: 7, Notice: time.Minute}
		start := time.Now()
		result, err := c.controller.Load().submitRotation(t.Context(), request)
		require.NoError(t, err)
		require.Zero(t, result.Epoch)
		routingState := c.processes["n8"].agent.GetView().RoutingState

		c.restartController(c.store)
		for range 2 {
			result, err = retryCall(c, (*Controller).Rotate, request)
			require.NoError(t, err)
			require.EqualValues(t, 2, result.Epoch)
		}
		require.InDelta(t, time.Minute, time.Since(start), float64(time.Second))
		slot, partition, shard := findMovedSlot(t, c.getCommittee(2))
		announced := routingState.NextOwners[partition][shard]
		require.Equal(t, slot.Owner, announced)
	})
}

func TestScheduleSurvivesAClockThatJumpsBack(t *testing.T) {
	setSchedule := func(config *Config) {
		start := time.Now()
		config.EpochDuration = time.Minute
		config.Now = func() time.Time {
			if time.Since(start) > 90*time.Second {
				return time.Now().Add(-48 * time.Hour)
			}
			return time.Now()
		}
	}
	runClusterTest(t, 8, 1, setSchedule, func(t *testing.T, c *testCluster) {
		// An unfinished handover does not delay the next epoch.
		c.setProgress(progressSynced)
		time.Sleep(190 * time.Second)
		require.EqualValues(t, 4, c.getStatus().Epoch)
	})
}

func TestSplitRotationContinuesUnaided(t *testing.T) {
	runClusterTest(t, 8, 8, nil, func(t *testing.T, c *testCluster) {
		c.rotateEpoch(RotateRequest{Fraction: 1})
		for index, node := range c.waitForHandover().Nodes {
			require.Equal(t, index >= 8, node.SlotCount > 0, node.ID)
		}
	})
}

func TestInvalidRotationsAreRefused(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		for _, request := range []RotateRequest{{Mode: "spin"}, {Fraction: -1}, {Fraction: 1.1}, {Fraction: math.NaN()}, {Notice: -1}, {Notice: 2 * MaxNotice}} {
			_, err := c.controller.Load().Rotate(t.Context(), request)
			require.ErrorIs(t, err, ErrInvalid)
		}
		require.EqualValues(t, 1, c.getStatus().Epoch)
	})
}
