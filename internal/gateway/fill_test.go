package gateway

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/gateway/upload"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
	"github.com/vanterra/gimbal/internal/wire"
)

// fillGroup is several gateways on one fakeCluster.
type fillGroup struct {
	*fakeCluster
	t               *testing.T
	network         *rpctest.Network
	members         []*harness
	isLinkLimited   atomic.Bool
	isUplinkLimited atomic.Bool
	contentOffset   int
	// servedCount counts the fills and probes that the gateways have served.
	servedCount atomic.Int64
	// copyAge, unless 0, makes every gateway read whole copies, whose results are that old.
	copyAge time.Duration
	// beforeCopy, if set, precedes a read of a copy by the gateway with memberIndex, and may fail it.
	beforeCopy func(memberIndex int, request fetch.Request) error
	// rewritePart, if set, changes the replies of every peer.
	rewritePart func(header, payload []byte) (newHeader, newPayload []byte)
}

func runFillGroup(t *testing.T, gatewayCount int, test func(t *testing.T, g *fillGroup)) {
	synctest.Test(t, func(t *testing.T) {
		g := &fillGroup{fakeCluster: newFakeCluster(t), t: t, network: rpctest.NewNetwork(1)}
		g.isLinkLimited.Store(true)
		g.latency = 5 * time.Millisecond
		view := &membership.View{Committee: g.keys.Committee, RoutingState: membership.RoutingState{FillAddresses: map[string]string{}}}
		for index := range gatewayCount {
			id := fmt.Sprint("g", index)
			view.RoutingState.FillAddresses[id] = id
			host := g.network.NewHost(identity.Peer{Role: identity.RoleGateway, ID: id})
			endpoint := rpc.NewEndpoint(rpc.Config{Network: host})
			t.Cleanup(endpoint.Close)
			member := g.startGateway(t, Config{CacheBytes: 256 << 20, Copies: fakeCopies{g, index}, Fill: &fetch.PeerConfig{
				Endpoint: endpoint, SelfID: id, GetView: func() *membership.View { return view }, IsLinkLimited: g.isLinkLimited.Load,
				IsUplinkLimited: g.isUplinkLimited.Load,
			}})
			g.members = append(g.members, member)
			listener, err := host.Listen(id)
			require.NoError(t, err)
			go func() {
				_ = endpoint.Serve(listener, func(ctx context.Context, call *rpc.Call) error {
					g.servedCount.Add(1)
					call.RewritePart = g.rewritePart
					return member.gateway.HandleFill(ctx, call)
				})
			}()
		}
		test(t, g)
		for _, member := range g.members {
			member.requireIdle()
		}
	})
}

// fakeCopies is the fetch.Source of whole copies of a fillGroup, and its only fetch.Attempt.
type fakeCopies struct {
	group       *fillGroup
	memberIndex int
}

func (c fakeCopies) SelectAttempt(fetch.Request, time.Duration) fetch.Attempt {
	if c.group.copyAge == 0 {
		return nil
	}
	return c
}

func (fakeCopies) GetName() string { return "copy" }

func (c fakeCopies) Fetch(ctx context.Context, request fetch.Request, sink download.Sink) (cache.Result, error) {
	if c.group.beforeCopy != nil {
		if err := c.group.beforeCopy(c.memberIndex, request); err != nil {
			return cache.Result{}, err
		}
	}
	checkTime := time.Now().Add(-c.group.copyAge)
	result, err := c.group.Fetch(ctx, request.Request, sink)
	return cache.Result{Result: result, CheckTime: checkTime}, err
}

// addRemoteBlob stores a blob that can be verified, and whose first stripes g0 obtains from another gateway.
func (g *fillGroup) addRemoteBlob(size int) testBlob {
	peers := fetch.NewPeers(*g.members[0].gateway.config.Fill, time.Now)
	for ; ; g.contentOffset++ {
		content := getRandomBytes()[g.contentOffset:][:size]
		if id := blob.ID(blob.Sum(content)); g.content[id] == nil && peers.FindOwner(id, 0) != "g0" {
			return g.addEncodedBlob(g.t, content)
		}
	}
}

// addEncodedBlob stores content with the metadata and the signed record that verify it.
func (c *fakeCluster) addEncodedBlob(t testing.TB, content []byte) testBlob {
	encoder, err := erasure.NewCodec(c.keys.Params)
	require.NoError(t, err)
	metadata, _, err := encoder.EncodeBlob(content)
	require.NoError(t, err)
	id := blob.ID(blob.Sum(content))
	c.editState(func() {
		c.records[id] = c.keys.SignRecord(blob.Record{ID: id, Size: int64(len(content)), MetadataHash: metadata.GetHash(), ExpiresAt: blob.NoExpiry})
		c.content[id], c.metadata[id] = content, metadata
	})
	return testBlob{id: id, path: "/v1/blobs/" + id.String(), content: content}
}

func TestNodesSendEachStripeOnceForAllGateways(t *testing.T) {
	for _, size := range []int{1, testStripeSize, 3*testStripeSize + 5, 20 << 20} {
		runFillGroup(t, 4, func(t *testing.T, g *fillGroup) {
			b := g.addRemoteBlob(size)
			var waitGroup sync.WaitGroup
			for _, member := range g.members[:3] {
				waitGroup.Go(func() { member.requireRead(b) })
			}
			waitGroup.Wait()
			g.members[3].requireRead(b)
			require.Equal(t, size, g.getFetchedBytes())
			require.Equal(t, "HIT", g.members[0].requireRead(b))
		})
	}
}

func TestRangesAreFilledFromStripesOfOtherFetches(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		b := g.addRemoteBlob(6 << 20)
		g.members[1].requireRead(b)
		response := g.members[0].sendGet(b.path, "Range", "bytes=3500000-5000000")
		require.Equal(t, b.content[3500000:5000001], response.Body.Bytes())
		require.Equal(t, http.StatusRequestedRangeNotSatisfiable, g.members[0].sendGet(g.addRemoteBlob(10).path, "Range", "bytes=3500000-").Code)
		require.Equal(t, len(b.content), g.getFetchedBytes())
	})
}

func TestFillSendsEachProofOnce(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		var proofCount atomic.Int32
		g.rewritePart = func(header, payload []byte) ([]byte, []byte) {
			if reply := new(wire.FillPart); codec.Unmarshal(header, reply) == nil && reply.Proof != nil {
				proofCount.Add(1)
			}
			return header, payload
		}
		g.members[0].requireRead(g.addRemoteBlob(4 * testStripeSize))
		require.EqualValues(t, 1, proofCount.Load())
		require.Equal(t, 1, g.getCallCount())
	})
}

func TestGatewaysAskTheNodesWhileLinksAreNotTheLimit(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		g.isLinkLimited.Store(false)
		b := g.addRemoteBlob(1000)
		g.members[0].requireRead(b)
		require.Equal(t, "MISS", g.members[1].requireRead(b))
	})
}

func TestWrongFillIsNeverServed(t *testing.T) {
	rewrites := map[string]func(header, payload []byte) ([]byte, []byte){
		"content": func(header, payload []byte) ([]byte, []byte) {
			if len(payload) == 5 {
				payload[0] ^= 1
			}
			return header, payload
		},
		"record": func(header, payload []byte) ([]byte, []byte) {
			if reply := new(wire.FillPart); codec.Unmarshal(header, reply) == nil && reply.Record != nil {
				reply.Record.Size = testStripeSize
				header = codec.Marshal(reply)
			}
			return header, payload
		},
		"no record": func(_, payload []byte) ([]byte, []byte) { return codec.Marshal(wire.FillPart{}), payload },
		"no proof": func(header, payload []byte) ([]byte, []byte) {
			if len(payload) > 0 {
				header = codec.Marshal(wire.FillPart{})
			}
			return header, payload
		},
		"no header": func(_, payload []byte) ([]byte, []byte) { return nil, payload },
	}
	for name, rewrite := range rewrites {
		t.Run(name, func(t *testing.T) {
			runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
				g.rewritePart = rewrite
				b := g.addRemoteBlob(2*testStripeSize + 5)
				g.members[0].requireRead(b)
				require.EqualValues(t, 1, g.members[0].getMetric("failed_fills_total"))
				require.Equal(t, 2, g.getCallCount(), "the peer and then the gateway itself ask the nodes")
			})
		})
	}
}

func TestPausedPeerDelaysOneReadBriefly(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		measureRead := func() time.Duration {
			b, startTime := g.addRemoteBlob(1000), time.Now()
			g.members[0].requireRead(b)
			return time.Since(startTime)
		}
		measureRead()
		g.network.Pause("g1")
		require.Less(t, measureRead(), 10*g.latency)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, g.latency, measureRead())
		}
		g.network.Resume("g1")
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, g.latency, measureRead())
		}
		b := g.addRemoteBlob(1000)
		g.members[0].requireRead(b)
		require.Equal(t, "HIT", g.members[1].requireRead(b))
	})
}

func TestStreamFillMayWaitBehindOtherReads(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		g.beforeFetch = func(ctx context.Context, request download.Request) error {
			if request.Class == rpc.ClassStream {
				wait.Sleep(ctx, time.Second)
			}
			return ctx.Err()
		}
		g.members[0].requireRead(g.addRemoteBlob(20 << 20))
		require.Zero(t, g.members[0].getMetric("failed_fills_total"))
	})
}

func TestFillLeavesTimeForTheNodesAfterAdmission(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		var waitGroup sync.WaitGroup
		defer waitGroup.Wait()
		b := g.addRemoteBlob(1000)
		var callCount atomic.Int32
		g.beforeFetch = func(ctx context.Context, request download.Request) error {
			if request.ID != b.id {
				wait.Sleep(ctx, 300*time.Millisecond)
			} else if callCount.Add(1) == 1 {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		for range 4 {
			other := g.addRemoteBlob(1000)
			waitGroup.Go(func() { g.members[0].sendGet(other.path) })
		}
		time.Sleep(time.Millisecond)
		require.Equal(t, http.StatusOK, g.members[0].sendGet(b.path).Code)
	})
}

func TestPeerWithASlowLinkDelaysFewReads(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		const readCount, size, interval = 1200, 20_000, 50 * time.Millisecond
		g.network.SetUplinkRate("g1", size*int(time.Second/interval)/4)
		var waitGroup sync.WaitGroup
		var slowCount atomic.Int32
		for range readCount {
			b := g.addRemoteBlob(size)
			waitGroup.Go(func() {
				startTime := time.Now()
				if g.members[0].requireRead(b); time.Since(startTime) > 100*time.Millisecond {
					slowCount.Add(1)
				}
			})
			time.Sleep(interval)
		}
		waitGroup.Wait()
		require.Less(t, int(slowCount.Load()), readCount/20)
	})
}

func TestPeerWithoutNodesFailsNoRead(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		var callCount atomic.Int32
		g.beforeFetch = func(ctx context.Context, _ download.Request) error {
			if callCount.Add(1) == 1 {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		g.members[0].requireRead(g.addRemoteBlob(1000))
		require.EqualValues(t, 2, callCount.Load())
	})
}

func TestOnlyTheNodesEstablishAbsence(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		var callCount atomic.Int32
		g.beforeFetch = func(context.Context, download.Request) error {
			if callCount.Add(1) == 1 {
				return liveness.ErrNotFound
			}
			return nil
		}
		g.members[0].requireRead(g.addRemoteBlob(1000))
		b := g.addRemoteBlob(1000)
		g.members[0].requireRead(b)
		require.Equal(t, "HIT", g.members[1].requireRead(b), "an absent blob is no failure of the peer")
	})
}

func TestGatewayReadsItsOwnDeletion(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		b := g.addRemoteBlob(1000)
		g.members[0].requireRead(b)
		require.Equal(t, http.StatusNoContent, g.members[0].sendAuthorized(http.MethodDelete, b.path, nil).Code)
		for range 30 {
			requireError(t, g.members[0].sendGet(b.path), http.StatusNotFound, "not_found")
			time.Sleep(time.Second)
		}
	})
}

func TestFillDoesNotRenewADeletionCheck(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		b := g.addRemoteBlob(1000)
		g.members[1].requireRead(b)
		_, err := g.Delete(t.Context(), upload.Target{ID: b.id})
		require.NoError(t, err)
		time.Sleep(fetch.RevalidationAge - time.Second)
		g.members[0].requireRead(b)
		time.Sleep(fetch.MaxResultAge - fetch.RevalidationAge + time.Second)
		requireError(t, g.members[0].sendGet(b.path), http.StatusNotFound, "not_found")
	})
}

func TestFillFromAWholeCopyIsAsOldAsItsCheck(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		g.copyAge = 10 * time.Second
		b := g.addRemoteBlob(1000)
		g.members[0].requireRead(b)
		require.Zero(t, g.members[1].getMetric("fetches_total"), "the owner has read no slivers")
		_, err := g.Delete(t.Context(), upload.Target{ID: b.id})
		require.NoError(t, err)
		time.Sleep(fetch.MaxResultAge - g.copyAge + time.Second)
		requireError(t, g.members[0].sendGet(b.path), http.StatusNotFound, "not_found")
	})
}

func TestFillChecksRoleAndRange(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		id := g.addRemoteBlob(1000).id
		sendFill := func(role identity.Role, first, count int) error {
			return g.members[1].gateway.HandleFill(t.Context(), &rpc.Call{
				Peer: identity.Peer{Role: role, ID: "x"}, Method: wire.MethodFill, Class: rpc.ClassRead,
				Header: codec.Marshal(wire.FillRequest{ID: id, FirstStripe: first, StripeCount: count}),
			})
		}
		require.ErrorContains(t, sendFill(identity.RoleNode, 0, 1), "may not call")
		for _, run := range [][2]int{{-1, 1}, {0, 0}, {0, 17}, {1 << 40, 1}} {
			require.ErrorContains(t, sendFill(identity.RoleGateway, run[0], run[1]), "invalid range")
		}
		require.Zero(t, g.getCallCount())
	})
}

func TestLeavingGatewayMovesOnlyItsOwnShare(t *testing.T) {
	newTable := func(count int) *fetch.Peers {
		view := &membership.View{RoutingState: membership.RoutingState{FillAddresses: map[string]string{}}}
		for index := range count {
			view.RoutingState.FillAddresses[fmt.Sprint("g", index)] = "address"
		}
		return fetch.NewPeers(fetch.PeerConfig{GetView: func() *membership.View { return view }}, time.Now)
	}
	before, after, counts := newTable(10), newTable(9), map[string]int{}
	for index := range 10_000 {
		id, stripe := blob.ID(blob.Sum(fmt.Append(nil, index/10))), index%10*64
		ownerID := before.FindOwner(id, stripe)
		if counts[ownerID]++; ownerID != "g9" {
			require.Equal(t, ownerID, after.FindOwner(id, stripe))
		}
	}
	for _, count := range counts {
		require.InDelta(t, 1000, count, 120)
	}
}

func TestFillIsHedgedOnlyIfThePeerStopsAnswering(t *testing.T) {
	for expectedHedgeCount, isPaused := range []bool{false, true} {
		runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
			g.latency = 200 * time.Millisecond
			if isPaused {
				time.AfterFunc(50*time.Millisecond, func() { g.network.Pause("g1") })
				defer g.network.Resume("g1")
			}
			startTime := time.Now()
			g.members[0].requireRead(g.addRemoteBlob(1000))
			require.Less(t, time.Since(startTime), 2*g.latency)
			require.EqualValues(t, expectedHedgeCount, g.members[0].getMetric("failed_fills_total"))
		})
	}
}

func TestDistantPeerIsAskedOnlyWhileTheNodesAreSlowerThanUsual(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		const size = 20_000
		g.network.SetUplinkRate("g1", size*250) // A fill adds 4 ms to a fetch of 5 ms.
		countFills := func(readCount int) (fillCount int) {
			for range readCount {
				b := g.addRemoteBlob(size)
				g.members[0].requireRead(b)
				if g.members[1].sendGet(b.path).Header().Get("X-Cache") == "HIT" {
					fillCount++
				}
			}
			return fillCount
		}
		countFills(200)
		require.Less(t, countFills(100), 33)
		g.editState(func() { g.latency = 30 * time.Millisecond })
		require.Greater(t, countFills(100), 90)
	})
}
