package gateway

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestIdentityOfAnEdgeGetsAPrivateBlobOnlyWhileItIsPrewarmed(t *testing.T) {
	runEdgeGroup(t, 1, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		prewarmed, other := g.addVerifiableBlob(1000), g.addVerifiableBlob(1000)
		g.editState(func() { g.privateOwners[prewarmed.id], g.privateOwners[other.id] = testToken, testToken })
		isServed := func(id blob.ID, audience string) bool {
			request := wire.EdgeReadRequest{FillRequest: wire.FillRequest{ID: id, StripeCount: 1}, Audience: audience}
			parts := g.callGateway(wire.MethodEdgeRead, request)
			return slices.ContainsFunc(parts, func(part rpc.Part) bool { return len(part.Payload) > 0 })
		}
		startPrewarm := func() {
			g.changePolicy(func(policy *membership.Policy) {
				policy.Prewarms = map[blob.ID]membership.Prewarm{
					prewarmed.id: {Size: 1000, Audience: testToken, EndUnixMilli: time.Now().Add(time.Second).UnixMilli()},
				}
			})
			require.True(t, isServed(prewarmed.id, testToken))
		}
		startPrewarm()
		require.False(t, isServed(other.id, testToken), "another blob of the owner")
		require.False(t, isServed(prewarmed.id, otherToken), "another audience")
		require.False(t, isServed(prewarmed.id, ""), "the public")
		time.Sleep(time.Second)
		require.False(t, isServed(prewarmed.id, testToken), "after the end")

		startPrewarm()
		g.changePolicy(func(policy *membership.Policy) { policy.Prewarms = nil })
		require.False(t, isServed(prewarmed.id, testToken), "after the release")
		startPrewarm()
		g.changePolicy(func(policy *membership.Policy) {
			policy.Blocklist = policy.Blocklist.WithChanges([]blob.ID{prewarmed.id}, nil)
		})
		require.False(t, isServed(prewarmed.id, testToken), "after a block")
	})
}

func TestPrewarmLastsByTheLeadersClock(t *testing.T) {
	for _, clockOffset := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		runEdgeGroup(t, 1, localRoundTrip, func(t *testing.T, g *edgeGroup) {
			const duration = 5 * time.Second
			b, leaderTime := g.addVerifiableBlob(1000), time.Now().Add(clockOffset)
			g.editState(func() { g.privateOwners[b.id] = testToken })
			g.gateways[0].gateway.config.Agent.RecordControllerClock(leaderTime.UnixMilli())
			g.changePolicy(func(policy *membership.Policy) {
				policy.Prewarms = map[blob.ID]membership.Prewarm{
					b.id: {Size: 1000, Audience: testToken, EndUnixMilli: leaderTime.Add(duration).UnixMilli()},
				}
			})
			prewarmer := g.edge.gateway.NewPrewarmer(g.edgeAgent)
			ctx, cancel := context.WithCancel(t.Context())
			var group sync.WaitGroup
			group.Go(func() { prewarmer.Run(ctx) })
			defer group.Wait()
			defer cancel()

			time.Sleep(duration / 2)
			state, _ := prewarmer.loaded.Load(chunkKey{id: b.id})
			require.Equal(t, uint64(0), state, "the chunk is cached, with a clock offset of %s", clockOffset)
			time.Sleep(duration)
			_, isLoaded := prewarmer.loaded.Load(chunkKey{id: b.id})
			require.False(t, isLoaded, "after the end, with a clock offset of %s", clockOffset)
		})
	}
}

func TestGatewayPassesOnlyTheLeadersClockToAnEdge(t *testing.T) {
	runEdgeGroup(t, 1, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		time.Sleep(2 * maxSyncHoldTime)
		require.Zero(t, g.edgeAgent.GetControllerClock())
	})
}
