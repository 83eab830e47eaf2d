package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/membership/reachability"
)

// setHeartbeatEdit applies edit to every later heartbeat, and waits until the leader has received one.
func (p *testProcess) setHeartbeatEdit(edit func(*membership.Heartbeat)) {
	p.editHeartbeat.Store(&edit)
	time.Sleep(membership.PollDuration + time.Second)
}

func reportFullDisk(heartbeat *membership.Heartbeat) {
	heartbeat.Report.Writable, heartbeat.Report.Disk = false, membership.DiskFull
}

func TestCheckStopCountsANodeThatOneGatewayCannotReach(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		leader := c.controller.Load().term.Load()
		observed := leader.observeNodes(leader.getSnapshot())
		require.NoError(t, leader.describeCluster(observed).CheckStop([]committee.NodeID{"n1"}))
		observed.verdicts = reachability.JudgeReports(observed.committee, reachability.Reports{
			Gateways: map[string]reachability.Report{"g0": {Unreachable: []committee.NodeID{"n0"}}, "g1": {}},
		})
		require.ErrorContains(t, leader.describeCluster(observed).CheckStop([]committee.NodeID{"n1"}), "8 shards")
		require.NoError(t, leader.describeCluster(observed).CheckStop([]committee.NodeID{"n0"}))
	})
}

func TestFullNodesGiveSlotsToAnActivatedNode(t *testing.T) {
	runClusterTest(t, 4, 1, nil, func(t *testing.T, c *testCluster) {
		for _, id := range []committee.NodeID{"n0", "n1", "n2", "n3"} {
			c.processes[id].setHeartbeatEdit(reportFullDisk)
		}
		require.GreaterOrEqual(t, c.applyChange(Change{Activate: []committee.NodeID{"n4"}}).GetSlotCount("n4"), 12)
	})
}

func TestChangeSurvivesARotationThatCannotBePlanned(t *testing.T) {
	runClusterTest(t, 6, 0, nil, func(t *testing.T, c *testCluster) {
		leader := c.controller.Load().term.Load()
		next := leader.getSnapshot().clone()
		require.NoError(t, next.editMembers(Change{Weights: map[committee.NodeID]int{"n0": 0}}))
		plan := leader.epochs.planReservedEpoch(next, &pendingRotation{Mode: planner.ModeReplace, Fraction: -1})
		require.Zero(t, plan.Draft.Members[0].Weight)
		require.NotEmpty(t, plan.Moves)
		require.Zero(t, leader.planner.planUnchangedEpoch(next).Draft.Members[0].Weight)
	})
}

func TestActivationOfADrainedNodeWaitsUntilItIsEligible(t *testing.T) {
	runClusterTest(t, 5, 0, nil, func(t *testing.T, c *testCluster) {
		nodes := []committee.NodeID{"n4"}
		c.applyChange(Change{Drain: nodes})
		c.waitForHandover()
		c.processes["n4"].stop()
		_, err := c.controller.Load().ApplyChange(t.Context(), Change{Activate: nodes})
		require.ErrorContains(t, err, "node n4 cannot gain slots: down")
		c.processes["n4"].start()
		require.Positive(t, c.applyChange(Change{Activate: nodes}).GetSlotCount("n4"))
	})
}

func TestCancelledRemovalKeepsTheWeight(t *testing.T) {
	runClusterTest(t, 5, 0, nil, func(t *testing.T, c *testCluster) {
		c.applyChange(Change{Weights: map[committee.NodeID]int{"n4": 25}})
		c.waitForHandover()
		c.setProgress(progressNone)
		c.applyChange(Change{Remove: []committee.NodeID{"n4"}})
		member, _ := c.applyChange(Change{Activate: []committee.NodeID{"n4"}}).GetMember("n4")
		require.Equal(t, 25, member.Weight)
	})
}

func TestActivationFailsIfTheShareIsBelowOneSlot(t *testing.T) {
	setParams := func(config *Config) { config.Genesis.Params.ShardCount, config.Genesis.Params.PartitionCount = 4, 1 }
	runClusterTest(t, 4, 1, setParams, func(t *testing.T, c *testCluster) {
		_, err := retryCall(c, (*Controller).ApplyChange, Change{Activate: getNodeIDs(4, 5)})
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorContains(t, err, "node n4 cannot gain slots")
	})
}
