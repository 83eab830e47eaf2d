package inventory

import (
	"context"
	"sync/atomic"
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

func TestListingContinuesWithTheOwnersOfANewerEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		params := blob.Params{ShardCount: 4, PartitionCount: 256, StripeSize: 1 << 10}
		cluster := committeetest.New(t, params, 4)
		first := cluster.Committee
		second := cluster.AdvanceEpoch(committeetest.MoveShards("n4", 0), committeetest.MoveShards("n5", 1))
		var expected []blob.Record
		for partition := range params.PartitionCount {
			expected = append(expected, cluster.SignRecord(blob.Record{ID: blob.ID{byte(partition)}, ExpiresAt: blob.NoExpiry}))
		}
		var current atomic.Pointer[committee.Committee]
		endpoint := serveMembers(t, second, func(node committee.NodeID) rpc.Handler {
			return func(_ context.Context, call *rpc.Call) error {
				var request wire.ListRequest
				if err := codec.Unmarshal(call.Header, &request); err != nil {
					return err
				}
				partition, page := request.Queries[0].Partition, wire.RecordPage{AnswerCount: 1}
				if current.Load().GetOwnedShards(node, partition).IsEmpty() {
					page.Unsynced = committee.NewPartitionSet(partition)
				} else {
					page.Records = expected[partition:][:1]
				}
				return call.Send(codec.Marshal(page))
			}
		})
		listRecords := func(latest *committee.Committee) (records []blob.Record, err error) {
			current.Store(first)
			getLatest := func(context.Context) (*committee.Committee, error) { return latest, nil }
			err = VisitRecords(t.Context(), endpoint, first, getLatest, func(record blob.Record) error {
				current.Store(second)
				records = append(records, record)
				return nil
			})
			return records, err
		}
		records, err := listRecords(second)
		require.NoError(t, err)
		require.Equal(t, expected, records)
		_, err = listRecords(first)
		require.ErrorIs(t, err, errIncomplete)
	})
}
