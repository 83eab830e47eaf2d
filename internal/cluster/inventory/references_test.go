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
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestListPartitionReportsDeletionsThatSomeNodeLacks(t *testing.T) {
	params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 1 << 10}
	cluster := committeetest.New(t, params, 4, func(draft *committee.Draft) {
		draft.Format, draft.ConfirmedFormat = committee.LatestFormat, committee.LatestFormat
	})
	newRecord := func(firstByte byte, generation uint32) blob.Record {
		return cluster.SignRecord(blob.Record{ID: blob.ID{firstByte}, Generation: generation, ExpiresAt: blob.NoExpiry})
	}
	live, disputed, disputedTombstone, tombstone := newRecord(1, 0), newRecord(2, 0), newRecord(2, 1), newRecord(3, 1)
	listPartition := func(indexes ...[]blob.Record) (isDeleted map[blob.ID]bool, err error) {
		synctest.Test(t, func(t *testing.T) {
			var handlers []rpc.Handler
			for _, records := range indexes {
				page := wire.RecordPage{Records: records, AnswerCount: 1}
				handlers = append(handlers, func(_ context.Context, call *rpc.Call) error { return call.Send(codec.Marshal(page)) })
			}
			isDeleted = map[blob.ID]bool{}
			err = NewReferenceLister(startNodes(t, handlers...)).ListPartition(t.Context(), cluster.Committee, 0,
				func(record blob.Record, hasDeletion bool) { isDeleted[record.ID] = hasDeletion })
		})
		return isDeleted, err
	}
	before, after := []blob.Record{live, disputed, tombstone}, []blob.Record{live, disputedTombstone, tombstone}
	for _, indexes := range [][][]blob.Record{{before, after, after}, {after, before, before}} {
		isDeleted, err := listPartition(indexes...)
		require.NoError(t, err)
		require.Equal(t, map[blob.ID]bool{live.ID: false, disputed.ID: true}, isDeleted)
	}
	_, err := listPartition(after, after)
	require.ErrorIs(t, err, errIncomplete)
}
