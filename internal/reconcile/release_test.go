package reconcile

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/rpc/rpctest"
	"github.com/vanterra/gimbal/internal/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// storePairs stores the pair of shard for pairCount blobs. The content of each blob is its index.
func storePairs(t *testing.T, target *store.Store, shard, pairCount int) {
	encoder, err := erasure.NewCodec(testParams)
	require.NoError(t, err)
	writers := make([]*store.PairWriter, pairCount)
	for index := range writers {
		metadata, pairGroups, err := encoder.EncodeBlob(binary.BigEndian.AppendUint32(nil, uint32(index)))
		require.NoError(t, err)
		writers[index], err = target.CreatePair(metadata, shard, 0)
		require.NoError(t, err)
		require.NoError(t, writers[index].WriteGroup(0, pairGroups[0][testParams.GetSliverIndex(metadata.GetID(), shard)]))
	}
	require.NoError(t, errors.Join(target.CommitPairs(writers)...))
}

// startMockOwner serves as a node that reports its slots in c as settled and confirms every pair.
func startMockOwner(t *testing.T, network *rpctest.Network, c *committee.Committee, owner committee.NodeID) {
	host := network.NewHost(identity.Peer{Role: identity.RoleNode, ID: string(owner)})
	listener, err := host.Listen(string(owner))
	require.NoError(t, err)
	endpoint, stamp := rpc.NewEndpoint(rpc.Config{Network: host}), wire.Stamp{Epoch: c.Epoch}
	t.Cleanup(endpoint.Close)
	handleCall := func(_ context.Context, call *rpc.Call) error {
		if call.Method == wire.MethodGetProgress {
			return call.Send(codec.Marshal(wire.ProgressReply{Stamp: stamp, Settled: map[int]committee.ShardSet{0: c.GetOwnedShards(owner, 0)}}))
		}
		var request wire.ConfirmRequest
		if err := codec.Unmarshal(call.Header, &request); err != nil {
			return err
		}
		return call.Send(codec.Marshal(wire.ConfirmReply{Stamp: stamp, IsReleasable: slices.Repeat([]bool{true}, len(request.Items))}))
	}
	go func() { _ = endpoint.Serve(listener, handleCall) }()
}

func TestReleaseAtMaxReleaseCountDefersTheRemainingSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, self := vfs.NewMem(), identity.Peer{Role: identity.RoleNode, ID: "n0"}
		source, err := store.Open(store.Config{FS: fs, Directory: "/store", Params: testParams})
		require.NoError(t, err)
		defer source.Close()
		storePairs(t, source, 0, maxReleaseCount+1)
		storePairs(t, source, 1, 1)
		_, err = source.MergeRecords(blob.Record{Generation: 1})
		require.NoError(t, err)

		cluster := committeetest.New(t, testParams, 4, func(draft *committee.Draft) { draft.Slots[0][1].Owner = "n0" })
		agent, err := membership.NewAgent(membership.Config{FS: fs, Directory: "/agent", ClusterKey: cluster.ClusterPublicKey, Self: self})
		require.NoError(t, err)
		require.NoError(t, agent.InstallCommittee(cluster.MoveOwner("n4", 0, 1).Bytes()))
		network := rpctest.NewNetwork(1)
		startMockOwner(t, network, cluster.Committee, "n4")
		endpoint := rpc.NewEndpoint(rpc.Config{Network: network.NewHost(self)})
		defer endpoint.Close()
		client := wire.NewClient(endpoint, agent)
		defer client.Close()
		r := New(Config{Self: "n0", Store: source, Agent: agent, Client: client, Now: time.Now, Logger: slog.New(slog.DiscardHandler)})

		require.NoError(t, r.releaseToOwner(t.Context(), r.getRoles(), "n4", []slotKey{{0, 0}, {0, 1}}))
		require.EqualValues(t, 2, source.GetUsage().PairCount, "the first release must delete maxReleaseCount pairs")
		require.False(t, r.partitions[0].released.Has(1), "shard 1 is marked as released, but its pair was not offered")
		require.Equal(t, committee.NewShardSet(0, 1), r.getUnreleasedShards(r.getRoles(), 0))
		require.True(t, r.hasIndex(0))

		require.NoError(t, r.releaseToOwner(t.Context(), r.getRoles(), "n4", []slotKey{{0, 0}, {0, 1}}))
		require.Zero(t, source.GetUsage().PairCount)
		require.False(t, r.hasIndex(0))
	})
}
