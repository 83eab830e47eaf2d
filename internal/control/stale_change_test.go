package control

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestQueuedChangeOfAnOldCheckpointUndoesNoLaterChange(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		c.enrollAdmin("alice")
		c.stopReplicaMajority()
		_, err := retryCall(c, (*Controller).ApplyChange, Change{
			Revoke: []identity.Peer{{Role: identity.RoleAdmin, ID: "alice"}}, Weights: map[committee.NodeID]int{"n3": 2},
		})
		require.ErrorContains(t, err, "queued")
		leader := c.controller.Load().term.Load()
		old := leader.getSnapshot()
		for _, id := range getNodeIDs(0, 3) {
			c.processes[id].start()
		}
		time.Sleep(time.Minute)
		addedKey, _, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		c.applyChange(Change{
			AddWriterKeys: []committee.WriterKey{{PublicKey: addedKey}}, RetireWriterKeys: []uint32{blob.GetWriterKeyID(testPublicKey)},
			Weights: map[committee.NodeID]int{"n3": 1},
		})
		// A node that is no checkpoint replica has the latest committee without a recent checkpoint.
		latest := leader.getSnapshot().clone()
		latest.revision = 1

		for _, pair := range [][2]*snapshot{{old, latest}, {latest, old}} {
			merged := pair[0].clone()
			merged.isRecovered = false
			require.NoError(t, leader.editor.mergeSnapshot(merged, pair[1].clone(), pair[1].getEpoch()))
			require.Equal(t, latest.committee.WriterKeys, merged.getWriterKeys())
			require.Equal(t, latest.committee.Members, merged.getMembers())
			require.Empty(t, merged.Changes.Revoke)
		}
		recovered := old.clone()
		require.NoError(t, leader.editor.mergeSnapshot(recovered, latest.clone(), latest.getEpoch()))
		require.Equal(t, latest.committee.WriterKeys, recovered.getWriterKeys())
	})
}

func TestOldCheckpointRepeatsNoCancelledRemoval(t *testing.T) {
	runClusterTest(t, 6, 0, nil, func(t *testing.T, c *testCluster) {
		c.applyChange(Change{Drain: getNodeIDs(5, 6)})
		c.waitForHandover()
		c.setProgress(progressNone)
		c.applyChange(Change{Remove: getNodeIDs(4, 5)})
		leader := c.controller.Load().term.Load()
		old := leader.getSnapshot()
		require.Positive(t, c.applyChange(Change{Activate: getNodeIDs(4, 5)}).GetSlotCount("n4"))
		latest := leader.getSnapshot().clone()
		latest.revision = 1

		for _, pair := range [][2]*snapshot{{old, latest}, {latest, old}} {
			merged := pair[0].clone()
			merged.isRecovered = false
			require.NoError(t, leader.editor.mergeSnapshot(merged, pair[1].clone(), pair[1].getEpoch()))
			require.Equal(t, map[committee.NodeID]bool{"n5": false}, merged.DrainedNodes)
		}
	})
}

func TestGatewayWithAnUnlistedWriterKeyMakesWritesUnavailable(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		listedID := blob.GetWriterKeyID(testPublicKey)
		c.gateway.agent.SetWriterKeyID(listedID)
		time.Sleep(downTimeout)
		require.Equal(t, health.Healthy, c.getStatus().Health)
		c.gateway.agent.SetWriterKeyID(listedID + 1)
		time.Sleep(downTimeout)
		status := c.getStatus()
		require.Equal(t, health.WritesUnavailable, status.Health)
		require.Contains(t, strings.Join(status.Warnings, "\n"), "gateway g0: signing with a key that is not enrolled")
	})
}
