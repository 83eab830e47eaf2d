package control

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// forgetLostEpoch exempts the next epoch from descending from lost.
func (c *testCluster) forgetLostEpoch(lost *committee.Committee) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.committees, lost.Epoch)
	clear(c.acceptances)
}

func TestOutdatedControllerWaitsForWitnessesOnEmptyDisks(t *testing.T) {
	runClusterTest(t, 7, 0, nil, func(t *testing.T, c *testCluster) {
		oldDisk := c.store.Clone()
		lost := c.applyChange(newGatewayEnrollment("first"))
		c.restartOnEmptyDisks(getNodeIDs(0, 7))
		c.restartController(oldDisk)
		_, err := retryCall(c, (*Controller).PreviewRotation, RotateRequest{})
		require.ErrorContains(t, err, "unmounted disks")
		c.forgetLostEpoch(lost)
		require.Greater(t, c.applyChange(Change{DeclareLost: getNodeIDs(0, 7)}).Epoch, lost.Epoch)
	})
}

func TestLostWitnessesDoNotConfirmACommittee(t *testing.T) {
	for _, runningCount := range []int{0, 2} {
		runClusterTest(t, 4, 4, nil, func(t *testing.T, c *testCluster) {
			c.stopNodes(getNodeIDs(4, 8))
			lost := c.applyChange(newGatewayEnrollment("first"))
			c.restartOnEmptyDisks(getNodeIDs(0, runningCount))
			c.startNodes(getNodeIDs(4, 8))
			time.Sleep(15 * time.Second)
			c.forgetLostEpoch(lost)
			require.Greater(t, c.applyChange(Change{DeclareLost: getNodeIDs(0, 4), IsForced: true}).Epoch, lost.Epoch)
		})
	}
}

func TestDeclaringOnlyTheWitnessesLostDoesNotApplyABackup(t *testing.T) {
	for _, running := range [][]committee.NodeID{getNodeIDs(4, 8), getNodeIDs(4, 6)} {
		runClusterTest(t, 4, 4, nil, func(t *testing.T, c *testCluster) {
			backup := c.getBackup()
			c.restartOnEmptyDisks(running)
			requireCall(c, (*Controller).RestoreBackup, backup)
			_, err := retryCall(c, (*Controller).ApplyChange, Change{DeclareLost: getNodeIDs(0, 4), IsForced: true})
			require.ErrorContains(t, err, "[n4 n5 n6 n7]")
			require.False(t, c.controller.Load().term.Load().getSnapshot().isRecovered)
		})
	}
}

func TestBackupOfASkippedEpochIsRefused(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		older := c.getBackup()
		lost := c.applyChange(newGatewayEnrollment("first"))
		newer := c.getBackup()
		c.restartOnEmptyDisks(getNodeIDs(0, 4))
		requireCall(c, (*Controller).RestoreBackup, older)
		c.forgetLostEpoch(lost)
		c.applyChange(Change{DeclareLost: getNodeIDs(0, 4)})
		later := c.getBackup()
		c.applyChange(newGatewayEnrollment("second"))
		c.restartController(c.store)
		_, err := retryCall(c, (*Controller).RestoreBackup, newer)
		require.ErrorIs(t, err, ErrInvalid)
		requireCall(c, (*Controller).RestoreBackup, older)
		requireCall(c, (*Controller).RestoreBackup, later)
	})
}

func setEightSmallPartitions(config *Config) {
	config.Genesis.Params.ShardCount, config.Genesis.Params.PartitionCount = 4, 8
}

func (c *testCluster) getThreeReplicas() (checkpointReplicas []committee.NodeID) {
	for shard := range 3 {
		checkpointReplicas = append(checkpointReplicas, c.gateway.agent.GetCommittee().GetSlot(0, shard).Owner)
	}
	return checkpointReplicas
}

// emptyThreeReplicas restarts every node and the controller, the latter and three checkpoint replicas without their data.
func (c *testCluster) emptyThreeReplicas() {
	checkpointReplicas := c.getThreeReplicas()
	c.restartOnEmptyDisks(checkpointReplicas)
	for id, process := range c.processes {
		if !slices.Contains(checkpointReplicas, id) {
			process.start()
		}
	}
}

func TestGatewayGetsTheCommitteeOfIntactPartitionsWithoutWitnesses(t *testing.T) {
	runClusterTest(t, 12, 0, setEightSmallPartitions, func(t *testing.T, c *testCluster) {
		c.emptyThreeReplicas()
		c.gateway.restart(vfs.NewMem())
		time.Sleep(time.Minute)
		require.NotNil(t, c.gateway.agent.GetView())
	})
}

func TestWitnessesThatMissedAMajoritysEpochDoNotConfirmTheirs(t *testing.T) {
	runClusterTest(t, 7, 0, nil, func(t *testing.T, c *testCluster) {
		c.stopNodes(getNodeIDs(4, 7))
		c.applyChange(newGatewayEnrollment("first"))
		c.restartOnEmptyDisks(getNodeIDs(0, 4))
		c.startNodes(getNodeIDs(4, 7))
		_, err := retryCall(c, (*Controller).PreviewRotation, RotateRequest{})
		require.ErrorContains(t, err, "unmounted disks")
	})
}

func TestNewLeaderRestrictsThePolicyBesideWitnessesOnEmptyDisks(t *testing.T) {
	runClusterTest(t, 7, 0, nil, func(t *testing.T, c *testCluster) {
		intactStore := c.store
		c.restartOnEmptyDisks(getNodeIDs(0, 4))
		c.restartController(intactStore)
		c.startNodes(getNodeIDs(4, 7))
		c.gateway.start()
		time.Sleep(15 * time.Second)
		require.Empty(t, requireCall(c, (*Controller).ChangePolicy, PolicyChange{RevokeTokens: []string{"initial"}}).Tokens)
	})
}

// Only the unmounted disks hold the revocation of the admin and the block of blob 1.
func TestRestrictionsBesideEmptyDisksRefuseAdminsAndSurviveTheMount(t *testing.T) {
	runClusterTest(t, 7, 0, nil, func(t *testing.T, c *testCluster) {
		admin := c.enrollAdmin("alice").Peer
		c.gateway.stop()
		c.stopNodes(getNodeIDs(4, 7))
		c.applyChange(Change{Revoke: []identity.Peer{admin}, IsForced: true})
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}})
		unmountedDisks := map[committee.NodeID]vfs.FS{}
		for _, id := range getNodeIDs(0, 4) {
			unmountedDisks[id] = c.processes[id].fs
		}
		c.restartOnEmptyDisks(getNodeIDs(0, 4))
		c.startNodes(getNodeIDs(4, 7))
		c.gateway.start()
		time.Sleep(15 * time.Second)

		adminContext := c.newCallerContext(admin)
		_, err := c.controller.Load().ChangePolicy(adminContext, PolicyChange{Block: []blob.ID{{3}}})
		require.ErrorContains(t, err, "only the directory from gimbal init")
		_, err = retryCall(c, (*Controller).ChangePolicy, PolicyChange{Unblock: []blob.ID{{1}}})
		require.ErrorContains(t, err, "unmounted disks")
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{2}}, RevokeTokens: []string{"initial"}})
		require.True(t, c.gateway.agent.IsBlocked(blob.ID{2}))
		require.False(t, c.controller.Load().term.Load().getSnapshot().isRecovered)

		c.gateway.stop()
		c.stopNodes(getNodeIDs(0, 4))
		c.restartController(&controltest.MemoryStore{})
		for id, disk := range unmountedDisks {
			c.processes[id].editHeartbeat.Store(nil)
			c.processes[id].restart(disk)
		}
		c.waitForHandover()
		listing := requireCall(c, (*Controller).ChangePolicy, PolicyChange{})
		require.Equal(t, []blob.ID{{1}, {2}}, listing.Blocked)
		require.Empty(t, listing.Tokens)
		_, err = c.controller.Load().ChangePolicy(adminContext, PolicyChange{})
		require.ErrorIs(t, err, identity.ErrRevoked)
	})
}

func TestRestrictionsBesideEmptyDisksSurviveTheLossDeclaration(t *testing.T) {
	runClusterTest(t, 7, 0, nil, func(t *testing.T, c *testCluster) {
		c.restartOnEmptyDisks(getNodeIDs(0, 4))
		c.startNodes(getNodeIDs(4, 7))
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}, RevokeTokens: []string{"initial"}})
		c.applyChange(Change{DeclareLost: getNodeIDs(0, 4)})
		listing := requireCall(c, (*Controller).ChangePolicy, PolicyChange{})
		require.Equal(t, []blob.ID{{1}}, listing.Blocked)
		require.Empty(t, listing.Tokens)
	})
}

// The running processes hold the same documents as if the token had never been revoked.
func TestRestartedGatewayRefusesATokenThatOnlyUnmountedDisksRevoke(t *testing.T) {
	runClusterTest(t, 12, 0, setEightSmallPartitions, func(t *testing.T, c *testCluster) {
		checkpointReplicas := c.getThreeReplicas()
		c.gateway.stop()
		for id, process := range c.processes {
			if !slices.Contains(checkpointReplicas, id) {
				process.stop()
			}
		}
		require.False(t, requireCall(c, (*Controller).ChangePolicy, PolicyChange{RevokeTokens: []string{"initial"}}).LacksReplicas)
		c.emptyThreeReplicas()
		c.gateway.start()
		time.Sleep(time.Minute)
		_, err := c.gateway.agent.FindToken(testToken)
		require.ErrorIs(t, err, membership.ErrNoPolicy)
	})
}

// Only the disks of n0 to n3, which are unmounted or down, hold the revocation of the admin.
func TestAdminCannotDeclareTheDisksWithItsRevocationLost(t *testing.T) {
	for _, runningCount := range []int{4, 0} {
		runClusterTest(t, 7, 0, nil, func(t *testing.T, c *testCluster) {
			admin := c.enrollAdmin("alice").Peer
			c.gateway.stop()
			c.stopNodes(getNodeIDs(4, 7))
			lost := c.applyChange(Change{Revoke: []identity.Peer{admin}, IsForced: true})
			c.restartOnEmptyDisks(getNodeIDs(0, runningCount))
			c.startNodes(getNodeIDs(4, 7))
			time.Sleep(15 * time.Second)
			c.forgetLostEpoch(lost)

			declaration := Change{DeclareLost: getNodeIDs(0, 4), IsForced: true}
			adminContext := c.newCallerContext(admin)
			_, err := c.controller.Load().ApplyChange(adminContext, declaration)
			require.ErrorContains(t, err, "only the directory from gimbal init")
			time.Sleep(15 * time.Second)
			require.False(t, c.controller.Load().term.Load().getSnapshot().isRecovered)

			rootContext := context.WithValue(t.Context(), callerKey{}, identity.Credential{Peer: identity.RootOperator})
			result, err := c.controller.Load().ApplyChange(rootContext, declaration)
			require.NoError(t, err)
			require.Greater(t, result.Epoch, lost.Epoch)
		})
	}
}
