package probe_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/membership/probe"
	"github.com/vanterra/gimbal/internal/membership/reachability"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
)

const nodeCount = 128

// testGateway probes nodes that only count their calls, and is its own controller.
type testGateway struct {
	network   *rpctest.Network
	agent     *membership.Agent
	callCount atomic.Int64
	report    atomic.Pointer[reachability.Report]
}

func (g *testGateway) ExchangeHeartbeat(
	ctx context.Context, heartbeat membership.Heartbeat,
) (membership.HeartbeatReply, error) {
	if g.report.Store(heartbeat.Probes); heartbeat.IsPoll {
		<-ctx.Done()
	}
	return membership.HeartbeatReply{}, ctx.Err()
}

func runGatewayTest(t *testing.T, test func(*testing.T, *testGateway)) {
	synctest.Test(t, func(t *testing.T) {
		params := blob.Params{ShardCount: 64, PartitionCount: 2, StripeSize: blob.MinStripeSize}
		cluster := committeetest.New(t, params, nodeCount, func(draft *committee.Draft) {
			for index, member := range draft.Members {
				draft.Slots[index/64][index%64] = committee.Slot{Owner: member.ID, Voter: member.ID}
			}
		})
		g, self := &testGateway{network: rpctest.NewNetwork(1)}, identity.Peer{Role: identity.RoleGateway, ID: "g0"}
		var group sync.WaitGroup
		defer group.Wait()
		for _, member := range cluster.Committee.Members {
			host := g.network.NewHost(identity.Peer{Role: identity.RoleNode, ID: string(member.ID)})
			listener, err := host.Listen(member.Address)
			require.NoError(t, err)
			endpoint := rpc.NewEndpoint(rpc.Config{Network: host})
			defer endpoint.Close()
			group.Go(func() {
				_ = endpoint.Serve(listener, func(context.Context, *rpc.Call) error { g.callCount.Add(1); return nil })
			})
		}
		var err error
		g.agent, err = membership.NewAgent(membership.Config{
			FS: vfs.NewMem(), Directory: "/", ClusterKey: cluster.ClusterPublicKey, Self: self, Controller: g,
		})
		require.NoError(t, err)
		require.NoError(t, g.agent.InstallCommittee(cluster.Committee.Bytes()))
		g.sendRequest(t, reachability.Request{GatewayCount: 128})
		endpoint := rpc.NewEndpoint(rpc.Config{Network: g.network.NewHost(self)})
		defer endpoint.Close()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		group.Go(func() { _ = g.agent.Run(ctx, nil) })
		group.Go(func() { probe.Run(ctx, probe.Config{Self: self, Endpoint: endpoint, Agent: g.agent}) })
		test(t, g)
	})
}

func (g *testGateway) sendRequest(t *testing.T, request reachability.Request) {
	require.NoError(t, g.agent.ApplyReply(membership.HeartbeatReply{RoutingState: &membership.RoutingState{Probes: request}}))
}

func TestGatewaysShareOneProbePerNodeAndSecond(t *testing.T) {
	runGatewayTest(t, func(t *testing.T, g *testGateway) {
		time.Sleep(10 * 128 * time.Second)
		require.InDelta(t, 10*nodeCount, g.callCount.Load(), 4)
		require.Equal(t, reachability.Report{}, *g.report.Load())
	})
}

func TestSuspectIsProbedWithoutWaitingForTheSweep(t *testing.T) {
	runGatewayTest(t, func(t *testing.T, g *testGateway) {
		g.network.Partition("g0", "n7")
		g.sendRequest(t, reachability.Request{GatewayCount: 128, Suspects: map[committee.NodeID]bool{"n7": true, "n8": true}})
		time.Sleep(reachability.ProbeTimeout + time.Second)
		require.Equal(t, reachability.Report{Unreachable: []committee.NodeID{"n7"}}, *g.report.Load())
		g.network.Heal()
		time.Sleep(10 * time.Second)
		require.Equal(t, reachability.Report{}, *g.report.Load())
	})
}

func TestGatewayNoticesItsIsolationLongBeforeItsSweepEnds(t *testing.T) {
	runGatewayTest(t, func(t *testing.T, g *testGateway) {
		time.Sleep(5 * time.Minute)
		for index := range nodeCount {
			g.network.Partition("g0", string(committeetest.GetNodeID(index)))
		}
		time.Sleep(45 * time.Second)
		require.True(t, g.report.Load().IsIsolated)
		require.Less(t, len(g.report.Load().Unreachable), nodeCount/2)
	})
}
