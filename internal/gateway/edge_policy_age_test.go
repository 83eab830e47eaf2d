package gateway

import (
	"encoding/binary"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestAgeOfThePolicyAddsUpAcrossTheTiers(t *testing.T) {
	runEdgeGroup(t, 1, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		b := g.addVerifiableBlob(12 << 20)
		g.readThroughEdge(b)
		g.isFirstGatewayUnconfirmed.Store(true)
		ended := g.startSlowRead(b)
		require.Less(t, g.waitForStatus(b, http.StatusServiceUnavailable), 9*time.Second)
		requireError(t, g.edge.sendGet("/readyz"), http.StatusServiceUnavailable, "unavailable")
		client := <-ended
		require.True(t, client.isReset)
		require.LessOrEqual(t, client.duration, 10*time.Second)

		g.isFirstGatewayUnconfirmed.Store(false)
		g.waitForStatus(b, http.StatusOK)
	})
}

func TestEdgeKeepsItsPolicyBesideAnUnconfirmedGateway(t *testing.T) {
	runEdgeGroup(t, 2, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		g.isFirstGatewayUnconfirmed.Store(true)
		for range 300 {
			require.Equal(t, http.StatusOK, g.edge.sendGet("/readyz").Code)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestLargePolicyReachesTheEdgeOverASlowLink(t *testing.T) {
	runEdgeGroup(t, 2, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		b := g.addVerifiableBlob(100)
		ids := make([]blob.ID, 100_000)
		for index := range ids {
			binary.BigEndian.PutUint32(ids[index][:], uint32(index))
		}
		g.network.SetDownlinkRate("e0", 100_000) // One copy takes 35 s.
		ids = append(ids, b.id)
		g.changePolicy(func(policy *membership.Policy) { policy.Blocklist = policy.Blocklist.WithChanges(ids, nil) })
		require.Less(t, g.waitForStatus(b, http.StatusUnavailableForLegalReasons), 2*time.Minute)
	})
}
