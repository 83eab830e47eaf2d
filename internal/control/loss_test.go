package control

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestNewLeaderRefusesToDeclareRunningNodesLost(t *testing.T) {
	runClusterTest(t, 8, 0, nil, func(t *testing.T, c *testCluster) {
		c.latency.Store(int64(100 * time.Millisecond))
		c.restartController(c.store)
		_, err := retryCall(c, (*Controller).ApplyChange, Change{DeclareLost: []committee.NodeID{"n0", "n1", "n2"}})
		require.ErrorContains(t, err, "is up and has its data")
		require.Empty(t, findNode(c.waitForHandover(), "n0").Flags)
	})
}

func TestRefusedLossDeclarationDoesNotCompleteRecovery(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		oldDisk := c.store.Clone()
		_, err := retryCall(c, (*Controller).ChangePolicy, PolicyChange{RevokeTokens: []string{"initial"}})
		require.NoError(t, err)
		c.gateway.stop()
		for _, process := range c.processes {
			process.stop()
		}
		c.restartController(oldDisk)
		_, err = retryCall(c, (*Controller).ApplyChange, Change{DeclareLost: slices.Collect(maps.Keys(c.processes))})
		require.ErrorIs(t, err, ErrInvalid)
		_, err = retryCall(c, (*Controller).ChangePolicy, PolicyChange{Block: []blob.ID{{1}}})
		require.ErrorIs(t, err, ErrUnavailable)

		for _, process := range c.processes {
			process.start()
		}
		listing, err := retryCall(c, (*Controller).ChangePolicy, PolicyChange{})
		require.NoError(t, err)
		require.Empty(t, listing.Tokens)
	})
}

// restartOnEmptyDisks restarts the controller and nodes without their data, and stops the other processes.
func (c *testCluster) restartOnEmptyDisks(nodes []committee.NodeID) {
	c.gateway.stop()
	c.stopNodes(slices.Collect(maps.Keys(c.processes)))
	c.restartController(&controltest.MemoryStore{})
	for _, id := range nodes {
		process := c.processes[id]
		process.editHeartbeat.Store(new(func(heartbeat *membership.Heartbeat) {
			heartbeat.Report.Disk, heartbeat.Report.IsLossDeclared = membership.DiskEmpty, process.storeReply.Load().IsLossDeclared
		}))
		process.restart(vfs.NewMem())
	}
}

// The absent node may hold a later committee than the backup's, so the restore needs its declaration too.
func TestRestoreNamesTheAbsentNodesThatItAwaits(t *testing.T) {
	runClusterTest(t, 8, 0, nil, func(t *testing.T, c *testCluster) {
		backup, err := c.controller.Load().GetBackup(t.Context())
		require.NoError(t, err)
		c.restartOnEmptyDisks(getNodeIDs(0, 7))
		requireCall(c, (*Controller).RestoreBackup, backup)
		_, err = retryCall(c, (*Controller).ApplyChange, Change{DeclareLost: getNodeIDs(0, 7)})
		require.ErrorContains(t, err, "[n7]")
		require.Greater(t, c.applyChange(Change{DeclareLost: getNodeIDs(0, 8)}).Epoch, uint64(1))
		c.waitForStatus(func(s Status) bool { return countDownOwners(s) == 0 })
	})
}

func TestFailedLossDeclarationsDoNotStartTheClusterAnew(t *testing.T) {
	runClusterTest(t, 8, 0, nil, func(t *testing.T, c *testCluster) {
		c.restartOnEmptyDisks(getNodeIDs(0, 7))
		c.latency.Store(int64(100 * time.Millisecond))
		for _, nodes := range [][]committee.NodeID{getNodeIDs(0, 7), getNodeIDs(7, 8), getNodeIDs(0, 7)} {
			_, err := retryCall(c, (*Controller).ApplyChange, Change{DeclareLost: nodes})
			require.Error(t, err)
			require.Nil(t, c.controller.Load().term.Load().getSnapshot().committee)
		}
		// The voters of the new cluster do not descend from those of the lost one.
		c.mutex.Lock()
		clear(c.committees)
		c.mutex.Unlock()
		c.applyChange(Change{DeclareLost: getNodeIDs(0, 8)})
		c.waitForStatus(func(s Status) bool { return countDownOwners(s) == 0 })
	})
}
