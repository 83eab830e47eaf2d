package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/membership"
)

// Bug 8342: a failed chunk was retried every second.
func TestPrewarmRetriesWithBackoffUntilThePolicyChanges(t *testing.T) {
	runEdgeGroup(t, 1, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		b := g.addVerifiableBlob(1000)
		var isAvailable atomic.Bool
		var fetchCount atomic.Int64
		g.editState(func() {
			g.beforeFetch = func(context.Context, download.Request) error {
				if fetchCount.Add(1); !isAvailable.Load() {
					return download.ErrUnavailable
				}
				return nil
			}
		})
		startPrewarm := func() {
			g.changePolicy(func(policy *membership.Policy) {
				policy.Prewarms = map[blob.ID]membership.Prewarm{b.id: {Size: 1000, EndUnixMilli: time.Now().Add(time.Hour).UnixMilli()}}
			})
		}
		startPrewarm()
		prewarmer := g.edge.gateway.NewPrewarmer(g.edgeAgent)
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		group.Go(func() { prewarmer.Run(ctx) })
		defer group.Wait()
		defer cancel()

		time.Sleep(time.Minute)
		fetchCount.Store(0)
		time.Sleep(4 * prewarmBackoff.MaxDelay)
		require.InDelta(t, 6, fetchCount.Load(), 3)

		isAvailable.Store(true)
		startPrewarm()
		time.Sleep(prewarmInterval)
		_, isLoaded := prewarmer.loaded.Load(chunkKey{id: b.id})
		require.True(t, isLoaded)
	})
}
