package control

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/membership"
)

// replaceAllNodes moves every slot from n0-n3 to n4-n7, and leaves those in draining with their former slots.
func (c *testCluster) replaceAllNodes(draining []committee.NodeID) {
	for _, id := range draining {
		c.processes[id].setProgress(progressCopied)
	}
	c.rotateEpoch(RotateRequest{Fraction: 1})
	c.waitForStatus(func(status Status) bool {
		isEligible := func(node NodeStatus) bool { return node.IneligibleReason == "" || slices.Contains(draining, node.ID) }
		return status.HandoverComplete && countMatches(status.Nodes, isEligible) == 8
	})
}

func getOwners(status Status) (owners []committee.NodeID) {
	for _, node := range status.Nodes {
		if node.SlotCount > 0 {
			owners = append(owners, node.ID)
		}
	}
	return owners
}

func TestReplacementAwaitsDrainingNodes(t *testing.T) {
	for _, drainingCount := range []int{1, 4} {
		for _, notice := range []time.Duration{0, 10 * time.Second} {
			runClusterTest(t, 4, 4, func(config *Config) { config.EpochDuration = 10 * time.Minute }, func(t *testing.T, c *testCluster) {
				c.replaceAllNodes(getNodeIDs(0, drainingCount))
				require.Equal(t, "still draining", findNode(c.getStatus(), "n0").IneligibleReason)

				summary := requireCall(c, (*Controller).Rotate, RotateRequest{RequestID: 1, Fraction: 1, Notice: notice}).Summary
				require.Equal(t, planner.ModeReplace, summary.Mode)
				require.Equal(t, 16*(4-drainingCount), summary.MovedSlotCount)
				require.True(t, summary.HasRemainder)
				require.False(t, summary.IsShort)
				require.Contains(t, summary.Reasons[0], "still draining")

				// A scheduled rotation intervenes.
				time.Sleep(11 * time.Minute)
				require.True(t, c.getStatus().HasRemainder)
				c.setProgress(progressReleased)
				require.Equal(t, getNodeIDs(0, 4), getOwners(c.waitForHandover()))
			})
		}
	}
}

func TestReplacementReportsTheNodesThatItLacks(t *testing.T) {
	runClusterTest(t, 4, 4, nil, func(t *testing.T, c *testCluster) {
		c.replaceAllNodes(getNodeIDs(0, 1))
		c.stopNodes(getNodeIDs(1, 2))
		time.Sleep(time.Second)
		summary := requireCall(c, (*Controller).Rotate, RotateRequest{Fraction: 1}).Summary
		require.True(t, summary.IsShort)
		require.Equal(t, []string{"node n1: down", "node n0: still draining"}, summary.Reasons)
		c.setProgress(progressReleased)
		status := c.waitForHandover()
		require.Subset(t, getOwners(status), []committee.NodeID{"n0", "n2", "n3"})
		require.Contains(t, strings.Join(status.Warnings, "\n"), "instead of 64: node n1: down")
	})
}

func TestRotationWaitsForAStandbyNodeToOpenItsStore(t *testing.T) {
	runClusterTest(t, 4, 1, nil, func(t *testing.T, c *testCluster) {
		c.rotateEpoch(RotateRequest{Mode: planner.ModeReshuffle})
		c.rotateEpoch(RotateRequest{Mode: planner.ModeReshuffle})
		c.waitForHandover()
		openTime := time.Now().Add(3 * time.Second)
		c.processes["n4"].editHeartbeat.Store(new(func(heartbeat *membership.Heartbeat) {
			if time.Now().Before(openTime) {
				heartbeat.Report = &membership.NodeReport{}
			}
		}))
		c.processes["n4"].restart(vfs.NewMem())
		time.Sleep(time.Second)
		require.Positive(t, c.rotateEpoch(RotateRequest{Fraction: 0.25}).GetSlotCount("n4"))
	})
}

func TestDeferredReplacementReportsAShortfallInsteadOfReshuffling(t *testing.T) {
	awaited := getNodeIDs(0, 4)
	for name, excludeNodes := range map[string]func(*testCluster){
		"down":    func(c *testCluster) { c.stopNodes(awaited) },
		"drained": func(c *testCluster) { c.applyChange(Change{Drain: awaited}) },
		"in maintenance": func(c *testCluster) {
			requireCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: awaited, Duration: time.Hour})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 4, 4, nil, func(t *testing.T, c *testCluster) {
				c.replaceAllNodes(awaited)
				before := c.rotateEpoch(RotateRequest{Fraction: 1})
				excludeNodes(c)
				c.setProgress(progressReleased)
				status := c.waitForHandover()
				require.True(t, status.LastRotation.IsShort)
				require.Greater(t, status.LastRotation.Epoch, before.Epoch)
				for partition, slots := range c.getCommittee(status.Epoch).GetDraft().Slots {
					for shard, slot := range slots {
						require.Equal(t, before.GetSlot(partition, shard).Owner, slot.Owner)
					}
				}
			})
		})
	}
}

func TestRotationDuringAReplacementReshufflesNothingWhateverItsSourcesDo(t *testing.T) {
	for _, isSourceDown := range []bool{false, true} {
		runClusterTest(t, 4, 1, nil, func(t *testing.T, c *testCluster) {
			c.setProgress(progressSynced)
			before := c.rotateEpoch(RotateRequest{Fraction: 0.25})
			if isSourceDown {
				c.stopNodes(slices.DeleteFunc(getNodeIDs(0, 4), func(id committee.NodeID) bool { return before.GetSlotCount(id) > 0 }))
			}
			time.Sleep(time.Second)
			summary := requireCall(c, (*Controller).Rotate, RotateRequest{Fraction: 0.25}).Summary
			require.Equal(t, planner.ModeReplace, summary.Mode)
			require.Zero(t, summary.MovedSlotCount)
			require.NotEmpty(t, summary.Reasons)
		})
	}
}

func TestReplacementTakesSlowNodesLast(t *testing.T) {
	for _, fastNode := range getNodeIDs(0, 4) {
		runClusterTest(t, 4, 1, nil, func(t *testing.T, c *testCluster) {
			slowNodes := slices.DeleteFunc(getNodeIDs(0, 4), func(id committee.NodeID) bool { return id == fastNode })
			c.gateway.editHeartbeat.Store(new(func(heartbeat *membership.Heartbeat) { heartbeat.SlowNodes = slowNodes }))
			c.waitForStatus(func(status Status) bool { return slices.Contains(findNode(status, slowNodes[0]).Flags, flagSlow) })
			require.Zero(t, c.rotateEpoch(RotateRequest{Fraction: 0.25}).GetSlotCount(fastNode))
		})
	}
}
