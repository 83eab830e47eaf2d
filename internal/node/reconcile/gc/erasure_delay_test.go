package gc

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
	"github.com/vanterra/gimbal/internal/node/store"
)

// Each confirmation takes 1 s of virtual time (bug 8120).
func TestErasuresOfAllPartitionsAreConfirmedConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		params := blob.Params{ShardCount: 64, PartitionCount: 1024, StripeSize: 1 << 20}
		collector := New(assignmenttest.NewNode(t, committeetest.New(t, params, 64), "n0", assignmenttest.OpenStore(t, params)), time.Hour)
		for partition := range params.PartitionCount {
			collector.queueErasure(blob.ID{byte(partition >> 2), byte(partition << 6)})
		}
		var startedCount, finishedCount atomic.Int32
		go collector.RunErasures(t.Context(), func(ctx context.Context, partition int, entries []store.Entry) (map[blob.ID]store.Digest, error) {
			startedCount.Add(1)
			time.Sleep(time.Second)
			finishedCount.Add(1)
			return confirmAllErasures(ctx, partition, entries)
		})
		synctest.Wait()
		initialCount := startedCount.Load()
		time.Sleep(10 * time.Second)
		require.EqualValues(t, params.PartitionCount, finishedCount.Load())
		require.EqualValues(t, maxConfirmationWeight/params.ShardCount, initialCount)
	})
}
