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

// newHolderHandler answers as the synced owner of shard, with the pair of each live one of records.
func newHolderHandler(shard int, records []blob.Record) rpc.Handler {
	return func(_ context.Context, call *rpc.Call) error {
		if call.Method == wire.MethodListRecords {
			return call.Send(codec.Marshal(wire.RecordPage{Records: records, AnswerCount: 1}))
		}
		var request wire.HoldingsRequest
		if err := codec.Unmarshal(call.Header, &request); err != nil {
			return err
		}
		page := wire.HoldingsPage{IsSynced: true, Digest: codec.Marshal(records)}
		for _, record := range records {
			if request.Complete.IsEmpty() && !record.IsTombstone() {
				page.Holdings = append(page.Holdings, wire.Holding{ID: record.ID, Shards: committee.NewShardSet(shard)})
			}
		}
		return call.Send(codec.Marshal(page))
	}
}

func TestSurveyHandlesAHolderThatMissedAWriteAndADeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 1 << 10}, 4)
		deleted := cluster.SignRecord(blob.Record{ID: blob.ID{1}, ExpiresAt: blob.NoExpiry})
		tombstone := cluster.SignRecord(blob.Record{ID: blob.ID{1}, Generation: 1, ExpiresAt: blob.NoExpiry})
		written := cluster.SignRecord(blob.Record{ID: blob.ID{2}, ExpiresAt: blob.NoExpiry})
		require.True(t, tombstone.IsTombstone())
		network := rpctest.NewNetwork(1)
		for shard, records := range [][]blob.Record{{deleted}, {tombstone, written}, {tombstone, written}} {
			id := string(committeetest.GetNodeID(shard))
			host := network.NewHost(identity.Peer{Role: identity.RoleNode, ID: id})
			listener, err := host.Listen(id)
			require.NoError(t, err)
			node := rpc.NewEndpoint(rpc.Config{Network: host})
			defer node.Close()
			go func() { _ = node.Serve(listener, newHolderHandler(shard, records)) }()
		}
		endpoint := rpc.NewEndpoint(rpc.Config{Network: network.NewHost(identity.RootOperator)})
		defer endpoint.Close()
		survey, shardCounts := RiskSurvey{Endpoint: endpoint, Committee: cluster.Committee, MinShardCount: 3}, map[blob.ID]int{}
		require.NoError(t, survey.VisitBlobs(t.Context(), func(id blob.ID, counts ShardCounts) error {
			shardCounts[id] = counts.Served
			return nil
		}))
		require.Equal(t, map[blob.ID]int{written.ID: 2}, shardCounts)
	})
}
