package gateway

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

var errCopyDeclined = errors.New("the node sent no copy")

// runDistantGroup is runFillGroup with whole copies, and three gateways that have measured a round trip of 3 ms among them.
// The gateway g1 owns b, which nobody has read.
func runDistantGroup(t *testing.T, test func(t *testing.T, g *fillGroup, b testBlob)) {
	runFillGroup(t, 3, func(t *testing.T, g *fillGroup) {
		g.network.SetDelay(1500*time.Microsecond, 1500*time.Microsecond)
		for range 5 {
			for _, member := range g.members {
				for range 10 {
					member.requireRead(g.addRemoteBlob(1000))
				}
			}
			time.Sleep(time.Second)
		}
		g.copyAge = time.Second
		test(t, g, g.addBlobOfOwner(1, 1000))
	})
}

func TestFastPeerIsAskedBeforeAWholeCopy(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		g.copyAge = time.Second
		b := g.addRemoteBlob(1000)
		g.members[0].requireRead(b)
		require.Equal(t, "HIT", g.members[1].requireRead(b))
	})
}

// Bug 6341.
func TestWholeCopyIsAskedBeforeADistantPeer(t *testing.T) {
	runDistantGroup(t, func(t *testing.T, g *fillGroup, b testBlob) {
		fetchCount := g.sumMetric("fetches_total")
		g.members[0].requireRead(b)
		require.EqualValues(t, fetchCount, g.sumMetric("fetches_total"))
		require.Equal(t, "MISS", g.members[1].requireRead(b))
	})
}

func TestDeclinedCopyIsFollowedByAFill(t *testing.T) {
	runDistantGroup(t, func(t *testing.T, g *fillGroup, b testBlob) {
		g.beforeCopy = func(int, fetch.Request) error { return errCopyDeclined }
		fetchedBytes := g.getFetchedBytes()
		g.members[0].requireRead(b)
		require.Equal(t, "HIT", g.members[1].requireRead(b))
		require.Equal(t, len(b.content), g.getFetchedBytes()-fetchedBytes)
	})
}

// The cache owner would wait for the same holder again.
func TestLateCopyIsFollowedByTheSlivers(t *testing.T) {
	runDistantGroup(t, func(t *testing.T, g *fillGroup, b testBlob) {
		g.beforeCopy = func(_ int, request fetch.Request) error {
			time.Sleep(request.SilenceTimeout)
			return context.DeadlineExceeded
		}
		g.members[0].requireRead(b)
		require.Equal(t, "MISS", g.members[1].requireRead(b))
	})
}

// The owner's recall joins the delegate's read of a copy. A fill after that read would join the recall.
func TestFetchThatAPeerWaitsForStartsNoFill(t *testing.T) {
	runDistantGroup(t, func(t *testing.T, g *fillGroup, b testBlob) {
		const copyTime = 8 * time.Millisecond
		g.isUplinkLimited.Store(true)
		g.beforeCopy = func(memberIndex int, _ fetch.Request) error {
			if memberIndex == 0 {
				time.Sleep(copyTime)
			}
			return errCopyDeclined
		}
		g.beforeFetch = func(context.Context, download.Request) error { return download.ErrUnavailable }
		require.Equal(t, http.StatusServiceUnavailable, g.members[0].sendGet(b.path).Code)
		require.EqualValues(t, 1, g.members[1].getMetric("delegated_fills_total"))
		g.editState(func() { g.beforeFetch = nil })
		startTime := time.Now()
		var reads sync.WaitGroup
		reads.Go(func() { g.members[0].requireRead(b) })
		g.members[1].requireRead(b)
		reads.Wait()
		require.Less(t, time.Since(startTime), 2*(copyTime+g.latency))
	})
}

// Bug 6570.
func TestPeerThatBecomesFastIsAskedBeforeAWholeCopyAgain(t *testing.T) {
	runDistantGroup(t, func(t *testing.T, g *fillGroup, b testBlob) {
		g.network.SetDelay(0, 0)
		for range 60 {
			g.members[0].requireRead(g.addBlobOfOwner(1, 1000))
			time.Sleep(time.Second)
		}
		g.members[0].requireRead(b)
		require.Equal(t, "HIT", g.members[1].requireRead(b))
	})
}

func TestPeerIsAskedSoonAfterOneSlowFill(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		g.copyAge = time.Second
		readBlobs := func(count int) {
			for range count {
				g.members[0].requireRead(g.addBlobOfOwner(1, 1000))
				time.Sleep(10 * time.Millisecond)
			}
		}
		time.Sleep(time.Hour)
		readBlobs(10)
		g.network.SetDelay(10*time.Millisecond, 10*time.Millisecond)
		readBlobs(1)
		g.network.SetDelay(0, 0)
		readBlobs(20)
		b := g.addBlobOfOwner(1, 1000)
		g.members[0].requireRead(b)
		require.Equal(t, "HIT", g.members[1].requireRead(b))
	})
}

func TestDistantPeerIsSeldomProbed(t *testing.T) {
	runDistantGroup(t, func(t *testing.T, g *fillGroup, _ testBlob) {
		time.Sleep(2 * time.Minute)
		callCount := g.servedCount.Load()
		for range 600 {
			g.members[0].requireRead(g.addBlobOfOwner(1, 1000))
			time.Sleep(100 * time.Millisecond)
		}
		require.InDelta(t, 2, g.servedCount.Load()-callCount, 1)
	})
}
