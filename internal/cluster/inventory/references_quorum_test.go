package inventory

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// Bug 8562.
func TestListingWithoutQuorumFindsAnOldRecordThatOneOfTwoShardsWithholds(t *testing.T) {
	cluster := committeetest.New(t, fourShardParams, 4, func(draft *committee.Draft) { draft.Era = blob.RetainedEraCount + 1 })
	saved := cluster.SignRecord(blob.Record{ID: blob.ID{1}, ExpiresAt: blob.NoExpiry})
	startLister := func(t *testing.T, indexes ...[]blob.Record) *ReferenceLister {
		var handlers []rpc.Handler
		for shard, records := range indexes {
			handlers = append(handlers, func(ctx context.Context, call *rpc.Call) error {
				if call.Method != wire.MethodCheckRecords {
					return newHolderHandler(shard, records)(ctx, call)
				}
				var request wire.CheckRequest
				assert.NoError(t, codec.Unmarshal(call.Header, &request))
				reply := wire.CheckReply{IsSynced: true}
				for _, record := range request.Records {
					reply.HasKey = append(reply.HasKey, slices.Contains(records, record))
				}
				return call.Send(codec.Marshal(reply))
			})
		}
		return NewReferenceLister(startNodes(t, handlers...))
	}
	synctest.Test(t, func(t *testing.T) {
		var listed []blob.ID
		visit := func(record blob.Record, _ bool) { listed = append(listed, record.ID) }
		lister := startLister(t, nil, []blob.Record{saved})
		require.ErrorIs(t, lister.ListPartition(t.Context(), cluster.Committee, 0, visit), errIncomplete)
		require.NoError(t, lister.ListPartitionWithoutQuorum(t.Context(), cluster.Committee, 0, visit))
		require.Equal(t, []blob.ID{saved.ID}, listed)
		require.ErrorIs(t, startLister(t, nil).ListPartitionWithoutQuorum(t.Context(), cluster.Committee, 0, visit), errIncomplete)
	})
}
