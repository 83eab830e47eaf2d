package simulation

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

// TestEdgeUnderRandomFaults is TestRandomFaults with an edge, at which every audience reads every blob repeatedly.
func TestEdgeUnderRandomFaults(t *testing.T) {
	var leaseHitCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("leases served %d reads", leaseHitCount.Load())
		if os.Getenv("GIMBAL_SIMULATION_SEEDS") == "" { // A single seed may have none.
			require.Positive(t, leaseHitCount.Load(), "reads that only a lease could make a hit")
		}
	})
	first, last := getSeedRange(t, 6)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runWorld(t, drawConfig(uint64(seed)), func(w *world) {
				e := w.addEdge(0, 1)
				defer startGoroutine(func(ctx context.Context) { e.readAllBlobs(ctx, &leaseHitCount) })()
				runChaos(w)
				w.advanceTime(2 * staleReadLimit)
			})
		})
	}
}

// readAllBlobs runs until ctx ends. It counts the hits whose last check is older than fetch.MaxResultAge.
func (e *edgeHost) readAllBlobs(ctx context.Context, leaseHitCount *atomic.Int64) {
	w := e.world
	random, checkTimes := rand.New(rand.NewPCG(w.seed, 1)), map[*blobHistory]time.Time{}
	for wait.Sleep(ctx, pickElement(random, time.Second, 3*time.Second, 30*time.Second)) {
		if e.getConfirmedFormat() < committee.ReferenceFormat {
			continue // The gateways of format 1 serve no edge.
		}
		w.mutex.Lock()
		blobs := slices.SortedFunc(maps.Values(w.blobs), func(a, b *blobHistory) int { return cmp.Compare(a.name, b.name) })
		w.mutex.Unlock()
		for _, b := range blobs {
			for _, owner := range []string{"", admin, alice, bob} {
				startCount := w.edgeReadCount.Load()
				status := e.readBlobAs(owner, b)
				if w.edgeReadCount.Load() != startCount {
					checkTimes[b] = time.Now()
				} else if status == http.StatusOK && time.Since(checkTimes[b]) > fetch.MaxResultAge {
					leaseHitCount.Add(1)
				}
			}
		}
	}
}
