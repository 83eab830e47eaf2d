package gateway

import (
	"slices"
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
