package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// enrollTwoNodes adds n4 and n5 to a cluster of four nodes, and returns the committee that lists them.
func (c *testCluster) enrollTwoNodes() *committee.Committee {
	added := committeetest.NewMembers(6)[4:]
	enrolled := c.applyChange(Change{AddNodes: added})
	for _, member := range added {
		c.processes[member.ID] = c.newProcess(identity.Peer{Role: identity.RoleNode, ID: string(member.ID)})
	}
	time.Sleep(time.Second)
	return enrolled
}

func TestDeclarationMustNameEmptyNodesThatEnrolledAfterTheBackup(t *testing.T) {
	for _, hasBackup := range []bool{true, false} {
		runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
			backup := c.getBackup()
			lost := c.enrollTwoNodes()
			c.restartOnEmptyDisks(getNodeIDs(0, 6))
			time.Sleep(15 * time.Second)
			if hasBackup {
				requireCall(c, (*Controller).RestoreBackup, backup)
			}
			// A node that has stopped since its report is still awaited, and can be declared lost.
			c.stopNodes(getNodeIDs(5, 6))
			_, err := retryCall(c, (*Controller).PreviewRotation, RotateRequest{})
			require.ErrorContains(t, err, "declare-lost n0 n1 n2 n3 n4 n5'")
			c.forgetLostEpoch(lost)
			_, err = retryCall(c, (*Controller).ApplyChange, Change{DeclareLost: getNodeIDs(0, 4), IsForced: true})
			require.ErrorContains(t, err, "recovery also awaits [n4 n5]")
			_, err = retryCall(c, (*Controller).ApplyChange, Change{DeclareLost: getNodeIDs(0, 7)})
			require.ErrorContains(t, err, `node "n6" is not a member`)
			require.False(t, c.controller.Load().term.Load().getSnapshot().isRecovered)

			require.Greater(t, c.applyChange(Change{DeclareLost: getNodeIDs(0, 6)}).Epoch, lost.Epoch)
			require.False(t, c.processes["n4"].storeReply.Load().IsLossDeclared)
		})
	}
}

func TestRestoreSucceedsAfterEveryMemberOfTheBackupWasReplaced(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		backup := c.getBackup()
		lost := c.enrollTwoNodes()
		c.restartOnEmptyDisks(getNodeIDs(4, 6))
		time.Sleep(15 * time.Second)
		declaration := Change{DeclareLost: getNodeIDs(0, 6), IsForced: true}
		_, err := retryCall(c, (*Controller).ApplyChange, declaration)
		require.ErrorContains(t, err, "run 'gimbal restore', or create another cluster")

		requireCall(c, (*Controller).RestoreBackup, backup)
		c.forgetLostEpoch(lost)
		require.Greater(t, c.applyChange(declaration).Epoch, lost.Epoch)
		// No running node is a member yet, so the next leader must recover from its own store.
		c.restartController(c.store)
		c.applyChange(Change{AddNodes: committeetest.NewMembers(6)[4:]})
		for _, node := range getNodeIDs(4, 6) {
			c.processes[node].editHeartbeat.Store(nil)
		}
		time.Sleep(time.Second)
		activated := c.applyChange(Change{Activate: getNodeIDs(4, 6)})
		require.Equal(t, testParams.ShardCount*testParams.PartitionCount, activated.GetSlotCount("n4")+activated.GetSlotCount("n5"))
	})
}

func TestNewLeaderWaitsForLaterNodesBeforeADeclaration(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		backup := c.getBackup()
		c.forgetLostEpoch(c.enrollTwoNodes())
		c.restartOnEmptyDisks(getNodeIDs(0, 6))
		requireCall(c, (*Controller).RestoreBackup, backup)
		c.stopNodes(getNodeIDs(4, 6))
		c.restartController(c.store)
		errs := make(chan error, 1)
		go func() {
			_, err := retryCall(c, (*Controller).ApplyChange, Change{DeclareLost: getNodeIDs(0, 4)})
			errs <- err
		}()
		time.Sleep(downTimeout / 2)
		c.startNodes(getNodeIDs(4, 6))
		require.ErrorContains(t, <-errs, "recovery also awaits [n4 n5]")
	})
}

func TestDeclarationOfEveryMemberListsTheLaterNodes(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		backup := c.getBackup()
		c.enrollTwoNodes()
		c.restartOnEmptyDisks(getNodeIDs(4, 6))
		requireCall(c, (*Controller).RestoreBackup, backup)
		_, err := retryCall(c, (*Controller).ApplyChange, Change{DeclareLost: getNodeIDs(0, 4), IsForced: true})
		require.ErrorContains(t, err, "recovery also awaits [n4 n5]")
	})
}

func TestInterruptedDeclarationOfLaterNodesCanBeRepeated(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		backup := c.getBackup()
		lost := c.enrollTwoNodes()
		c.restartOnEmptyDisks(getNodeIDs(4, 6))
		time.Sleep(15 * time.Second)
		requireCall(c, (*Controller).RestoreBackup, backup)
		c.forgetLostEpoch(lost)
		// This is the first step of ApplyChange. The leader recovers on it, and never commits the declaration.
		declaration := Change{DeclareLost: getNodeIDs(0, 6), IsForced: true}
		leader := c.controller.Load().term.Load()
		_, _, err := leader.changes.declareLosses(t.Context(), declaration)
		require.NoError(t, err)
		time.Sleep(3 * time.Second)
		require.Greater(t, leader.getSnapshot().getEpoch(), lost.Epoch)
		for _, node := range getNodeIDs(4, 6) {
			c.processes[node].editHeartbeat.Store(nil)
		}
		for range 2 {
			c.restartController(c.store)
			time.Sleep(15 * time.Second)
			c.applyChange(declaration)
		}
		c.applyChange(Change{AddNodes: committeetest.NewMembers(6)[4:]})
	})
}
