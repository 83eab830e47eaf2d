package download

import (
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

// startRebuild gives shard 15 to node 0, without its pairs and without a source.
func (c *testCluster) startRebuild() {
	next := c.AdvanceEpoch(func(draft *committee.Draft) { draft.Slots[0][15] = committee.Slot{Owner: c.nodes[0].id} })
	c.editAllNodes(func(b *behavior) { b.committee = next })
	require.NoError(c.t, c.agent.InstallCommittee(next.Bytes()))
	require.NoError(c.t, c.agent.ApplyReply(membership.HeartbeatReply{RoutingState: &membership.RoutingState{
		Version: 1, Epoch: next.Epoch, IncompleteSlots: map[int]committee.ShardSet{0: committee.NewShardSet(15)},
	}}))
	synctest.Wait()
}

func TestSlotUnderRebuildDelaysNoRead(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(t *testing.T, c *testCluster) {
		c.startRebuild()
		c.measureReads(40)
		_, sliverCount := c.countTraffic(1)
		require.Greater(t, sliverCount, 40*policySliverCount/16/2, "node 0 serves its complete slot")
		require.Zero(t, testutil.ToFloat64(c.downloader.metrics.missingShards))
	})
}

func TestSlotUnderRebuildIsAskedIfOthersFail(t *testing.T) {
	runWithLinks(t, policyLinkRate, func(_ *testing.T, c *testCluster) {
		c.startRebuild()
		c.editNodes(0, 1, func(b *behavior) { b.held = b.held.With(15) })
		c.editNodes(testMaxFaulty, 16, func(b *behavior) { b.held = committee.ShardSet{} })
		c.requireOutcome(nil)
	})
}
