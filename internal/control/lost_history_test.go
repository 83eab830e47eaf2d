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
)

// replaceMachinesExcept replaces every machine but that of absent, which stays down. The new nodes have no store counter,
// so they do not report an empty disk.
func (c *testCluster) replaceMachinesExcept(absent committee.NodeID) {
	c.gateway.stop()
	c.stopNodes(slices.Collect(maps.Keys(c.processes)))
	c.restartController(&controltest.MemoryStore{})
	c.mutex.Lock()
	clear(c.committees)
	c.mutex.Unlock()
	for id, process := range c.processes {
		if id != absent {
			process.restart(vfs.NewMem())
		}
	}
}

func (c *testCluster) getSnapshot() *snapshot { return c.controller.Load().term.Load().getSnapshot() }

func TestNodeFromBeforeANewStartChangesNoState(t *testing.T) {
	for _, variant := range []string{"same leader", "new leader", "old controller disk"} {
		t.Run(variant, func(t *testing.T) {
			runClusterTest(t, 8, 0, nil, func(t *testing.T, c *testCluster) {
				for weight := range 12 {
					c.applyChange(Change{Weights: map[committee.NodeID]int{"n1": 1 + weight%2}})
					c.waitForHandover()
				}
				c.applyChange(Change{Drain: getNodeIDs(1, 2)})
				requireCall(c, (*Controller).ChangePolicy, PolicyChange{RevokeTokens: []string{"initial"}})
				time.Sleep(time.Minute)
				lostEpoch, lostStore := c.getSnapshot().getEpoch(), c.store.Clone()

				c.replaceMachinesExcept("n0")
				require.Greater(t, c.applyChange(Change{DeclareLost: getNodeIDs(0, 1)}).Epoch, lostEpoch)
				time.Sleep(time.Minute)
				expected := c.getSnapshot()

				if variant != "same leader" {
					c.stopNodes(getNodeIDs(1, 8))
					c.restartController(map[string]*controltest.MemoryStore{"new leader": c.store, "old controller disk": lostStore}[variant])
				}
				c.processes["n0"].start()
				time.Sleep(5 * time.Second)
				for _, id := range getNodeIDs(1, 8) {
					c.processes[id].restart(c.processes[id].fs)
				}
				time.Sleep(time.Minute)
				actual := c.getSnapshot()
				require.True(t, actual.isRecovered)
				require.Equal(t, expected.GenesisID, actual.GenesisID)
				require.Empty(t, actual.DrainedNodes)
				require.Equal(t, expected.policy.Tokens, actual.policy.Tokens)
				version, _ := c.processes["n0"].agent.GetSignedPolicy()
				require.Equal(t, actual.policy.Version, version)
			})
		})
	}
}

// No node reports a synced era here, as in a partition that cannot sync before the last declaration.
func TestRepeatedLossesDoNotMoveTheFloorPastTheMarkers(t *testing.T) {
	runClusterTest(t, 16, 16, func(config *Config) { config.Genesis.Format = committee.LatestFormat }, func(t *testing.T, c *testCluster) {
		c.stopNodes(getNodeIDs(0, 7))
		c.setProgress(progressNone)
		time.Sleep(time.Minute)
		latest := c.applyChange(Change{DeclareLost: getNodeIDs(0, 5)})
		require.Equal(t, blob.Era(0), latest.Era, "f shards are lost")
		require.Zero(t, latest.LossEpoch)
		latest = c.applyChange(Change{DeclareLost: getNodeIDs(5, 7)})
		require.Equal(t, blob.Era(1), latest.Era)
		require.Equal(t, latest.Epoch, latest.LossEpoch)
		require.Equal(t, blob.Era(1), c.applyChange(Change{DeclareLost: getNodeIDs(5, 7)}).Era, "a repeated command")

		for index := 7; index < 16; index++ {
			c.stopNodes(getNodeIDs(index, index+1))
			time.Sleep(time.Minute)
			latest = c.applyChange(Change{DeclareLost: getNodeIDs(index, index+1)})
			require.Equal(t, latest.Epoch, latest.LossEpoch)
			require.Zero(t, latest.Era.GetFloorEra())
		}
	})
}
