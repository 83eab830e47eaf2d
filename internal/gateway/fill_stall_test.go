package gateway

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

func TestPeerThatAnswersOnlyProbesDelaysFewReads(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		const readCount, interval = 600, 100 * time.Millisecond
		countSlowReads := func() int {
			var waitGroup sync.WaitGroup
			var slowCount atomic.Int32
			for range readCount {
				b := g.addRemoteBlob(1000)
				waitGroup.Go(func() {
					startTime := time.Now()
					if g.members[0].requireRead(b); time.Since(startTime) > interval {
						slowCount.Add(1)
					}
				})
				time.Sleep(interval)
			}
			waitGroup.Wait()
			return int(slowCount.Load())
		}
		g.members[1].link.isCut.Store(true)
		require.Less(t, countSlowReads(), readCount/40)

		g.members[1].link.isCut.Store(false)
		require.Zero(t, countSlowReads())
		b := g.addRemoteBlob(1000)
		g.members[0].requireRead(b)
		require.Equal(t, "HIT", g.members[1].requireRead(b), "fills resume")
	})
}

func TestPeerThatAnswersOnlyProbesStallsAStreamBriefly(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		b := g.addRemoteBlob(12 << 20)
		time.AfterFunc(500*time.Millisecond, func() { g.members[1].link.isCut.Store(true) })
		client := &testClient{expected: b.content, writeDelay: 20 * time.Millisecond}
		client.readBlob(t.Context(), g.members[0], b.path)
		require.True(t, client.isComplete())
		require.Positive(t, g.members[0].getMetric("failed_fills_total"))
		require.Less(t, client.duration, 4*time.Second)
	})
}

func TestFillBehindABacklogIsNotRepeatedAtTheNodes(t *testing.T) {
	for name, latencies := range map[string]struct{ usual, backlog time.Duration }{
		"within three quarters of the deadline": {150 * time.Millisecond, 550 * time.Millisecond},
		"within the deadline":                   {250 * time.Millisecond, 750 * time.Millisecond},
		"joined by a retry":                     {250 * time.Millisecond, 1200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
				g.latency = latencies.usual
				g.isLinkLimited.Store(false)
				for range 30 {
					g.members[0].requireRead(g.addRemoteBlob(1000))
				}
				g.isLinkLimited.Store(true)
				g.editState(func() { g.latency, g.callCount = latencies.backlog, 0 })
				b := g.addRemoteBlob(1000)
				if latencies.backlog > fetch.FirstByteTimeout {
					require.Equal(t, http.StatusServiceUnavailable, g.members[0].sendGet(b.path).Code)
				}
				g.members[0].requireRead(b)
				require.Equal(t, 1, g.getCallCount())
				require.EqualValues(t, 1, g.members[0].getMetric("fills_total"))
			})
		})
	}
}

func TestCutOffPeerLeavesTimeForASlowFetchFromTheNodes(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		g.latency = 360 * time.Millisecond
		g.members[1].link.isCut.Store(true)
		for _, usesFills := range []bool{false, true} {
			g.isLinkLimited.Store(usesFills)
			for range 30 {
				g.members[0].requireRead(g.addRemoteBlob(1000))
			}
		}
		require.Positive(t, g.members[0].getMetric("failed_fills_total"))
	})
}

// Bug 5921. The nodes' backlog defers a large fetch until 40% of the time to its deadline is left.
func TestOwnerEndsADeferralBeforeTheDeadlineOfItsCaller(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		g.beforeFetch = func(ctx context.Context, request download.Request) error {
			wait.Sleep(ctx, time.Until(request.Deadline)*6/10)
			return ctx.Err()
		}
		g.members[0].requireRead(g.addRemoteBlob(4 * testStripeSize))
		require.Zero(t, g.members[0].getMetric("failed_fills_total"))
		require.Equal(t, 1, g.getCallCount())
	})
}
