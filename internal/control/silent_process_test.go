package control

import (
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// enrollOneGateway names g0 in the writer key, so that a new leader knows of it before it connects.
func enrollOneGateway(config *Config) { config.Genesis.WriterKeys[0].Gateway = "g0" }

// enrollTwoGateways adds the key of gateway g1, which does not run.
func enrollTwoGateways(config *Config) {
	otherKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	config.Genesis.WriterKeys = []committee.WriterKey{{PublicKey: testPublicKey, Gateway: "g0"}, {PublicKey: otherKey, Gateway: "g1"}}
}

func TestPolicyChangeNamesAGatewayWithoutASession(t *testing.T) {
	runClusterTest(t, 4, 0, enrollTwoGateways, func(t *testing.T, c *testCluster) {
		listing, err := c.controller.Load().ChangePolicy(t.Context(), PolicyChange{Block: []blob.ID{{1}}})
		require.NoError(t, err)
		require.Equal(t, []string{"g1"}, listing.StaleGateways)
	})
}

func TestRetiringTheOnlyRunningGatewaysKeyNeedsForce(t *testing.T) {
	runClusterTest(t, 4, 0, enrollTwoGateways, func(t *testing.T, c *testCluster) {
		change := Change{RetireWriterKeys: []uint32{blob.GetWriterKeyID(testPublicKey)}}
		_, err := c.controller.Load().ApplyChange(t.Context(), change)
		require.ErrorContains(t, err, "writes would stop")
		change.IsForced = true
		c.applyChange(change)
		require.Equal(t, health.WritesUnavailable, c.getStatus().Health)
	})
}

func TestReadOnlyGatewayThatIsDownStaysInTheStatus(t *testing.T) {
	runClusterTest(t, 4, 0, enrollTwoGateways, func(t *testing.T, c *testCluster) {
		c.applyChange(Change{RetireWriterKeys: []uint32{blob.GetWriterKeyID(c.config.Genesis.WriterKeys[1].PublicKey)}})
		require.Contains(t, c.getStatus().Warnings, "gateway g1: down")
		c.applyChange(Change{Revoke: []identity.Peer{{Role: identity.RoleGateway, ID: "g1"}}})
		require.Len(t, c.getStatus().Gateways, 1)
	})
}

func TestSilentOldGatewayDelaysTheFormatForTheEvictionTimeout(t *testing.T) {
	runFormat1Test(t, func(t *testing.T, c *testCluster, controllerFormat *atomic.Int64) {
		c.gateway.isFormat2.Store(true)
		time.Sleep(2 * membership.PollDuration)
		c.gateway.stop()
		controllerFormat.Store(3)
		c.requireFormatsAfterAMinute(formats{1, 1})
		require.Equal(t, 1, c.processes["n1"].agent.GetView().GetDueFormat())
		time.Sleep(DefaultEvictionTimeout)
		c.requireFormatsAfterAMinute(formats{3, 3})
	})
}

func TestNewLeaderReportsAnOutageOnlyAfterTheFailoverTime(t *testing.T) {
	runClusterTest(t, 4, 0, enrollTwoGateways, func(t *testing.T, c *testCluster) {
		c.gateway.isCutOff.Store(true)
		c.restartController(c.store)
		startTime := time.Now()
		require.Equal(t, health.ReadsUnavailable, c.getStatus().Health)
		require.GreaterOrEqual(t, time.Since(startTime), downTimeout)
	})
}

func TestNewLeaderReportsNoOutageForACancelledFirstPoll(t *testing.T) {
	nameGateway := func(config *Config) { config.Genesis.WriterKeys[0].Gateway = "g0" }
	runClusterTest(t, 4, 0, nameGateway, func(t *testing.T, c *testCluster) {
		c.restartController(c.store)
		time.Sleep(membership.PollDuration)
		c.gateway.stop()
		_, err := c.controller.Load().GetStatus(t.Context())
		require.ErrorIs(t, err, ErrUnavailable)
	})
}

func TestOwnerThatIsDownDoesNotReopenAHandover(t *testing.T) {
	for rotationCount := range 2 {
		runClusterTest(t, 5, 0, nil, func(t *testing.T, c *testCluster) {
			for range rotationCount {
				c.rotateEpoch(RotateRequest{Mode: planner.ModeReshuffle, Fraction: 0.2})
				c.waitForHandover()
			}
			c.processes["n0"].stop()
			c.restartController(c.store)
			status := c.getStatus()
			// The owners that have n0 as their source are up, and have completed their slots.
			require.Zero(t, status.AwaitedSlotCount)
			require.False(t, status.HandoverComplete)
		})
	}
}

func TestNodeWithTwoProcessesCountsAsFailed(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		duplicate := c.newProcess(c.processes["n0"].peer)
		defer duplicate.stop()
		time.Sleep(30 * time.Second)
		for range 20 {
			require.Equal(t, 1, c.getStatus().SpareShardCount)
			time.Sleep(time.Second)
		}
		duplicate.stop()
		time.Sleep(30 * time.Second)
		require.Equal(t, health.Healthy, c.getStatus().Health)
	})
}

func TestLargePolicyIsSentToFewNodesAtOnce(t *testing.T) {
	runClusterTest(t, 4, 20, nil, func(t *testing.T, c *testCluster) {
		ids := make([]blob.ID, maxSmallBlockedCount)
		for index := range ids {
			ids[index] = blob.ID{byte(index), byte(index >> 8)}
		}
		listing, err := c.controller.Load().ChangePolicy(t.Context(), PolicyChange{Block: ids})
		require.NoError(t, err)
		time.Sleep(2 * membership.PollDuration)
		leader, replyCount := c.controller.Load().term.Load(), 0
		leader.mutex.Lock()
		defer leader.mutex.Unlock()
		for peer, s := range leader.sessions {
			require.Equal(t, listing.Version, s.policyVersion)
			if reply, _ := leader.heartbeats.buildReplyLocked(peer, s, membership.Heartbeat{}); reply.Documents.Policy != nil {
				replyCount++
			} else {
				require.Equal(t, identity.RoleNode, peer.Role)
			}
		}
		require.LessOrEqual(t, replyCount, 7)
	})
}
