package gateway

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/gateway/download"
)

const localRoundTrip, remoteRoundTrip = 200 * time.Microsecond, 80 * time.Millisecond

func TestEdgeFetchesEachChunkOnceFromItsOwner(t *testing.T) {
	for _, size := range []int{0, 1, 3*testStripeSize + 5, 7 << 20, 2*route.ChunkSize + 1} {
		runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
			b := g.addVerifiableBlob(size)
			var clients sync.WaitGroup
			for range 4 {
				clients.Go(func() { require.Equal(t, "MISS", g.edge.requireRead(b)) })
			}
			clients.Wait()
			require.Equal(t, "HIT", g.edge.requireRead(b))
			require.Equal(t, size, g.getFetchedBytes())
			expected := make([]int, len(g.gateways))
			for offset := 0; offset < size; offset += route.ChunkSize {
				expected[g.findOwner(b.id, offset/route.ChunkSize)] += min(size-offset, route.ChunkSize)
			}
			for index, member := range g.gateways {
				require.EqualValues(t, expected[index], member.getMetric("sent_bytes_total"), "size %d, gateway %d", size, index)
			}
		})
	}
}

func TestMissCrossesTheLinkOnceAndAHitNotAtAll(t *testing.T) {
	runEdgeGroup(t, 3, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		for _, size := range []int{1, 200_000, 1_000_000} { // A connection of rpctest holds 1 MiB.
			b := g.addVerifiableBlob(size)
			require.InDelta(t, remoteRoundTrip+g.latency, g.readThroughEdge(b), float64(2*time.Millisecond), "size %d", size)
			for range 20 { // Its result is renewed in the background.
				time.Sleep(4 * time.Second)
				require.Zero(t, g.readThroughEdge(b))
			}
		}
		b := g.addVerifiableBlob(100)
		require.Regexp(t, `^edge;dur=0, gateway;dur=8[01][.\d]*, nodes;dur=5, source;desc=gateway$`, g.edge.sendGet(b.path).Header().Get("Server-Timing"))
		require.Equal(t, "edge;dur=0", g.edge.sendGet(b.path).Header().Get("Server-Timing"))
	})
}

func TestEdgeFetchesOnlyTheStripesOfARange(t *testing.T) {
	runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		b := g.addVerifiableBlob(20 << 20)
		require.Equal(t, b.content[17_000_000:17_000_100], g.edge.sendGet(b.path, "Range", "bytes=17000000-17000099").Body.Bytes())
		require.Equal(t, b.content[len(b.content)-7:], g.edge.sendGet(b.path, "Range", "bytes=-7").Body.Bytes())
		require.Equal(t, http.StatusNotModified, g.edge.sendGet(b.path, "If-None-Match", `"`+b.id.String()+`"`).Code)
		require.Equal(t, 2*testStripeSize, g.getFetchedBytes())
		requireError(t, g.edge.sendGet(g.addVerifiableBlob(10).path, "Range", "bytes=3500000-"), http.StatusRequestedRangeNotSatisfiable, "range_not_satisfiable")
	})
}

// getGatewayFaults returns the ways in which g0 can fail.
func getGatewayFaults() map[string]func(*edgeGroup) {
	return map[string]func(*edgeGroup){
		"killed":      func(g *edgeGroup) { g.network.Kill("g0") },
		"paused":      func(g *edgeGroup) { g.network.Pause("g0") },
		"partitioned": func(g *edgeGroup) { g.network.Partition("g0", "e0") },
		"starved":     func(g *edgeGroup) { g.network.SetUplinkRate("g0", 50_000) },
		"cut off":     func(g *edgeGroup) { g.gateways[0].link.isCut.Store(true) },
		"rejected":    func(g *edgeGroup) { g.gateways[0].link.isRejected.Store(true) },
		"lying": func(g *edgeGroup) {
			g.rewritePart.Store(new(func(gatewayID string, header, payload []byte) ([]byte, []byte) {
				if gatewayID == "g0" && len(payload) > 0 {
					payload[len(payload)/2]++
				}
				return header, payload
			}))
		},
	}
}

func TestNoReadFailsWhileOneGatewayDoes(t *testing.T) {
	for name, impair := range getGatewayFaults() {
		t.Run(name, func(t *testing.T) {
			runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
				const readCount, faultIndex = 600, 50
				durations := make([]time.Duration, readCount)
				var clients sync.WaitGroup
				for index := range readCount {
					if index == faultIndex {
						impair(g)
					}
					b := g.addVerifiableBlob(20_000)
					clients.Go(func() { durations[index] = g.readThroughEdge(b) })
					time.Sleep(10 * time.Millisecond)
				}
				clients.Wait()
				slowCount := 0
				for _, duration := range durations {
					if require.Less(t, duration, 300*time.Millisecond); duration > 3*g.latency {
						slowCount++
					}
				}
				require.Less(t, slowCount, readCount/15, "the gateway owns a third of the blobs, and must be skipped")
				g.network.Kill("g0")
			})
		})
	}
}

func TestStreamOutlastsTheFailureOfItsGateway(t *testing.T) {
	for name, impair := range getGatewayFaults() {
		t.Run(name, func(t *testing.T) {
			runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
				b := g.addOwnedBlob(12 << 20)
				time.AfterFunc(100*time.Millisecond, func() { impair(g) })
				client := &testClient{expected: b.content, writeDelay: 50 * time.Millisecond}
				client.readBlob(t.Context(), g.edge, b.path)
				require.True(t, client.isComplete())
				require.Less(t, client.duration, 8*time.Second)
				g.network.Kill("g0")
			})
		})
	}
}

func TestStreamStartsPromptlyAlthoughItsGatewayPausesAfterTheRecord(t *testing.T) {
	runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		b := g.addOwnedBlob(12 << 20)
		g.rewritePart.Store(new(func(gatewayID string, header, payload []byte) ([]byte, []byte) {
			if gatewayID == "g0" && len(payload) > 0 {
				g.network.Pause("g0")
			}
			return header, payload
		}))
		require.Less(t, g.readThroughEdge(b), 300*time.Millisecond)
		g.network.Kill("g0")
	})
}

func TestEdgeFetchesOnlyWhatAViewerPlays(t *testing.T) {
	runEdgeGroup(t, 3, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		const playedStripeCount = 8
		b := g.addVerifiableBlob(20 << 20)
		ctx, cancel := context.WithTimeout(t.Context(), playedStripeCount*time.Second)
		defer cancel()
		(&testClient{expected: b.content, writeDelay: time.Second}).readBlob(ctx, g.edge, b.path)
		require.InDelta(t, playedStripeCount, g.getFetchedBytes()/testStripeSize, 2)
	})
}

// g0 runs for 50 of every 500 ms, as under a CPU quota, and then answers its probes.
func TestEdgeSkipsAGatewayThatKeepsPausing(t *testing.T) {
	runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		const readCount, interval, periodReadCount = 2000, 10 * time.Millisecond, 50
		var clients sync.WaitGroup
		var slowCount atomic.Int64
		for index := range readCount {
			switch index % periodReadCount {
			case 0:
				g.network.Pause("g0")
			case periodReadCount * 9 / 10:
				g.network.Resume("g0")
			}
			b := g.addVerifiableBlob(100)
			clients.Go(func() {
				duration := g.readThroughEdge(b)
				if require.Less(t, duration, 50*time.Millisecond); duration > 2*g.latency {
					slowCount.Add(1)
				}
			})
			time.Sleep(interval)
		}
		clients.Wait()
		require.Less(t, slowCount.Load(), int64(readCount*15/1000), "each return of g0 delays about two reads")
	})
}

func TestOwnerGetsItsBlobsBackAfterAPause(t *testing.T) {
	runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		g.network.Pause("g0")
		g.readThroughEdge(g.addOwnedBlob(100))
		time.Sleep(time.Minute)
		g.network.Resume("g0")
		time.Sleep(3 * time.Second)
		sentBytes := g.gateways[0].getMetric("sent_bytes_total")
		g.readThroughEdge(g.addOwnedBlob(1000))
		require.Equal(t, sentBytes+1000, g.gateways[0].getMetric("sent_bytes_total"))
	})
}

func TestEdgeReadsThroughTheOnlyGatewayThatReachesTheNodes(t *testing.T) {
	runEdgeGroup(t, 6, localRoundTrip, func(_ *testing.T, g *edgeGroup) {
		for _, member := range g.gateways[:5] {
			member.link.isCut.Store(true)
		}
		for range 50 {
			g.readThroughEdge(g.addVerifiableBlob(100))
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// The nodes need 2 s for the blob, so the first attempts are refused.
func TestRetriesThroughTheEdgeCostTheNodesOneRead(t *testing.T) {
	runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		g.editState(func() { g.bytesPerSecond = 1 << 20 })
		g.readThroughEdge(g.addVerifiableBlob(100))
		b := g.addVerifiableBlob(2 << 20)
		var clients sync.WaitGroup
		for range 9 {
			clients.Go(func() {
				for range 2 {
					startTime := time.Now()
					require.Equal(t, http.StatusServiceUnavailable, g.edge.sendGet(b.path).Code)
					require.Less(t, time.Since(startTime), time.Second)
				}
				g.edge.requireRead(b)
			})
		}
		clients.Wait()
		require.Equal(t, 100+len(b.content), g.getFetchedBytes())
	})
}

func TestEdgeRefusesWithinASecondAndAddsNoLoadInOverload(t *testing.T) {
	runEdgeGroup(t, 3, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		const size, readCount, interval = 20_000, 1500, 4 * time.Millisecond
		g.editState(func() { g.bytesPerSecond = size / interval.Seconds() / 3 })
		clients := make([]testClient, readCount)
		var group sync.WaitGroup
		for index := range clients {
			b := g.addVerifiableBlob(size)
			clients[index] = testClient{expected: b.content, address: fmt.Sprintf("10.0.0.%d:1", index%50)}
			group.Go(func() { clients[index].readBlob(t.Context(), g.edge, b.path) })
			time.Sleep(interval)
		}
		group.Wait()
		servedCount := 0
		for index := range clients {
			if require.Less(t, clients[index].duration, time.Second); clients[index].isComplete() {
				servedCount++
			}
		}
		require.Greater(t, servedCount, readCount/3*9/10)
		require.Less(t, g.getFetchedBytes(), servedCount*size*11/10)
	})
}

func TestOutageOfOneBlobDivertsNoOther(t *testing.T) {
	runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		lost := g.addOwnedBlob(100)
		g.editState(func() {
			g.beforeFetch = func(_ context.Context, request download.Request) error {
				if request.ID == lost.id {
					return download.ErrUnavailable
				}
				return nil
			}
		})
		for range 20 {
			requireError(t, g.edge.sendGet(lost.path), http.StatusServiceUnavailable, "unavailable")
			g.readThroughEdge(g.addOwnedBlob(100))
		}
		require.EqualValues(t, 20*100, g.gateways[0].getMetric("sent_bytes_total"))
		require.LessOrEqual(t, g.getCallCount(), 20*3)
	})
}

func TestUndecidedLookupsDelayNoOtherReadOfTheEdge(t *testing.T) {
	runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		g.lookupDelay = 3 * time.Second
		var clients sync.WaitGroup
		for index := range 200 {
			clients.Go(func() { g.edge.sendGet(fmt.Sprintf("/v1/blobs/%064x", index)) })
			time.Sleep(10 * time.Millisecond)
			require.Less(t, g.readThroughEdge(g.addVerifiableBlob(100)), 2*g.latency)
		}
		clients.Wait()
	})
}

func TestEdgeSendsNoByteThatItsOnlyGatewayHasAltered(t *testing.T) {
	runEdgeGroup(t, 1, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		getGatewayFaults()["lying"](g)
		b := g.addVerifiableBlob(600_000)
		requireError(t, g.edge.sendGet(b.path), http.StatusServiceUnavailable, "unavailable")
		g.rewritePart.Store(nil)
		g.readThroughEdge(b)
	})
}
