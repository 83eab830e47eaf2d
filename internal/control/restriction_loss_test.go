package control

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/controltest"
)

func TestRestrictionsOfAnUnrecoveredLeaderSurviveTheLossOfItsDisk(t *testing.T) {
	runClusterTest(t, 4, 0, enrollOneGateway, func(t *testing.T, c *testCluster) {
		c.stopNodes(getNodeIDs(0, 2))
		c.restartController(c.store)
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}, RevokeTokens: []string{"initial"}})

		c.gateway.stop()
		c.restartController(&controltest.MemoryStore{})
		c.startNodes(getNodeIDs(0, 2))
		c.waitForHandover()
		listing := requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{2}}})
		require.Equal(t, []blob.ID{{1}, {2}}, listing.Blocked)
		require.Empty(t, listing.Tokens)
	})
}

func TestRestrictionFailsUntilEnoughWitnessesStoreIt(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		writeErrors := &errorfs.Toggle{Injector: errorfs.ErrInjected.If(errorfs.Writes)}
		process := c.processes["n3"]
		process.restart(errorfs.Wrap(process.fs, writeErrors))
		c.stopNodes(getNodeIDs(0, 2))
		c.restartController(c.store)
		writeErrors.On()
		change := PolicyChange{Block: []blob.ID{{1}}}
		_, err := retryCall(c, (*Controller).ChangePolicy, change)
		require.ErrorContains(t, err, "a third of the nodes must store it")
		writeErrors.Off()
		requireCall(c, (*Controller).ChangePolicy, change)
	})
}

// Only the nodes that are down hold the policy that blocks blob 1.
func TestRestrictionsOfARolledBackLeaderSurviveTheLossOfItsDisk(t *testing.T) {
	runClusterTest(t, 4, 0, enrollOneGateway, func(t *testing.T, c *testCluster) {
		oldDisk := c.store.Clone()
		c.gateway.stop()
		c.stopNodes(getNodeIDs(2, 4))
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}})
		c.stopNodes(getNodeIDs(0, 2))
		c.restartController(oldDisk)
		c.startNodes(getNodeIDs(2, 4))
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{2}}, RevokeTokens: []string{"initial"}})

		c.restartController(&controltest.MemoryStore{})
		c.startNodes(getNodeIDs(0, 2))
		c.waitForHandover()
		listing := requireCall(c, (*Controller).ChangePolicy, PolicyChange{})
		require.Equal(t, []blob.ID{{1}, {2}}, listing.Blocked)
		require.Empty(t, listing.Tokens)
	})
}

// Both leaders increment the same policy version.
func TestRestrictionsOnDisjointWitnessesAreMerged(t *testing.T) {
	runClusterTest(t, 4, 0, enrollOneGateway, func(t *testing.T, c *testCluster) {
		c.gateway.stop()
		c.stopNodes(getNodeIDs(0, 2))
		c.restartController(c.store)
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}})
		c.stopNodes(getNodeIDs(2, 4))
		c.restartController(&controltest.MemoryStore{})
		c.startNodes(getNodeIDs(0, 2))
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{2}}})

		c.startNodes(getNodeIDs(2, 4))
		c.waitForHandover()
		require.Equal(t, []blob.ID{{1}, {2}}, requireCall(c, (*Controller).ChangePolicy, PolicyChange{}).Blocked)
	})
}

// The controller's old disk and n3 keep the restrictions after they have been undone.
func TestUndoneRestrictionsAreNotAppliedAgain(t *testing.T) {
	runClusterTest(t, 4, 0, enrollOneGateway, func(t *testing.T, c *testCluster) {
		c.stopNodes(getNodeIDs(0, 2))
		c.restartController(c.store)
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}, RevokeTokens: []string{"initial"}})
		oldDisk := c.store.Clone()
		c.stopNodes(getNodeIDs(3, 4))
		c.config.Now = func() time.Time { return time.Now().Add(-time.Hour) }
		c.restartController(c.store)
		c.startNodes(getNodeIDs(0, 2))
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Unblock: []blob.ID{{1}}, AddToken: &NewToken{Name: "initial", Hash: blob.Hash{1}}})

		c.stopNodes(getNodeIDs(0, 2))
		c.config.Now = time.Now
		c.restartController(oldDisk)
		c.startNodes(getNodeIDs(3, 4))
		requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{2}}})
		c.startNodes(getNodeIDs(0, 2))
		c.waitForHandover()
		listing := requireCall(c, (*Controller).ChangePolicy, PolicyChange{})
		require.Equal(t, []blob.ID{{2}}, listing.Blocked)
		require.Len(t, listing.Tokens, 1)
	})
}

// Only the nodes that are down hold the checkpoint with the drain, the maintenance and the pause.
func TestRestrictionsOfARolledBackLeaderKeepANewerCheckpoint(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		oldDisk := c.store.Clone()
		c.stopNodes(getNodeIDs(2, 4))
		leader, err := c.controller.Load().getTerm()
		require.NoError(t, err)
		require.NoError(t, leader.commitState(func(next *snapshot) error {
			next.DrainedNodes["n0"], next.MaintenanceEndTimes["n1"], next.Schedule.IsPaused = false, time.Now().Add(time.Hour), true
			return nil
		}))
		time.Sleep(time.Second)
		c.stopNodes(getNodeIDs(0, 2))
		c.restartController(oldDisk)
		c.startNodes(getNodeIDs(2, 4))
		for index := range byte(20) {
			requireCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{index}}})
		}

		c.startNodes(getNodeIDs(0, 2))
		c.waitForHandover()
		leader, err = c.controller.Load().getTerm()
		require.NoError(t, err)
		recovered := leader.getSnapshot()
		require.Contains(t, recovered.DrainedNodes, committee.NodeID("n0"))
		require.Contains(t, recovered.MaintenanceEndTimes, committee.NodeID("n1"))
		require.True(t, recovered.Schedule.IsPaused)
		require.Len(t, recovered.policy.Blocklist, 20)
	})
}
