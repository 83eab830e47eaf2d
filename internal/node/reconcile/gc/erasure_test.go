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

func confirmAllErasures(_ context.Context, _ int, entries []store.Entry) (map[blob.ID]store.Digest, error) {
	digests := map[blob.ID]store.Digest{}
	for _, entry := range entries {
		digests[entry.ID] = entry.GetDigest()
	}
	return digests, nil
}

// startCollector runs collector beside a quorum that has every record.
func startCollector(t *testing.T, collector *Collector) {
	go collector.Run(t.Context())
	go collector.RunErasures(t.Context(), confirmAllErasures)
}

func TestPairIsErasedOnlyAfterItsPresentRecordsAreConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		index := assignmenttest.OpenStore(t, deletionParams)
		node := assignmenttest.NewNode(t, committeetest.New(t, deletionParams, 4), "n0", index)
		collector := New(node, time.Hour)
		time.Sleep(time.Second)
		id := assignmenttest.StorePairs(t, index, deletionParams, 0, 1)[0]
		var callCount atomic.Int32
		go collector.Run(t.Context())
		go collector.RunErasures(t.Context(), func(ctx context.Context, partition int, entries []store.Entry) (map[blob.ID]store.Digest, error) {
			switch callCount.Add(1) {
			case 1:
				return nil, nil
			case 2: // Another tombstone arrives during the confirmation.
				if _, err := index.MergeRecords(blob.Record{ID: id, Generation: 3, ExpiresAt: blob.NoExpiry, Signature: [64]byte{1}}); err != nil {
					return nil, err
				}
			}
			return confirmAllErasures(ctx, partition, entries)
		})
		time.Sleep(time.Second)
		node.SetSyncTime(0, new(time.Now()))
		mergeTombstone(t, collector, id)
		time.Sleep(checkDelay + retryDelay/2)
		require.Equal(t, 1, index.GetPairCount(0, 0))
		time.Sleep(2 * retryDelay)
		require.Zero(t, index.GetPairCount(0, 0))
		require.EqualValues(t, 3, callCount.Load())
	})
}
