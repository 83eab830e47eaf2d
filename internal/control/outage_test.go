package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func (c *testCluster) stopNodes(nodes []committee.NodeID) {
	for _, id := range nodes {
		c.processes[id].stop()
	}
}

func (c *testCluster) startNodes(nodes []committee.NodeID) {
	for _, id := range nodes {
		c.processes[id].start()
	}
}

func TestRestartedLeaderBlocksAndRevokesTokensDuringAnOutage(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		c.stopNodes(getNodeIDs(0, 2))
		c.restartController(c.store)
		listing := requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}, RevokeTokens: []string{"initial"}})
		require.Empty(t, listing.StaleGateways)
		require.True(t, c.gateway.agent.IsBlocked(blob.ID{1}))
		_, err := c.gateway.agent.FindToken(testToken)
		require.ErrorIs(t, err, membership.ErrUnknownToken)
		_, err = retryCall(c, (*Controller).ChangePolicy, PolicyChange{Unblock: []blob.ID{{1}}})
		require.ErrorIs(t, err, ErrUnavailable)

		c.startNodes(getNodeIDs(0, 2))
		require.Empty(t, requireCall(c, (*Controller).ChangePolicy, PolicyChange{Unblock: []blob.ID{{1}}}).Blocked)
	})
}

// Only the nodes that are down hold the policy that blocks blob 1.
func TestBlockDuringAnOutageKeepsANewerPolicyOfAbsentNodes(t *testing.T) {
	runClusterTest(t, 4, 0, enrollOneGateway, func(t *testing.T, c *testCluster) {
		oldDisk := c.store.Clone()
		c.gateway.stop()
		c.stopNodes(getNodeIDs(2, 4))
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}})
		c.stopNodes(getNodeIDs(0, 2))
		c.restartController(oldDisk)
		c.startNodes(getNodeIDs(2, 4))
		c.gateway.start()
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{2}}, RevokeTokens: []string{"initial"}})

		c.restartController(c.store)
		c.startNodes(getNodeIDs(0, 2))
		c.waitForHandover()
		listing := requireCall(c, (*Controller).ChangePolicy, PolicyChange{})
		require.Equal(t, []blob.ID{{1}, {2}}, listing.Blocked)
		require.Empty(t, listing.Tokens)
		require.True(t, c.gateway.agent.IsBlocked(blob.ID{1}) && c.gateway.agent.IsBlocked(blob.ID{2}))
	})
}

func TestRevokingStoppedNodesBeyondTheFaultLimitNeedsForce(t *testing.T) {
	runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
		newRevocation := func(id committee.NodeID) Change {
			return Change{Revoke: []identity.Peer{{Role: identity.RoleNode, ID: string(id)}}, Remove: []committee.NodeID{id}}
		}
		c.stopNodes([]committee.NodeID{"n0", "n1", "n2", "n8"})
		time.Sleep(2 * downTimeout)
		_, err := retryCall(c, (*Controller).ApplyChange, newRevocation("n0"))
		require.ErrorContains(t, err, "--force")
		c.applyChange(newRevocation("n8")) // A standby node holds nothing.
	})
}

func TestAddressChangesBeyondTheFaultLimitNeedForce(t *testing.T) {
	runClusterTest(t, 8, 0, nil, func(t *testing.T, c *testCluster) {
		newAddressChange := func(id committee.NodeID) Change {
			member := committeetest.NewMember(id)
			member.Address += "-new"
			return Change{AddNodes: []committee.Member{member}}
		}
		c.applyChange(newAddressChange("n0"))
		c.applyChange(newAddressChange("n1"))
		c.restartController(c.store)
		_, err := retryCall(c, (*Controller).ApplyChange, newAddressChange("n2"))
		require.ErrorContains(t, err, "--force")
		require.NotEmpty(t, requireCall(c, (*Controller).CheckStop, getNodeIDs(2, 3)).Objection)

		c.processes["n0"].restart(c.processes["n0"].fs)
		c.waitForHandover()
		c.applyChange(newAddressChange("n2"))
		c.processes["n3"].stop()
		c.applyChange(newAddressChange("n3")) // It has failed already.
		forced := newAddressChange("n4")
		forced.IsForced = true
		c.applyChange(forced)
	})
}

func TestOwnerAndSourceThatAreDownDoNotReopenAHandover(t *testing.T) {
	runClusterTest(t, 8, 0, nil, func(t *testing.T, c *testCluster) {
		slot, _, _ := findMovedSlot(t, c.rotateEpoch(RotateRequest{Mode: planner.ModeReshuffle, Fraction: 0.2}))
		c.waitForHandover()
		time.Sleep(time.Second)
		c.stopNodes([]committee.NodeID{slot.Owner, slot.Sources[0]})
		c.restartController(c.store)
		require.Zero(t, c.getStatus().AwaitedSlotCount)
		epoch := c.applyChange(Change{}).Epoch
		c.waitForStatus(func(s Status) bool { return s.IsRotationFinished(epoch) })
	})
}

func TestLeaderChangesDoNotRestartTheEvictionTimeout(t *testing.T) {
	runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
		const termDuration = 30 * time.Second
		c.processes["n0"].stop()
		for elapsed := time.Duration(0); elapsed < 2*DefaultEvictionTimeout; elapsed += termDuration {
			if elapsed < DefaultEvictionTimeout {
				require.Positive(t, c.gateway.agent.GetCommittee().GetSlotCount("n0"))
			}
			c.restartController(c.store)
			time.Sleep(termDuration)
		}
		require.Zero(t, findNode(c.getStatus(), "n0").SlotCount)
	})
}

func TestTimeWithoutALeaderDoesNotCountTowardsAnEviction(t *testing.T) {
	runClusterTest(t, 8, 1, nil, func(t *testing.T, c *testCluster) {
		c.processes["n0"].stop()
		time.Sleep(time.Minute)
		c.stopController()
		time.Sleep(DefaultEvictionTimeout)
		c.startController()
		time.Sleep(DefaultEvictionTimeout / 2)
		require.Positive(t, findNode(c.getStatus(), "n0").SlotCount)
	})
}
