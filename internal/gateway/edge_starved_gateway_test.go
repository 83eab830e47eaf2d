package gateway

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 5920. g0 answers every call late, probes too, as a gateway on starved cores does.
func TestEdgeAvoidsAGatewayThatAnswersEverythingLate(t *testing.T) {
	for name, delays := range map[string][2]time.Duration{
		"constant": {1200 * time.Millisecond, 1200 * time.Millisecond},
		"moderate": {300 * time.Millisecond, 300 * time.Millisecond},
		"varying":  {time.Millisecond, 800 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runEdgeGroup(t, 4, localRoundTrip, func(t *testing.T, g *edgeGroup) {
				const readCount, interval = 1500, 40 * time.Millisecond
				random := rand.New(rand.NewPCG(59, 20))
				g.getCallDelay.Store(new(func(gatewayID string) (delay time.Duration) {
					if gatewayID == "g0" {
						g.editState(func() { delay = delays[0] + time.Duration(random.Float64()*float64(delays[1]-delays[0])) })
					}
					return delay
				}))
				var clients sync.WaitGroup
				var failureCount, slowCount, delayedCount atomic.Int64
				for range readCount {
					b := g.addVerifiableBlob(100)
					clients.Go(func() {
						client := &testClient{expected: b.content}
						if client.readBlob(t.Context(), g.edge, b.path); !client.isComplete() {
							failureCount.Add(1)
						} else if client.duration > 100*time.Millisecond {
							slowCount.Add(1)
						} else if client.duration > 2*g.latency {
							delayedCount.Add(1)
						}
					})
					time.Sleep(interval)
				}
				clients.Wait()
				require.Zero(t, failureCount.Load())
				require.Zero(t, slowCount.Load())
				require.Less(t, delayedCount.Load(), int64(readCount*2/100))
			})
		})
	}
}
