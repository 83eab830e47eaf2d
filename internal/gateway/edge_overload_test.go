package gateway

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

func TestStreamOfAnEdgeRepeatsFailedFetchesUntilItsTimeout(t *testing.T) {
	for _, failureDelay := range []time.Duration{0, 3 * time.Second} {
		for outageDuration, isComplete := range map[time.Duration]bool{7 * time.Second: true, time.Hour: false} {
			runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
				b := g.addVerifiableBlob(12 << 20)
				failureCount := g.edge.failLaterStripes(outageDuration, failureDelay)
				client := &testClient{expected: b.content}
				client.readBlob(t.Context(), g.edge, b.path)
				require.Equal(t, isComplete, client.isComplete(), "failureDelay %s", failureDelay)
				require.Equal(t, !isComplete, client.isReset)
				require.LessOrEqual(t, failureCount.Load(), int64(2*12), "each attempt may ask a second gateway")
				require.Less(t, client.duration, fetch.StreamTimeout+time.Second)
			})
		}
	}
}

func TestStreamOfAnEdgeCompletesOverASlowLinkToTheNodes(t *testing.T) {
	runEdgeGroup(t, 3, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		g.editState(func() { g.bytesPerSecond = 1_000_000 })
		b := g.addVerifiableBlob(25 << 20)
		g.readThroughEdge(b)
		require.Less(t, g.getFetchedBytes(), len(b.content)*11/10)
	})
}

func TestOverloadResetsNoStreamOfAnEdge(t *testing.T) {
	runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		const stripeCount, writeDelay = 48, 500 * time.Millisecond
		linkCtx, stopLink := context.WithCancel(t.Context())
		defer stopLink()
		g.edge.limitByPriority(linkCtx, 16<<20)
		video := g.addVerifiableBlob(stripeCount * testStripeSize)
		viewer := &testClient{expected: video.content, writeDelay: writeDelay}
		var clients sync.WaitGroup
		clients.Go(func() { viewer.readBlob(t.Context(), g.edge, video.path) })
		var refusalCount atomic.Int64
		for range 2000 {
			time.Sleep(5 * time.Millisecond)
			b := g.addVerifiableBlob(10_000)
			clients.Go(func() {
				client := &testClient{expected: b.content, address: noisyAddress}
				if client.readBlob(t.Context(), g.edge, b.path); !client.isComplete() {
					require.Equal(t, http.StatusServiceUnavailable, client.status)
					require.Less(t, client.duration, time.Second)
					refusalCount.Add(1)
				}
			})
		}
		clients.Wait()
		require.Positive(t, refusalCount.Load())
		require.True(t, viewer.isComplete())
		require.Less(t, viewer.duration, stripeCount*writeDelay*3/2)
	})
}

func TestEdgeAvoidsAGatewayThatMissesTheShardsOrIsDraining(t *testing.T) {
	for name, impair := range map[string]func(*edgeGroup){
		"misses shards": func(g *edgeGroup) { g.isFirstGatewayIsolated.Store(true) },
		"draining":      func(g *edgeGroup) { g.gateways[0].gateway.Drain() },
	} {
		runEdgeGroup(t, 2, localRoundTrip, func(t *testing.T, g *edgeGroup) {
			impair(g)
			time.Sleep(30 * time.Second)
			b := g.addOwnedBlob(100)
			g.readThroughEdge(b)
			require.Zero(t, g.gateways[0].getMetric("sent_bytes_total"), name)
			require.Equal(t, http.StatusOK, g.edge.sendGet("/readyz").Code)
		})
	}
}
