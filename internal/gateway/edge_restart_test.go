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

// Bug 7584.
func TestEdgeLeavesAStoppingGatewayForOneThatHasJustRestarted(t *testing.T) {
	runEdgeGroup(t, 2, localRoundTrip, func(_ *testing.T, g *edgeGroup) {
		g.network.Kill(getGatewayID(0))
		for range 80 {
			g.readThroughEdge(g.addVerifiableBlob(100))
			time.Sleep(100 * time.Millisecond)
		}
		g.serveGateway(getGatewayID(0), g.gateways[0])
		// A process closes its endpoint only after these.
		g.gateways[1].gateway.Drain()
		g.gateways[1].gateway.Close()
		g.readThroughEdge(g.addVerifiableBlob(100))
	})
}
