package control

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestAddWeighDrainAndRemove(t *testing.T) {
	runClusterTest(t, 7, 0, nil, func(t *testing.T, c *testCluster) {
		added := []committee.NodeID{"n7"}
		c.processes["n7"] = c.newProcess(identity.Peer{Role: identity.RoleNode, ID: "n7"})
		c.applyChange(Change{AddNodes: []committee.Member{committeetest.NewMember("n7")}})
		require.Equal(t, NodeStandby, findNode(c.waitForHandover(), "n7").State)

		c.applyChange(Change{Activate: added})
		require.Equal(t, 8, findNode(c.waitForHandover(), "n7").SlotCount)
		c.applyChange(Change{Weights: map[committee.NodeID]int{"n7": 2}})
		require.InDelta(t, 14, findNode(c.waitForHandover(), "n7").SlotCount, 1)

		c.applyChange(Change{Drain: added})
		c.waitForHandover()
		c.restartController(&controltest.MemoryStore{})
		require.Zero(t, c.rotateEpoch(RotateRequest{}).GetSlotCount("n7"), "a drained node takes no part in rotations")

		c.setProgress(progressCopied)
		c.applyChange(Change{Remove: []committee.NodeID{"n0", "n7"}})
		time.Sleep(time.Minute)
		require.Equal(t, NodeDraining, findNode(c.getStatus(), "n0").State)
		c.setProgress(progressReleased)
		c.waitForStatus(func(s Status) bool { return len(s.Nodes) == 6 && s.HandoverComplete })
	})
}

func TestInvalidChangesAreRefusedWhole(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		for _, change := range []Change{
			{Drain: []committee.NodeID{"n0", "absent"}},
			{Drain: []committee.NodeID{"n0", "n1", "n2", "n3"}},
			{DeclareLost: []committee.NodeID{"absent"}},
			{Weights: map[committee.NodeID]int{"n0": -1}},
			{AddNodes: []committee.Member{{ID: "keyless"}}},
			{AddWriterKeys: []committee.WriterKey{{PublicKey: []byte("short")}}},
			{RetireWriterKeys: []uint32{1}},
		} {
			_, err := c.controller.Load().ApplyChange(t.Context(), change)
			require.ErrorIs(t, err, ErrInvalid, "%+v", change)
		}
		time.Sleep(time.Minute)
		status := c.getStatus()
		require.EqualValues(t, 1, status.Epoch)
		require.Empty(t, findNode(status, "n0").Flags)
	})
}

func TestWriterKeyRotation(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		newKey := committeetest.GetSigningKey("g1").Public().(ed25519.PublicKey)
		oldID := blob.GetWriterKeyID(testPublicKey)
		c.applyChange(Change{AddWriterKeys: []committee.WriterKey{{PublicKey: newKey}}, RetireWriterKeys: []uint32{oldID}})
		next := c.rotateEpoch(RotateRequest{})
		require.True(t, next.IsWriterKeyActive(blob.GetWriterKeyID(newKey)))
		require.False(t, next.IsWriterKeyActive(oldID))
		require.NoError(t, next.VerifyRecord(blob.Record{}.Sign(testClusterKey)))
	})
}

func countDownOwners(status Status) int {
	return len(slices.DeleteFunc(status.Nodes, func(node NodeStatus) bool { return node.State != NodeDown || node.SlotCount == 0 }))
}

// Seven of 16 shards are down, which is more than f = 5.
func TestEvictionTakesAtMostAThird(t *testing.T) {
	runClusterTest(t, 16, 2, func(config *Config) { config.EvictionTimeout = 2 * time.Minute }, func(t *testing.T, c *testCluster) {
		for index := range 7 {
			c.processes[committeetest.GetNodeID(index)].stop()
		}
		time.Sleep(110 * time.Second)
		require.EqualValues(t, 1, c.getStatus().Epoch)
		time.Sleep(time.Minute)
		require.Equal(t, 2, countDownOwners(c.getStatus()))
		time.Sleep(2 * time.Minute)
		require.True(t, c.getStatus().HandoverComplete)

		c.processes["n0"].start()
		c.waitForStatus(func(s Status) bool { return findNode(s, "n0").State == NodeStandby })
	})
}

func TestIsolatedControllerEvictsNobody(t *testing.T) {
	runClusterTest(t, 8, 1, func(config *Config) { config.EvictionTimeout = time.Minute }, func(t *testing.T, c *testCluster) {
		for _, isCutOff := range []bool{true, false} {
			for _, process := range c.processes {
				process.isCutOff.Store(isCutOff)
			}
			time.Sleep(2 * time.Minute)
		}
		require.EqualValues(t, 1, c.getStatus().Epoch)
	})
}

func TestAccusationsFarApartDoNotAddUp(t *testing.T) {
	runClusterTest(t, 16, 1, func(*Config) {}, func(t *testing.T, c *testCluster) {
		for index := range testParams.GetMaxFaulty() {
			c.processes[committeetest.GetNodeID(index)].agent.ReportFaultyNode("n15", "wrong symbol")
		}
		time.Sleep(2 * faultReportLifetime)
		c.processes["n10"].agent.ReportFaultyNode("n15", "wrong symbol")
		time.Sleep(2 * time.Second)
		require.False(t, c.processes["n9"].agent.GetView().RoutingState.IsQuarantined("n15"))
	})
}

func TestAccusationDoesNotGainWeightWithItsAccuser(t *testing.T) {
	runClusterTest(t, 16, 1, func(*Config) {}, func(t *testing.T, c *testCluster) {
		for index := range testParams.GetMaxFaulty() {
			c.processes[committeetest.GetNodeID(index)].agent.ReportFaultyNode("n15", "false accusation")
		}
		c.processes["n16"].agent.ReportFaultyNode("n15", "false accusation")
		time.Sleep(time.Second)
		require.Positive(t, c.applyChange(Change{Drain: []committee.NodeID{"n10"}, Activate: []committee.NodeID{"n16"}}).GetSlotCount("n16"))
		time.Sleep(2 * time.Second)
		require.Empty(t, findNode(c.getStatus(), "n15").QuarantineReason)
	})
}

func TestQuarantineNeedsATrustedAccuser(t *testing.T) {
	runClusterTest(t, 16, 1, func(config *Config) { config.EvictionTimeout = time.Minute }, func(t *testing.T, c *testCluster) {
		isQuarantined := func(node committee.NodeID) bool {
			time.Sleep(2 * time.Second)
			return c.processes["n9"].agent.GetView().RoutingState.IsQuarantined(node)
		}
		for index := range testParams.GetMaxFaulty() {
			c.processes[committeetest.GetNodeID(index)].agent.ReportFaultyNode("n15", "wrong symbol")
		}
		c.processes["n16"].agent.ReportFaultyNode("n15", "a standby node has no weight")
		require.False(t, isQuarantined("n15"))
		c.processes["n10"].agent.ReportFaultyNode("n15", "wrong symbol")
		require.True(t, isQuarantined("n15"))

		c.gateway.agent.ReportFaultyNode("n14", "wrong sliver")
		require.True(t, isQuarantined("n14"))
		c.applyChange(Change{Activate: []committee.NodeID{"n15"}})
		require.False(t, isQuarantined("n15"))

		time.Sleep(2 * time.Minute)
		status := c.getStatus()
		require.Zero(t, findNode(status, "n14").SlotCount)
		require.Equal(t, "wrong sliver", findNode(status, "n14").QuarantineReason)
		require.Positive(t, findNode(status, "n15").SlotCount)
	})
}
