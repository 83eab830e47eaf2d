package gateway

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstOfMissesAtAnIdleEdgeCrossesTheLinkOnce(t *testing.T) {
	runEdgeGroup(t, 8, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		var clients sync.WaitGroup
		for range 30 {
			b := g.addVerifiableBlob(20_000)
			clients.Go(func() { require.Less(t, g.readThroughEdge(b), remoteRoundTrip+4*g.latency) })
		}
		clients.Wait()
	})
}

// A connection of rpctest holds 1 MiB, which is less than these blobs together.
func TestConcurrentMissesAtADistantGatewayUseSeveralConnections(t *testing.T) {
	runEdgeGroup(t, 1, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		for _, maxDuration := range []time.Duration{time.Second, remoteRoundTrip + 4*g.latency} { // The first round dials.
			var clients sync.WaitGroup
			for range 12 {
				b := g.addVerifiableBlob(500_000)
				clients.Go(func() { require.Less(t, g.readThroughEdge(b), maxDuration) })
			}
			clients.Wait()
		}
	})
}

func TestViewersOfADistantEdgeKeepTheirRate(t *testing.T) {
	runEdgeGroup(t, 8, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		const viewerCount, stripeCount, stripeTime = 60, 12, 250 * time.Millisecond
		var viewers sync.WaitGroup
		for index := range viewerCount {
			b := g.addVerifiableBlob(stripeCount * testStripeSize)
			client := &testClient{expected: b.content, writeDelay: stripeTime, headers: []string{"X-Stream", "1"}, address: fmt.Sprintf("10.0.0.%d:1", index)}
			viewers.Go(func() {
				client.readBlob(t.Context(), g.edge, b.path)
				require.True(t, client.isComplete())
				require.Less(t, client.duration, stripeCount*(stripeTime+remoteRoundTrip+4*g.latency))
			})
			time.Sleep(10 * time.Millisecond)
		}
		viewers.Wait()
	})
}
