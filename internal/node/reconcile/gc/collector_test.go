package gc

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
)

func TestEpochReadsOnlyTheEntriesThatHaveExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blobCount = 500
		params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 16 << 10}
		index, cluster := assignmenttest.OpenStore(t, params), committeetest.New(t, params, 4)
		node := assignmenttest.NewNode(t, cluster, "n0", index)
		// Ten blobs expire in each hour.
		var records []blob.Record
		for number, id := range assignmenttest.StorePairs(t, index, params, 0, blobCount) {
			expiry := time.Now().Add(time.Duration(number/10)*time.Hour + 30*time.Minute)
			records = append(records, blob.Record{ID: id, ExpiresAt: expiry.UnixMilli()})
		}
		_, err := index.MergeRecords(records[1:]...)
		require.NoError(t, err)
		collector := New(node, 2*time.Hour)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go collector.Run(ctx)
		time.Sleep(time.Second)
		_, err = index.MergeRecords(records[0])
		require.NoError(t, err)
		collector.AddRecords(collector.GetRetention(node.GetRoles()), records[:1])

		requireEpochCollects := func(expectedCount int) {
			scannedCount, pairCount := testutil.ToFloat64(node.Metrics.ScannedEntries), index.GetPairCount(0, 0)
			node.SetSyncTime(0, new(time.Now()))
			next := cluster.AdvanceEpoch(func(draft *committee.Draft) { draft.StartTime = time.Now() })
			require.NoError(t, node.Agent.InstallCommittee(next.Bytes()))
			time.Sleep(time.Second)
			require.Equal(t, pairCount-expectedCount, index.GetPairCount(0, 0))
			require.EqualValues(t, expectedCount, testutil.ToFloat64(node.Metrics.ScannedEntries)-scannedCount)
		}
		requireEpochCollects(0)
		time.Sleep(time.Hour)
		require.Equal(t, blobCount, index.GetPairCount(0, 0), "the committee's clock has not passed the expiry")
		requireEpochCollects(10)
		requireEpochCollects(0)

		time.Sleep(recordGrace + blobCount/10*time.Hour)
		node.SetSyncTime(0, new(time.Now()))
		next := cluster.AdvanceEpoch(func(draft *committee.Draft) { draft.StartTime = time.Now() })
		require.NoError(t, node.Agent.InstallCommittee(next.Bytes()))
		time.Sleep(time.Second)
		require.Zero(t, index.GetPairCount(0, 0)+index.GetRecordCount(0))
	})
}

func TestBatchKeepsThePairsOfLiveAndPendingBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 16 << 10}
		index := assignmenttest.OpenStore(t, params)
		node := assignmenttest.NewNode(t, committeetest.New(t, params, 4), "n0", index)
		collector := New(node, time.Hour)
		time.Sleep(time.Second)
		// Of every three blobs, one is live, one is deleted, and one is deleted and being uploaded again.
		ids := assignmenttest.StorePairs(t, index, params, 0, 3*batchEntryCount)
		for number, id := range ids {
			record := blob.Record{ID: id, Generation: uint32(min(number%3, 1)), ExpiresAt: blob.NoExpiry}
			_, err := index.MergeRecords(record)
			require.NoError(t, err)
			if number%3 == 2 {
				require.NoError(t, collector.MarkUploadPending(id, record.Reference, record.GetRank()+1))
			}
		}
		startCollector(t, collector)
		time.Sleep(2 * retryDelay)
		require.Equal(t, len(ids), index.GetPairCount(0, 0), "the index is not fresh")

		node.SetSyncTime(0, new(time.Now()))
		time.Sleep(2 * retryDelay)
		for number, id := range ids {
			entry, err := index.GetEntry(id)
			require.NoError(t, err)
			require.Equal(t, number%3 == 1, len(entry.Pairs) == 0, "blob %d", number)
		}
	})
}

func TestPendingPairThatIsDueWithinAMillisecondIsCollected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 16 << 10}
		index := assignmenttest.OpenStore(t, params)
		node := assignmenttest.NewNode(t, committeetest.New(t, params, 4), "n0", index)
		node.SetSyncTime(0, new(time.Now()))
		assignmenttest.StorePairs(t, index, params, 0, 1)
		go New(node, time.Millisecond/2).Run(t.Context())
		time.Sleep(2 * checkDelay)
		require.Zero(t, index.GetPairCount(0, 0))
	})
}
