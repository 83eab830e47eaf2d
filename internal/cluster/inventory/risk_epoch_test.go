package inventory

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
	"github.com/vanterra/gimbal/internal/wire"
)

// newOwnerHandler answers as node in the epoch of current, with the pairs of blob id for its own shards only.
func newOwnerHandler(current *committee.Committee, node committee.NodeID, id blob.ID) rpc.Handler {
	return func(_ context.Context, call *rpc.Call) error {
		stamp, shards := wire.Stamp{Epoch: current.Epoch}, current.GetOwnedShards(node, 0)
		if call.Method == wire.MethodExchangeCommittee {
			return call.Send(codec.Marshal(wire.CommitteeExchange{Stamp: stamp}), current.Bytes())
		}
		page := wire.HoldingsPage{Stamp: stamp, IsSynced: !shards.IsEmpty(), Digest: []byte{1}}
		if page.IsSynced {
			page.Holdings = []wire.Holding{{ID: id, Shards: shards}}
		}
		return call.Send(codec.Marshal(page))
	}
}

func TestSurveyAsksTheOwnersOfANewerEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 1 << 10}, 4)
		outdated := cluster.Committee
		current := cluster.AdvanceEpoch(
			committeetest.MoveShards("n4", 0), committeetest.MoveShards("n5", 1), committeetest.MoveShards("n6", 2))
		id := blob.ID{1}
		endpoint := serveMembers(t, current, func(node committee.NodeID) rpc.Handler { return newOwnerHandler(current, node, id) })
		survey := RiskSurvey{Endpoint: endpoint, Committee: outdated, ClusterKey: cluster.ClusterPublicKey, MinShardCount: 5}
		shardCounts := map[blob.ID]ShardCounts{}
		require.NoError(t, survey.VisitBlobs(t.Context(), func(id blob.ID, counts ShardCounts) error {
			shardCounts[id] = counts
			return nil
		}))
		require.Equal(t, map[blob.ID]ShardCounts{id: {Served: 4}}, shardCounts)
		require.Empty(t, survey.FailedNodes)
	})
}

// serveMembers serves the result of newHandler for each member of current, and returns an operator's endpoint.
func serveMembers(t *testing.T, current *committee.Committee, newHandler func(committee.NodeID) rpc.Handler) *rpc.Endpoint {
	network := rpctest.NewNetwork(1)
	for _, member := range current.Members {
		host := network.NewHost(identity.Peer{Role: identity.RoleNode, ID: string(member.ID)})
		listener, err := host.Listen(member.Address)
		require.NoError(t, err)
		node := rpc.NewEndpoint(rpc.Config{Network: host})
		t.Cleanup(func() { node.Close() })
		go func() { _ = node.Serve(listener, newHandler(member.ID)) }()
	}
	endpoint := rpc.NewEndpoint(rpc.Config{Network: network.NewHost(identity.RootOperator)})
	t.Cleanup(func() { endpoint.Close() })
	return endpoint
}
