package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestUnplannableRemovalNeitherRepeatsEpochsNorPreventsARevocation(t *testing.T) {
	setParams := func(config *Config) { config.Genesis.Params.ShardCount, config.Genesis.Params.PartitionCount = 4, 8 }
	runClusterTest(t, 6, 2, setParams, func(t *testing.T, c *testCluster) {
		c.setProgress(progressNone)
		c.applyChange(Change{Remove: getNodeIDs(1, 2)})
		current := c.applyChange(Change{Remove: getNodeIDs(0, 1)})
		require.Positive(t, current.GetSlotCount("n0"))
		requireCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: getNodeIDs(2, 8), Duration: time.Hour})
		c.setProgress(progressReleased)
		time.Sleep(30 * time.Second)
		require.LessOrEqual(t, c.getStatus().Epoch, current.Epoch+2)
		revoked := c.applyChange(Change{Revoke: []identity.Peer{c.enrollAdmin("alice").Peer}})
		require.Equal(t, revoked.Epoch, revoked.GetRevocationEpoch(identity.RoleAdmin.String(), "alice"))
	})
}

func TestNodeIsRevokedWhileNoOtherCanGainSlots(t *testing.T) {
	runClusterTest(t, 6, 2, nil, func(t *testing.T, c *testCluster) {
		requireCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: getNodeIDs(1, 8), Duration: time.Hour})
		for _, node := range []committee.NodeID{"n0", "n7"} {
			revoked := c.applyChange(Change{Revoke: []identity.Peer{c.processes[node].peer}, Remove: []committee.NodeID{node}, IsForced: true})
			require.Equal(t, revoked.Epoch, revoked.GetRevocationEpoch(identity.RoleNode.String(), string(node)))
			c.processes[node].stop()
		}
		requireCall(c, (*Controller).SetMaintenance, Maintenance{Nodes: getNodeIDs(1, 7)})
		time.Sleep(time.Minute)
		require.Zero(t, c.getCommittee(c.getStatus().Epoch).GetSlotCount("n0"))
	})
}
