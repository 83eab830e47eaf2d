package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/edge"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
	"github.com/vanterra/gimbal/internal/wire"
)

const otherToken, serviceSecret = "other", "service"

// edgeGroup is the edge e0 and several gateways on one fakeCluster. It is also their controller.
type edgeGroup struct {
	*fakeCluster
	t        *testing.T
	network  *rpctest.Network
	gateways []*harness
	edge     *harness
	// endpoint has the edge's identity.
	endpoint  *rpc.Endpoint
	edgeAgent *membership.Agent
	edgeDisk  vfs.FS
	stopEdge  func()
	// edgeConfig and gatewayConfig have the caches of the processes that start next.
	edgeConfig, gatewayConfig Config

	policy           membership.Policy
	isControllerDown atomic.Bool
	// unlistedGatewayID, if set, is omitted from the directory.
	unlistedGatewayID atomic.Pointer[string]
	// isFirstGatewayIsolated makes Config.ReachesShards of the gateway with index 0 return false.
	isFirstGatewayIsolated atomic.Bool
	// isFirstGatewayUnconfirmed stops the renewals of that gateway's policy.
	isFirstGatewayUnconfirmed atomic.Bool
	contentOffset             int
	// getCallDelay, if set, returns how long a gateway leaves a call unanswered.
	getCallDelay atomic.Pointer[func(gatewayID string) time.Duration]
	// rewritePart, if set, changes the replies of every gateway.
	rewritePart     atomic.Pointer[func(gatewayID string, header, payload []byte) (newHeader, newPayload []byte)]
	ticketCallCount atomic.Int32
}

func getGatewayID(index int) string { return fmt.Sprint("g", index) }

// runEdgeGroup runs test in virtual time, with roundTrip between the edge and the gateways.
func runEdgeGroup(t *testing.T, gatewayCount int, roundTrip time.Duration, test func(t *testing.T, g *edgeGroup)) {
	synctest.Test(t, func(t *testing.T) {
		g := startEdgeGroup(t, gatewayCount, roundTrip)
		time.Sleep(2 * time.Second)
		test(t, g)
		for _, member := range append(g.gateways, g.edge) {
			member.requireIdle()
		}
	})
}

func startEdgeGroup(t *testing.T, gatewayCount int, roundTrip time.Duration) *edgeGroup {
	g := &edgeGroup{fakeCluster: newFakeCluster(t), t: t, network: rpctest.NewNetwork(1), edgeDisk: vfs.NewMem()}
	g.latency, g.edgeConfig.CacheBytes, g.gatewayConfig.CacheBytes = 5*time.Millisecond, 256<<20, 256<<20
	g.network.SetDelay(roundTrip/2, roundTrip/2)
	for index := range gatewayCount {
		g.addGateway(getGatewayID(index))
	}
	g.changePolicy(func(policy *membership.Policy) {
		policy.Blocklist, policy.Tokens = nil, map[blob.Hash]membership.Token{}
		policy.Tokens[membership.HashToken(serviceSecret)] = membership.Token{Name: serviceSecret, Owner: serviceSecret, IsS3Service: true}
		for _, secret := range []string{testToken, otherToken} {
			policy.Tokens[membership.HashToken(secret)] = membership.Token{Name: secret, Owner: secret, CanDelete: true}
		}
	})
	g.startEdge()
	return g
}

func (g *edgeGroup) newAgent(disk vfs.FS, self identity.Peer) *membership.Agent {
	agent, err := membership.NewAgent(membership.Config{FS: disk, Directory: "membership", ClusterKey: g.keys.ClusterPublicKey, Self: self})
	require.NoError(g.t, err)
	return agent
}

func (g *edgeGroup) addGateway(id string) {
	self := identity.Peer{Role: identity.RoleGateway, ID: id}
	agent := g.newAgent(vfs.NewMem(), self)
	require.NoError(g.t, agent.InstallCommittee(g.keys.Committee.Bytes()))
	agent.ConfirmPolicy()
	go func() {
		for wait.Sleep(g.t.Context(), time.Second) {
			if id != getGatewayID(0) || !g.isFirstGatewayUnconfirmed.Load() {
				agent.RenewPolicy(time.Now())
			}
		}
	}()
	config := g.gatewayConfig
	config.Agent, config.Authorizer, config.Issuers = agent, agent, agent
	config.ReachesShards = func() bool { return id != getGatewayID(0) || !g.isFirstGatewayIsolated.Load() }
	member := g.startGateway(g.t, config)
	g.gateways = append(g.gateways, member)
	g.serveGateway(id, member)
}

// serveGateway listens for the calls of edges, also after rpctest.Network.Kill.
func (g *edgeGroup) serveGateway(id string, member *harness) {
	host := g.network.NewHost(identity.Peer{Role: identity.RoleGateway, ID: id})
	endpoint := rpc.NewEndpoint(rpc.Config{Network: host})
	g.t.Cleanup(endpoint.Close)
	listener, err := host.Listen(id)
	require.NoError(g.t, err)
	go func() {
		_ = endpoint.Serve(listener, func(ctx context.Context, call *rpc.Call) error {
			if call.Method == wire.MethodEdgeTicket {
				g.ticketCallCount.Add(1)
			}
			if getDelay := g.getCallDelay.Load(); getDelay != nil {
				wait.Sleep(ctx, (*getDelay)(id))
			}
			if rewrite := g.rewritePart.Load(); rewrite != nil {
				call.RewritePart = func(header, payload []byte) ([]byte, []byte) { return (*rewrite)(id, header, payload) }
			}
			return member.gateway.HandleEdgeCall(ctx, call)
		})
	}()
}

// startEdge starts the edge on its disk, with an empty memory cache.
func (g *edgeGroup) startEdge() {
	self := identity.Peer{Role: identity.RoleEdge, ID: "e0"}
	agent, endpoint := g.newAgent(g.edgeDisk, self), rpc.NewEndpoint(rpc.Config{Network: g.network.NewHost(self)})
	config, registry := g.edgeConfig, prometheus.NewRegistry()
	upstream := edge.New(edge.Config{
		Endpoint: endpoint, Agent: agent, Controller: g, FS: g.edgeDisk, DirectoryPath: "membership/gateways", Registerer: registry,
	})
	config.Upstream, config.Authorizer, config.GetCommittee, config.Registerer = upstream, agent, agent.GetCommittee, registry
	config.Issuers, g.edgeAgent = agent, agent
	handler := New(config)
	g.edge, g.endpoint = &harness{fakeCluster: g.fakeCluster, t: g.t, gateway: handler, registry: registry}, endpoint
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { upstream.Run(ctx) })
	g.stopEdge = func() {
		cancel()
		group.Wait()
		handler.Close()
		endpoint.Close()
	}
	g.t.Cleanup(g.stopEdge)
}

// ExchangeEdgeReport implements edge.Controller.
func (g *edgeGroup) ExchangeEdgeReport(ctx context.Context, report membership.EdgeReport) (membership.EdgeDirectory, error) {
	directory := membership.EdgeDirectory{GatewayAddresses: map[string]string{}}
	for index := range g.gateways {
		directory.GatewayAddresses[getGatewayID(index)] = getGatewayID(index)
	}
	if id := g.unlistedGatewayID.Load(); id != nil {
		delete(directory.GatewayAddresses, *id)
	}
	if g.isControllerDown.Load() || directory.GetHash() == report.DirectoryHash && !wait.Sleep(ctx, membership.PollDuration) {
		return directory, errors.New("no controller answers")
	}
	return directory, nil
}

// changePolicy delivers a new policy to the gateways, except for those in skippedIndexes.
func (g *edgeGroup) changePolicy(change func(*membership.Policy), skippedIndexes ...int) {
	change(&g.policy)
	g.policy.Version++
	for index, member := range g.gateways {
		if !slices.Contains(skippedIndexes, index) {
			require.NoError(g.t, member.gateway.config.Agent.InstallPolicy(membership.SignDocument(g.keys.ClusterKey, g.policy)))
			member.gateway.config.Agent.RenewPolicy(time.Now())
		}
	}
}

func (g *edgeGroup) findOwner(id blob.ID, chunkIndex int) int {
	var seeds []route.Seed
	for index := range g.gateways {
		seeds = append(seeds, route.NewSeed(getGatewayID(index)))
	}
	return route.NewKey(id, chunkIndex).RankSeeds(seeds)[0]
}

// addOwnedBlob stores a blob that can be verified, and whose first chunk g0 owns.
func (g *edgeGroup) addOwnedBlob(size int) testBlob {
	for {
		if b := g.addVerifiableBlob(size); g.findOwner(b.id, 0) == 0 {
			return b
		}
	}
}

func (g *edgeGroup) addVerifiableBlob(size int) testBlob {
	g.contentOffset++
	return g.addEncodedBlob(g.t, getRandomBytes()[g.contentOffset:][:size])
}

func (g *edgeGroup) removeBlob(b testBlob) { g.editState(func() { delete(g.records, b.id) }) }

// readThroughEdge reads b whole, and returns how long that took.
func (g *edgeGroup) readThroughEdge(b testBlob) time.Duration {
	startTime := time.Now()
	g.edge.requireRead(b)
	return time.Since(startTime)
}

// waitForStatus returns the time until the edge answers a read of b with status.
func (g *edgeGroup) waitForStatus(b testBlob, status int, headers ...string) time.Duration {
	startTime := time.Now()
	for g.edge.sendRequest(http.MethodHead, b.path, nil, headers...).Code != status {
		require.Less(g.t, time.Since(startTime), 5*time.Minute, "the status is not %d", status)
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(startTime)
}
