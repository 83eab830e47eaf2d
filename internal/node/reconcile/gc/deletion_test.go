package gc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
)

var deletionParams = blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 16 << 10}

func mergeTombstone(t *testing.T, collector *Collector, id blob.ID) {
	changed, err := collector.Store.MergeRecords(blob.Record{ID: id, Generation: 1, ExpiresAt: blob.NoExpiry})
	require.NoError(t, err)
	collector.AddRecords(collector.GetRetention(collector.GetRoles()), changed)
}

func TestPairFromBeforeARestartIsRemovedAtItsDeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		index := assignmenttest.OpenStore(t, deletionParams)
		node := assignmenttest.NewNode(t, committeetest.New(t, deletionParams, 4), "n0", index)
		id := assignmenttest.StorePairs(t, index, deletionParams, 0, 1)[0]
		_, err := index.MergeRecords(blob.Record{ID: id, ExpiresAt: blob.NoExpiry})
		require.NoError(t, err)
		collector := New(node, 10*time.Minute)
		startCollector(t, collector)
		time.Sleep(time.Minute)
		node.SetSyncTime(0, new(time.Now()))
		mergeTombstone(t, collector, id)
		time.Sleep(2 * checkDelay)
		require.Zero(t, index.GetPairCount(0, 0))
	})
}

func TestDeletionDoesNotWaitForAMassExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blobCount = 2500
		index, cluster := assignmenttest.OpenStore(t, deletionParams), committeetest.New(t, deletionParams, 4)
		node := assignmenttest.NewNode(t, cluster, "n0", index)
		collector := New(node, time.Hour)
		time.Sleep(time.Second)
		ids := assignmenttest.StorePairs(t, index, deletionParams, 0, blobCount)
		records := []blob.Record{{ID: ids[0], ExpiresAt: blob.NoExpiry}}
		for _, id := range ids[1:] {
			records = append(records, blob.Record{ID: id, ExpiresAt: time.Now().Add(time.Minute).UnixMilli()})
		}
		_, err := index.MergeRecords(records...)
		require.NoError(t, err)
		startCollector(t, collector)
		time.Sleep(2 * time.Minute)

		node.SetSyncTime(0, new(time.Now()))
		next := cluster.AdvanceEpoch(func(draft *committee.Draft) { draft.StartTime = time.Now() })
		require.NoError(t, node.Agent.InstallCommittee(next.Bytes()))
		time.Sleep(checkDelay / 10)
		mergeTombstone(t, collector, ids[0])
		time.Sleep(3 * checkDelay)
		entry, err := index.GetEntry(ids[0])
		require.NoError(t, err)
		require.Empty(t, entry.Pairs)
		require.NotZero(t, index.GetPairCount(0, 0), "the expired blobs are still being collected")

		time.Sleep(blobCount * maxDeletionPause)
		require.Zero(t, index.GetPairCount(0, 0))
	})
}

func TestUnreadablePairExpiresOnlyByBothClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, _ := assignmenttest.NewUnreadableFS()
		index, cluster := assignmenttest.OpenStoreOnFS(t, deletionParams, fileSystem), committeetest.New(t, deletionParams, 4)
		node := assignmenttest.NewNode(t, cluster, "n0", index)
		id := assignmenttest.StorePairs(t, index, deletionParams, 0, 1)[0]
		_, err := index.MergeRecords(blob.Record{ID: id, ExpiresAt: time.Now().Add(time.Minute).UnixMilli()})
		require.NoError(t, err)
		assignmenttest.StartStore(t, index)
		go New(node, time.Hour).Run(t.Context())
		time.Sleep(2 * time.Minute)
		require.Zero(t, index.GetUsage().PairCount, "the scrub has dropped the pair")
		require.NotZero(t, index.GetUsage().StoredBytes)

		node.SetSyncTime(0, new(time.Now()))
		next := cluster.AdvanceEpoch(func(draft *committee.Draft) { draft.StartTime = time.Now() })
		require.NoError(t, node.Agent.InstallCommittee(next.Bytes()))
		time.Sleep(time.Minute)
		require.Zero(t, index.GetUsage().StoredBytes)
	})
}
