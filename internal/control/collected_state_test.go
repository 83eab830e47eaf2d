package control

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func (c *testCluster) getBackup() membership.Documents {
	backup, err := c.controller.Load().GetBackup(c.t.Context())
	require.NoError(c.t, err)
	return backup
}

func TestStateOfAStandbyAloneNeedsALossDeclaration(t *testing.T) {
	runClusterTest(t, 7, 1, nil, func(t *testing.T, c *testCluster) {
		c.processes["n7"].stop()
		lost := c.applyChange(newGatewayEnrollment("first"))
		c.restartOnEmptyDisks(getNodeIDs(0, 7))
		c.processes["n7"].start()
		for range 2 {
			_, err := retryCall(c, (*Controller).PreviewRotation, RotateRequest{})
			require.ErrorContains(t, err, "unmounted disks")
			c.restartController(c.store)
		}
		// The voters of the next epoch do not descend from those of the lost one.
		c.mutex.Lock()
		delete(c.committees, lost.Epoch)
		clear(c.acceptances)
		c.mutex.Unlock()
		require.Greater(t, c.applyChange(Change{DeclareLost: getNodeIDs(0, 7)}).Epoch, lost.Epoch)
	})
}

func TestBackupAppliesBesideASurvivingStandby(t *testing.T) {
	for _, isOutdated := range []bool{false, true} {
		runClusterTest(t, 7, 1, setSchedule, func(t *testing.T, c *testCluster) {
			c.processes["n7"].stop()
			if isOutdated {
				c.applyChange(newGatewayEnrollment("first"))
			}
			requireCall(c, (*Controller).ChangePolicy, PolicyChange{RevokeTokens: []string{"initial"}})
			requireCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: getNodeIDs(0, 1), Duration: time.Hour})
			backup := c.getBackup()
			c.restartOnEmptyDisks(getNodeIDs(0, 7))
			c.processes["n7"].start()
			time.Sleep(15 * time.Second)
			require.True(t, requireCall(c, (*Controller).RestoreBackup, backup).IsPending)
			c.applyChange(Change{DeclareLost: getNodeIDs(0, 7)})
			require.Empty(t, requireCall(c, (*Controller).ChangePolicy, PolicyChange{}).Tokens)
			require.Contains(t, findNode(c.getStatus(), "n0").Flags, "maintenance")
		})
	}
}

func TestGatewayGetsTheStateOfIntactWitnessesAfterARestore(t *testing.T) {
	runClusterTest(t, 7, 0, nil, func(t *testing.T, c *testCluster) {
		backup := c.getBackup()
		current := c.applyChange(newGatewayEnrollment("first"))
		c.restartOnEmptyDisks(nil)
		c.gateway.restart(vfs.NewMem())
		requireCall(c, (*Controller).RestoreBackup, backup)
		time.Sleep(time.Minute)
		require.Nil(t, c.gateway.agent.GetView())
		for _, id := range getNodeIDs(0, 4) {
			c.processes[id].start()
		}
		time.Sleep(time.Minute)
		require.NotNil(t, c.gateway.agent.GetView())
		require.Equal(t, current.Epoch, c.gateway.agent.GetView().Committee.Epoch)
	})
}

func TestUnknownNameIsRevokedOnlyByForceAfterARestore(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		change := Change{
			Revoke: []identity.Peer{{Role: identity.RoleGateway, ID: "later"}, {Role: identity.RoleNode, ID: "later"}},
			Remove: []committee.NodeID{"later"}, IsForced: true,
		}
		_, err := retryCall(c, (*Controller).ApplyChange, change)
		require.ErrorIs(t, err, ErrInvalid)
		backup := c.getBackup()
		c.restartOnEmptyDisks(getNodeIDs(0, 4))
		requireCall(c, (*Controller).RestoreBackup, backup)
		c.applyChange(Change{DeclareLost: getNodeIDs(0, 4)})
		_, err = retryCall(c, (*Controller).ApplyChange, Change{Revoke: change.Revoke})
		require.ErrorContains(t, err, "--force")
		current := c.applyChange(change)
		for _, peer := range change.Revoke {
			require.Equal(t, current.Epoch, current.GetRevocationEpoch(peer.Role.String(), peer.ID))
		}
	})
}

func TestActivationWaitsForANodeToLearnOfItsNewKey(t *testing.T) {
	runClusterTest(t, 4, 1, nil, func(t *testing.T, c *testCluster) {
		c.applyChange(newGatewayEnrollment("first"))
		node := c.processes["n4"]
		node.setHeartbeatEdit(func(heartbeat *membership.Heartbeat) {
			heartbeat.Report.Epoch, heartbeat.Report.HasUnknownKey = 1, true
		})
		time.AfterFunc(2*time.Second, func() { node.editHeartbeat.Store(nil) })
		require.Positive(t, c.applyChange(Change{Activate: getNodeIDs(4, 5)}).GetSlotCount("n4"))
	})
}
