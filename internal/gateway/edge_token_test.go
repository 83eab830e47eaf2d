package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/membership"
)

func TestPublicStreamOfAnEdgeOutlastsTheTokenOfItsReader(t *testing.T) {
	runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		ended := g.startSlowRead(g.addVerifiableBlob(12<<20), "Authorization", "Bearer "+testToken)
		g.changePolicy(func(policy *membership.Policy) { delete(policy.Tokens, membership.HashToken(testToken)) })
		require.True(t, (<-ended).isComplete())
	})
}

func TestGatewayThatLacksATokenServesAnEdgeOnlyPublicBlobs(t *testing.T) {
	runEdgeGroup(t, 2, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		authorization := []string{"Authorization", "Bearer new"}
		public, private := g.addOwnedBlob(100), g.addOwnedBlob(100)
		g.editState(func() { g.privateOwners[private.id] = testToken })
		g.changePolicy(func(policy *membership.Policy) {
			policy.Tokens[membership.HashToken("new")] = membership.Token{Name: "new", Owner: testToken}
		}, 0)
		g.waitForStatus(private, http.StatusOK, authorization...)
		g.network.Kill("g1")
		require.Equal(t, public.content, g.edge.sendGet(public.path, authorization...).Body.Bytes())
		requireError(t, g.edge.sendGet(private.path, authorization...), http.StatusServiceUnavailable, "unavailable")
	})
}

func TestRevocationOfItsTokenPromptlyEndsAnUncachedPrivateStreamOfAnEdge(t *testing.T) {
	runEdgeGroup(t, 3, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		b := g.addVerifiableBlob(12 << 20)
		g.editState(func() { g.privateOwners[b.id] = testToken })
		ended := g.startSlowRead(b, "Authorization", "Bearer "+testToken)
		g.changePolicy(func(policy *membership.Policy) { delete(policy.Tokens, membership.HashToken(testToken)) })
		client := <-ended
		require.True(t, client.isReset)
		require.Less(t, client.duration, 5*time.Second)
	})
}
