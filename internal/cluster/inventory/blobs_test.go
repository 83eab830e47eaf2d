package inventory

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestPausedNodeCostsTheBlobListingOneTimeout(t *testing.T) {
	cluster := committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 1 << 10}, 4)
	live := cluster.SignRecord(blob.Record{ID: blob.ID{1}, ExpiresAt: blob.NoExpiry})
	denied := cluster.SignRecord(blob.Record{ID: blob.ID{2}, ExpiresAt: blob.NoExpiry})
	answerCall := func(_ context.Context, call *rpc.Call) error {
		if call.Method == wire.MethodListDenials {
			return call.Send(codec.Marshal(wire.HoldingsPage{Holdings: []wire.Holding{{ID: denied.ID, Shards: committee.NewFullSet(4)}}}))
		}
		return call.Send(codec.Marshal(wire.RecordPage{Records: []blob.Record{live, denied}, AnswerCount: 1}))
	}
	ignoreCall := func(ctx context.Context, _ *rpc.Call) error {
		<-ctx.Done()
		return ctx.Err()
	}
	synctest.Test(t, func(t *testing.T) {
		endpoint, startTime := startNodes(t, answerCall, answerCall, answerCall, ignoreCall), time.Now()
		var listed []blob.Record
		isCounted := func(blob.Record) bool { return true }
		require.NoError(t, VisitBlobs(t.Context(), endpoint, cluster.Committee, nil, isCounted, func(records []blob.Record) error {
			listed = append(listed, records...)
			return nil
		}))
		require.Equal(t, []blob.Record{live}, listed)
		require.Less(t, time.Since(startTime), 2*pageTimeout)
	})
}
