package backfill

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
	"github.com/vanterra/gimbal/internal/node/store"
)

// fullFS reports no free space.
type fullFS struct{ vfs.FS }

func (fullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
}

func TestFullNodeStopsCountingDeletedBlobsAsMissing(t *testing.T) {
	t.Run("queued", func(t *testing.T) { requireRecount(t, 0, 2*maxRetryDelay) })
	t.Run("beyond the queue", func(t *testing.T) { requireRecount(t, maxFailedPairs, fullDiskScanInterval+maxRetryDelay) })
}

// requireRecount requires that a full node whose queue has failedCount other pairs notices a deletion within delay.
func requireRecount(t *testing.T, failedCount int, delay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		index, err := store.Open(store.Config{FS: fullFS{vfs.NewMem()}, Directory: "/store", Params: testParams})
		require.NoError(t, err)
		defer index.Close()
		_, err = index.MergeRecords(
			blob.Record{ID: blob.ID{1}, ExpiresAt: blob.NoExpiry}, blob.Record{ID: blob.ID{2}, ExpiresAt: blob.NoExpiry},
		)
		require.NoError(t, err)
		b := newTestBackfiller(t, index)
		b.Repairer, b.queue.failedCount = &repair.Repairer{}, failedCount
		countMissingPairs := func() int {
			time.Sleep(delay)
			b.scanPartitions(t.Context(), b.GetRoles())
			b.dispatchWork(t.Context(), b.GetRoles())
			b.workers.Wait()
			return getReport(b).MissingPairs
		}
		require.Equal(t, 2, countMissingPairs())

		_, err = index.MergeRecords(blob.Record{ID: blob.ID{1}, Generation: 1})
		require.NoError(t, err)
		require.Equal(t, 1, countMissingPairs())
	})
}
