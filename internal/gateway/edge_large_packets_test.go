package gateway

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
)

// requireEdgeReadiness requires expectedStatus from /readyz throughout duration.
func (g *edgeGroup) requireEdgeReadiness(expectedStatus int, duration time.Duration) {
	for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(100 * time.Millisecond) {
		require.Equal(g.t, expectedStatus, g.edge.sendRequest(http.MethodGet, "/readyz", nil).Code, "after %v", time.Since(startTime))
	}
}

// Bug 8501. A lost packet stalls its connection, which then fails. The next one carries small replies again.
func TestEdgeThatLosesLargeRepliesIsNotReady(t *testing.T) {
	runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		const maxPacketSize = 9000
		var isLosing atomic.Bool
		isLosing.Store(true)
		g.rewritePart.Store(new(func(_ string, header, payload []byte) ([]byte, []byte) {
			for len(header)+len(payload) > maxPacketSize && isLosing.Load() && t.Context().Err() == nil {
				wait.Sleep(t.Context(), time.Second)
			}
			return header, payload
		}))
		g.network.Partition("e0", getGatewayID(0)) // The other gateways send no content, so their connections do not stall.
		time.Sleep(45 * time.Second)
		g.network.Heal()
		time.Sleep(10 * time.Second)
		g.requireEdgeReadiness(http.StatusServiceUnavailable, time.Minute)
		isLosing.Store(false)
		time.Sleep(3 * time.Second)
		g.requireEdgeReadiness(http.StatusOK, 10*time.Second)
	})
}

func TestEdgeStaysReadyAfterFailedConnectionsOnASlowLink(t *testing.T) {
	runEdgeGroup(t, 3, remoteRoundTrip, func(_ *testing.T, g *edgeGroup) {
		g.network.SetDownlinkRate("e0", 64<<10)
		g.network.Kill(getGatewayID(0))
		for range 5 {
			g.network.ResetConnections("e0")
			g.requireEdgeReadiness(http.StatusOK, 10*time.Second)
		}
	})
}
