package gateway

import (
	"testing"
	"time"
)

// Bug 7272.
func TestEdgeReadsFromAGatewayAsSoonAsItHasRestarted(t *testing.T) {
	runEdgeGroup(t, 2, localRoundTrip, func(_ *testing.T, g *edgeGroup) {
		for index := range 6 {
			id := getGatewayID(index % 2)
			g.network.Kill(id)
			g.unlistedGatewayID.Store(&id)
			for range 80 + index {
				g.readThroughEdge(g.addVerifiableBlob(100))
				time.Sleep(100 * time.Millisecond)
			}
			g.serveGateway(id, g.gateways[index%2])
		}
	})
}
