package gc

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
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

// The concurrent confirmations share a link that carries 50 records a second, and those that time out are queued again (bug 8333).
func TestErasuresAreConfirmedOverASlowLink(t *testing.T) {
	const blobCount, recordTime = 2048, 20 * time.Millisecond
	for _, partitionCount := range []int{1, 256} {
		synctest.Test(t, func(t *testing.T) {
			params := blob.Params{ShardCount: 16, PartitionCount: partitionCount, StripeSize: 1 << 20}
			collector := New(assignmenttest.NewNode(t, committeetest.New(t, params, 16), "n0", assignmenttest.OpenStore(t, params)), time.Hour)
			for index := range blobCount {
				collector.queueErasure(blob.ID{byte(index), byte(index >> 8)})
			}
			var recordCount atomic.Int64
			var confirmedIDs sync.Map
			go collector.RunErasures(t.Context(), func(_ context.Context, _ int, entries []store.Entry) (map[blob.ID]store.Digest, error) {
				recordCount.Add(int64(len(entries)))
				defer recordCount.Add(-int64(len(entries)))
				time.Sleep(time.Millisecond) // The others start meanwhile.
				duration := time.Duration(recordCount.Load()) * recordTime
				time.Sleep(min(duration, assignment.ControlCallTimeout))
				digests := map[blob.ID]store.Digest{}
				for _, entry := range entries {
					if duration < assignment.ControlCallTimeout {
						digests[entry.ID] = entry.GetDigest()
						confirmedIDs.Store(entry.ID, true)
					} else {
						collector.queueErasure(entry.ID)
					}
				}
				return digests, nil
			})
			for range 3 * blobCount * recordTime / erasureScanInterval {
				time.Sleep(erasureScanInterval)
				for partition := range partitionCount {
					collector.collectConfirmedBlobs(partition)
				}
			}
			confirmedCount := 0
			for range confirmedIDs.Range {
				confirmedCount++
			}
			require.Equal(t, blobCount, confirmedCount, "partitionCount=%d", partitionCount)
		})
	}
}
