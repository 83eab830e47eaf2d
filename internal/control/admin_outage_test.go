package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// revokeAdminOnMajority revokes testAdmin while only n0 to n3 of seven nodes run. It then runs only n4 to n6,
// with a controller on store.
func (c *testCluster) revokeAdminOnMajority(store *controltest.MemoryStore) {
	c.gateway.stop()
	c.stopNodes(getNodeIDs(4, 7))
	c.forgetLostEpoch(c.applyChange(Change{Revoke: []identity.Peer{testAdmin}, IsForced: true}))
	c.stopNodes(getNodeIDs(0, 4))
	c.restartController(store)
	c.startNodes(getNodeIDs(4, 7))
	time.Sleep(15 * time.Second)
}

func TestOutdatedLeaderRefusesAnAdminThatOnlyStoppedWitnessesRevoke(t *testing.T) {
	for _, isStoreLost := range []bool{true, false} {
		runClusterTest(t, 7, 0, nil, func(t *testing.T, c *testCluster) {
			c.enrollAdmin(testAdmin.ID)
			outdatedStore := c.store.Clone()
			if isStoreLost {
				outdatedStore = &controltest.MemoryStore{}
			}
			c.revokeAdminOnMajority(outdatedStore)
			controller, adminContext := c.controller.Load(), c.newCallerContext(testAdmin)
			_, err := controller.ChangePolicy(adminContext, PolicyChange{RevokeTokens: []string{"initial"}})
			require.ErrorContains(t, err, "only the directory from gimbal init")
			_, err = controller.ApplyChange(adminContext, Change{DeclareLost: getNodeIDs(0, 4), IsForced: true})
			require.ErrorContains(t, err, "only the directory from gimbal init")

			listing, err := controller.ChangePolicy(c.newCallerContext(identity.RootOperator), PolicyChange{Block: []blob.ID{{1}}})
			require.NoError(t, err)
			require.Equal(t, []blob.ID{{1}}, listing.Blocked)
			require.Len(t, listing.Tokens, 1)
		})
	}
}

func TestNewLeaderAcceptsAnAdminOnlyWithAQuorumOfWitnesses(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		c.enrollAdmin(testAdmin.ID)
		c.stopNodes(getNodeIDs(0, 2))
		c.restartController(c.store)
		time.Sleep(15 * time.Second)
		controller, adminContext := c.controller.Load(), c.newCallerContext(testAdmin)
		_, err := controller.ChangePolicy(adminContext, PolicyChange{Block: []blob.ID{{1}}})
		require.ErrorContains(t, err, "only the directory from gimbal init")
		_, err = controller.ApplyChange(adminContext, Change{DeclareLost: getNodeIDs(0, 2), IsForced: true})
		require.ErrorContains(t, err, "only the directory from gimbal init")
		_, err = controller.GetStatus(adminContext)
		require.NoError(t, err)

		c.startNodes(getNodeIDs(1, 2))
		time.Sleep(time.Second)
		listing, err := controller.ChangePolicy(adminContext, PolicyChange{Block: []blob.ID{{1}}})
		require.NoError(t, err)
		require.Equal(t, []blob.ID{{1}}, listing.Blocked)
		_, err = controller.ApplyChange(adminContext, Change{DeclareLost: getNodeIDs(0, 1), IsForced: true})
		require.NoError(t, err)
	})
}

func TestAdminListsThePolicyUntilADeclarationEndsTheOutage(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		c.enrollAdmin(testAdmin.ID)
		c.stopNodes(getNodeIDs(0, 2))
		c.restartController(c.store)
		time.Sleep(15 * time.Second)
		controller, adminContext := c.controller.Load(), c.newCallerContext(testAdmin)
		listing, err := controller.ChangePolicy(adminContext, PolicyChange{})
		require.NoError(t, err)
		require.Len(t, listing.Tokens, 1)

		_, err = controller.ApplyChange(c.newCallerContext(identity.RootOperator), Change{DeclareLost: getNodeIDs(0, 2), IsForced: true})
		require.NoError(t, err)
		_, err = controller.ChangePolicy(adminContext, PolicyChange{Block: []blob.ID{{1}}})
		require.NoError(t, err)
	})
}

// The call arrives before the leader has merged the revocation, and waits for the nodes that it names.
func TestDeclarationOfARevokedAdminDoesNotReachNodesOnEmptyDisks(t *testing.T) {
	runClusterTest(t, 7, 0, nil, func(t *testing.T, c *testCluster) {
		c.enrollAdmin(testAdmin.ID)
		c.applyChange(Change{Revoke: []identity.Peer{testAdmin}, IsForced: true})
		c.restartOnEmptyDisks(getNodeIDs(0, 1))
		c.stopNodes(getNodeIDs(0, 1))
		c.restartController(&controltest.MemoryStore{})
		errs := make(chan error, 1)
		go func() {
			_, err := c.controller.Load().ApplyChange(c.newCallerContext(testAdmin), Change{DeclareLost: getNodeIDs(0, 1)})
			errs <- err
		}()
		time.Sleep(100 * time.Millisecond)
		c.startNodes(getNodeIDs(1, 7))
		time.Sleep(time.Second)
		c.startNodes(getNodeIDs(0, 1))
		require.ErrorIs(t, <-errs, identity.ErrRevoked)
		time.Sleep(15 * time.Second)
		require.False(t, c.processes["n0"].storeReply.Load().IsLossDeclared)
	})
}

func TestAdminCannotRestoreBeforeTheWitnessesAnswer(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		c.enrollAdmin(testAdmin.ID)
		backup := c.getBackup()
		c.restartOnEmptyDisks(nil)
		_, err := c.controller.Load().RestoreBackup(c.newCallerContext(testAdmin), backup)
		require.ErrorContains(t, err, "only the directory from gimbal init")
		require.Nil(t, c.controller.Load().term.Load().getSnapshot().committee)
		c.startNodes(getNodeIDs(0, 4))
		c.waitForHandover()
		_, err = c.controller.Load().RestoreBackup(c.newCallerContext(testAdmin), backup)
		require.NoError(t, err)
	})
}

func TestRolledBackLeaderRefusesARevokedAdminBesideWitnessesThatWereDeclaredLost(t *testing.T) {
	runClusterTest(t, 7, 0, nil, func(t *testing.T, c *testCluster) {
		c.enrollAdmin(testAdmin.ID)
		outdatedStore := c.store.Clone()
		c.gateway.stop()
		c.stopNodes(getNodeIDs(0, 4))
		time.Sleep(15 * time.Second)
		c.applyChange(Change{DeclareLost: getNodeIDs(0, 4), IsForced: true})
		c.applyChange(Change{Revoke: []identity.Peer{testAdmin}, IsForced: true})
		c.stopNodes(getNodeIDs(4, 7))
		c.restartController(outdatedStore)
		c.startNodes(getNodeIDs(0, 4))
		time.Sleep(15 * time.Second)
		_, err := c.controller.Load().ChangePolicy(c.newCallerContext(testAdmin), PolicyChange{RevokeTokens: []string{"initial"}})
		require.ErrorContains(t, err, "only the directory from gimbal init")
	})
}

func TestInvalidDeclarationKeepsTheTermInAnOutage(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		c.stopNodes(getNodeIDs(0, 4))
		time.Sleep(15 * time.Second)
		leader := c.controller.Load().term.Load()
		_, err := retryCall(c, (*Controller).ApplyChange, Change{DeclareLost: getNodeIDs(0, 4), IsForced: true})
		require.ErrorIs(t, err, ErrInvalid)
		require.NoError(t, context.Cause(leader.ctx))
	})
}
