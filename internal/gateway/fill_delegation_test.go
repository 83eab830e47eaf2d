package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/upload"
)

// runDelegatingGroup is runFillGroup with limited uplinks.
func runDelegatingGroup(t *testing.T, gatewayCount int, test func(t *testing.T, g *fillGroup)) {
	runFillGroup(t, gatewayCount, func(t *testing.T, g *fillGroup) {
		g.isUplinkLimited.Store(true)
		test(t, g)
	})
}

// addBlobOfOwner stores a blob whose first stripes have the gateway with ownerIndex as their cache owner.
func (g *fillGroup) addBlobOfOwner(ownerIndex, size int) testBlob {
	peers := fetch.NewPeers(*g.members[0].gateway.config.Fill, time.Now)
	for {
		if b := g.addRemoteBlob(size); peers.FindOwner(b.id, 0) == fmt.Sprint("g", ownerIndex) {
			return b
		}
	}
}

func (g *fillGroup) sumMetric(name string) (sum float64) {
	for _, member := range g.members {
		sum += float64(member.getMetric(name))
	}
	return sum
}

func TestOwnerWithALimitedUplinkRelaysNoFirstMiss(t *testing.T) {
	runDelegatingGroup(t, 3, func(t *testing.T, g *fillGroup) {
		b, startTime := g.addBlobOfOwner(1, 1000), time.Now()
		g.members[0].requireRead(b)
		require.Equal(t, g.latency, time.Since(startTime))
		require.EqualValues(t, 1, g.members[0].getMetric("fetches_total"))
		require.EqualValues(t, 1, g.members[1].getMetric("delegated_fills_total"))
		require.Zero(t, g.sumMetric("fills_total")+g.sumMetric("failed_fills_total"))

		g.members[2].requireRead(b)
		require.Equal(t, "HIT", g.members[1].requireRead(b), "the second miss must bring the blob to its owner")
		require.Equal(t, 1, g.getCallCount())
	})
}

func TestNodesSendADelegatedStripeOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 2 s")
	}
	for _, size := range []int{1, 3*testStripeSize + 5, 11 << 20} {
		for _, interval := range []time.Duration{0, 100 * time.Microsecond, 2 * time.Millisecond, time.Second} {
			runDelegatingGroup(t, 4, func(t *testing.T, g *fillGroup) {
				g.network.SetDelay(200*time.Microsecond, 300*time.Microsecond)
				b := g.addBlobOfOwner(2, size)
				var reads sync.WaitGroup
				for _, member := range g.members {
					reads.Go(func() { member.requireRead(b) })
					time.Sleep(interval)
				}
				reads.Wait()
				require.Equal(t, size, g.getFetchedBytes(), "interval %s", interval)
			})
		}
	}
}

func TestDelegatedMissIsServedByAWholeCopy(t *testing.T) {
	runDelegatingGroup(t, 2, func(t *testing.T, g *fillGroup) {
		g.copyAge = time.Second
		g.members[0].requireRead(g.addRemoteBlob(1000))
		require.EqualValues(t, 1, g.members[1].getMetric("delegated_fills_total"))
		require.Zero(t, g.sumMetric("fetches_total"))
	})
}

func TestOwnerAsksTheNodesIfARecallFails(t *testing.T) {
	for name, loseBlob := range map[string]func(g *fillGroup, b testBlob){
		"paused": func(g *fillGroup, b testBlob) {
			g.members[0].requireRead(b)
			g.network.Pause("g0")
		},
		"failed fetch": func(g *fillGroup, b testBlob) {
			g.editState(func() {
				g.beforeFetch = func(context.Context, download.Request) error { return download.ErrUnavailable }
			})
			requireError(g.t, g.members[0].sendGet(b.path), http.StatusServiceUnavailable, "unavailable")
			g.editState(func() { g.beforeFetch = nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDelegatingGroup(t, 3, func(t *testing.T, g *fillGroup) {
				defer g.network.Resume("g0")
				b := g.addBlobOfOwner(1, 1000)
				loseBlob(g, b)
				startTime := time.Now()
				g.members[2].requireRead(b)
				require.Less(t, time.Since(startTime), 100*time.Millisecond)
				require.EqualValues(t, 1, g.members[1].getMetric("fetches_total"))
				require.EqualValues(t, 1, g.members[0].getMetric("fetches_total"), "a recall must start no fetch")
			})
		})
	}
}

// The delegate's next fill waits for the owner's recall, which therefore must not join that fill.
func TestRecallDoesNotWaitForALaterFillOfItsDelegate(t *testing.T) {
	runDelegatingGroup(t, 2, func(t *testing.T, g *fillGroup) {
		b := g.addRemoteBlob(1000)
		g.beforeFetch = func(context.Context, download.Request) error { return download.ErrUnavailable }
		require.Equal(t, http.StatusServiceUnavailable, g.members[0].sendGet(b.path).Code)
		g.editState(func() { g.beforeFetch = nil })
		startTime := time.Now()
		g.members[0].requireRead(b)
		require.Equal(t, g.latency, time.Since(startTime))
	})
}

func TestRecallNeitherRenewsACheckNorHidesTheOwnersDeletion(t *testing.T) {
	runDelegatingGroup(t, 2, func(t *testing.T, g *fillGroup) {
		b := g.addRemoteBlob(1000)
		g.members[0].requireRead(b)
		require.Equal(t, http.StatusNoContent, g.members[1].sendAuthorized(http.MethodDelete, b.path, nil).Code)
		requireError(t, g.members[1].sendGet(b.path), http.StatusNotFound, "not_found")

		b = g.addRemoteBlob(1000)
		g.members[0].requireRead(b)
		_, err := g.Delete(t.Context(), upload.Target{ID: b.id})
		require.NoError(t, err)
		time.Sleep(fetch.RevalidationAge - time.Second)
		g.members[1].requireRead(b)
		time.Sleep(fetch.MaxResultAge - fetch.RevalidationAge + time.Second)
		requireError(t, g.members[1].sendGet(b.path), http.StatusNotFound, "not_found")
	})
}

// Bug 508. The crowd's fills take all uplinks together for a moment, which is no reason to fetch its blobs again.
func TestPeersThatAreAllSlowAreStillAsked(t *testing.T) {
	runFillGroup(t, 4, func(t *testing.T, g *fillGroup) {
		const size, blobCount = 20_000, 100
		for index := range g.members {
			g.network.SetUplinkRate(fmt.Sprint("g", index), size*250) // A fill adds 4 ms to a fetch of 5 ms.
		}
		random := rand.New(rand.NewPCG(5, 8))
		for offset := range blobCount {
			b := g.addEncodedBlob(t, getRandomBytes()[offset:][:size])
			for _, index := range random.Perm(len(g.members)) {
				g.members[index].requireRead(b)
			}
		}
		require.Less(t, g.getCallCount(), blobCount*12/10)
	})
}
