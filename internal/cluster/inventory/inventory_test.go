package inventory

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
	"github.com/vanterra/gimbal/internal/wire"
)

// startNodes serves each of handlers as one of the first nodes, and returns an operator's endpoint.
func startNodes(t *testing.T, handlers ...rpc.Handler) *rpc.Endpoint {
	network := rpctest.NewNetwork(1)
	for index, handler := range handlers {
		id := string(committeetest.GetNodeID(index))
		host := network.NewHost(identity.Peer{Role: identity.RoleNode, ID: id})
		listener, err := host.Listen(id)
		require.NoError(t, err)
		node := rpc.NewEndpoint(rpc.Config{Network: host})
		t.Cleanup(node.Close)
		go func() { _ = node.Serve(listener, handler) }()
	}
	endpoint := rpc.NewEndpoint(rpc.Config{Network: network.NewHost(identity.RootOperator)})
	t.Cleanup(endpoint.Close)
	return endpoint
}

// listRecords lists a cluster whose first nodes each answer with one of pages. The others are down.
func listRecords(
	t *testing.T,
	cluster *committeetest.Cluster,
	pages ...wire.RecordPage,
) (records []blob.Record, err error) {
	synctest.Test(t, func(t *testing.T) {
		var handlers []rpc.Handler
		for _, page := range pages {
			handlers = append(handlers, func(_ context.Context, call *rpc.Call) error { return call.Send(codec.Marshal(page)) })
		}
		endpoint := startNodes(t, handlers...)
		err = VisitRecords(t.Context(), endpoint, cluster.Committee, nil, func(record blob.Record) error {
			records = append(records, record)
			return nil
		})
	})
	return records, err
}

func TestListingMergesAQuorumOfSyncedIndexes(t *testing.T) {
	params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 1 << 10}
	cluster := committeetest.New(t, params, 4)
	newRecord := func(firstByte byte, generation uint32) blob.Record {
		return cluster.SignRecord(blob.Record{ID: blob.ID{firstByte}, Generation: generation, ExpiresAt: blob.NoExpiry})
	}
	newPage := func(records ...blob.Record) wire.RecordPage {
		return wire.RecordPage{Records: records, AnswerCount: 1}
	}
	deleted, tombstone, other := newRecord(1, 0), newRecord(1, 1), newRecord(2, 0)
	forged := other
	forged.Generation++

	records, err := listRecords(t, cluster, newPage(other), newPage(tombstone), newPage(deleted), newPage(forged))
	require.NoError(t, err)
	require.Equal(t, []blob.Record{tombstone, other}, records)

	for name, thirdPage := range map[string]wire.RecordPage{
		"not synced": {AnswerCount: 1, Unsynced: committee.NewPartitionSet(0)},
		"forged":     newPage(forged),
		"endless": {
			AnswerCount: 1,
			Branches:    []merkle.Branch{{Children: slices.Repeat([]blob.Hash{{1}}, merkle.ChildCount)}},
		},
	} {
		_, err := listRecords(t, cluster, newPage(other), newPage(other), thirdPage)
		require.ErrorContains(t, err, "2 shards of partition 0 answered", name)
	}
}
