package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/gateway/download"
)

// shareCores makes the fetches of all gateways take turns at one resource that no node reports. A cancelled fetch has
// used its turn.
func (g *edgeGroup) shareCores(getServiceTime func() time.Duration) {
	var idleTime time.Time
	g.editState(func() {
		g.beforeFetch = func(ctx context.Context, request download.Request) error {
			var delay time.Duration
			g.editState(func() {
				if request.StripeCount > 0 {
					idleTime = wait.GetLaterTime(idleTime, time.Now()).Add(getServiceTime())
					delay = time.Until(idleTime)
				}
			})
			wait.Sleep(ctx, delay)
			return ctx.Err()
		}
	})
}

// Bug 522. The misses take 90% of the cores, but 130% for two seconds. Clients retry at once, as the lab's do.
func TestShortageOfSharedCoresEndsWithItsCause(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 2 s")
	}
	runEdgeGroup(t, 8, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		const popularCount, readCount, interval, size, attemptCount = 800, 6000, 2 * time.Millisecond, 1000, 27
		g.restartEdgeWithoutCache()
		var popular []testBlob
		for range popularCount {
			popular = append(popular, g.addVerifiableBlob(size))
			g.readThroughEdge(popular[len(popular)-1])
		}
		random, startTime, initialCallCount := rand.New(rand.NewPCG(5, 22)), time.Now(), g.getCallCount()
		g.shareCores(func() time.Duration {
			if elapsed := time.Since(startTime); elapsed > time.Second && elapsed < 3*time.Second {
				return 3 * interval * 130 / 100
			}
			return 3 * interval * 90 / 100
		})
		var clients sync.WaitGroup
		var failureCount, slowPopularCount, slowLateCount atomic.Int64
		for index := range readCount {
			b, isPopular := popular[random.IntN(popularCount)], index%3 > 0
			if !isPopular {
				b = g.addVerifiableBlob(size)
			}
			clients.Go(func() {
				readTime := time.Now()
				for range attemptCount {
					client := &testClient{expected: b.content, address: fmt.Sprintf("10.0.0.%d:1", index%30)}
					if client.readBlob(t.Context(), g.edge, b.path); client.isComplete() {
						if isSlow := time.Since(readTime) > 100*time.Millisecond; isSlow && isPopular {
							slowPopularCount.Add(1)
						} else if isSlow && index > readCount*5/6 {
							slowLateCount.Add(1)
						}
						return
					}
				}
				failureCount.Add(1)
			})
			time.Sleep(interval)
		}
		clients.Wait()
		require.Zero(t, failureCount.Load())
		require.Zero(t, slowLateCount.Load(), "the backlog must be gone 7 s after the shortage")
		require.Zero(t, slowPopularCount.Load(), "a popular blob must stay with the gateway that has it")
		require.Less(t, g.getCallCount()-initialCallCount, readCount/3*104/100)
	})
}

// The misses need three times the cores, so the gateways' admission queues stay full.
func TestQueuedMissesDelayNoReadThatAGatewayHasCached(t *testing.T) {
	runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		const readCount, interval = 2000, 2 * time.Millisecond
		g.restartEdgeWithoutCache()
		popular := g.addVerifiableBlob(1000)
		g.readThroughEdge(popular)
		g.shareCores(func() time.Duration { return 3 * interval })
		var clients sync.WaitGroup
		slowCount, minHealthyCount := 0, float64(len(g.gateways))
		for index := range readCount {
			b := g.addVerifiableBlob(1000)
			client := &testClient{expected: b.content, address: fmt.Sprintf("10.0.0.%d:1", index%4)}
			clients.Go(func() { client.readBlob(t.Context(), g.edge, b.path) })
			if time.Sleep(interval); index > readCount/2 && index%10 == 0 {
				client := &testClient{expected: popular.content, address: "10.0.0.0:1"}
				if client.readBlob(t.Context(), g.edge, popular.path); !client.isComplete() || client.duration > 10*time.Millisecond {
					slowCount++
				}
				// Bug 6500: the hits of popular's owner made the other gateways look slow.
				minHealthyCount = min(minHealthyCount, g.countHealthyGateways())
			}
		}
		clients.Wait()
		require.Zero(t, slowCount)
		require.EqualValues(t, len(g.gateways), minHealthyCount, "a backlog that all gateways share must suspend none")
	})
}

// The other gateways have no delay that would explain that of g0.
func TestEdgeAvoidsAGatewayWhoseFetchesAloneAreSlow(t *testing.T) {
	runEdgeGroup(t, 3, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		const readCount = 600
		g.gateways[0].link.delay.Store(int64(90 * time.Millisecond))
		var clients sync.WaitGroup
		var slowCount atomic.Int64
		for range readCount {
			b := g.addVerifiableBlob(1000)
			clients.Go(func() {
				if g.readThroughEdge(b) > 3*g.latency {
					slowCount.Add(1)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		clients.Wait()
		require.Less(t, slowCount.Load(), int64(readCount/10), "g0 owns a third of the blobs")
	})
}

func (g *edgeGroup) restartEdgeWithoutCache() {
	g.stopEdge()
	g.edgeConfig.CacheBytes = 0
	g.startEdge()
	time.Sleep(2 * time.Second)
}

func (g *edgeGroup) countHealthyGateways() float64 {
	families, err := g.edge.registry.Gather()
	require.NoError(g.t, err)
	index := slices.IndexFunc(families, func(family *dto.MetricFamily) bool { return family.GetName() == "gimbal_edge_gateways" })
	return families[index].Metric[0].GetGauge().GetValue() // The states are sorted by name.
}
