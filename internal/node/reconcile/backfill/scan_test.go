package backfill

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
	"github.com/vanterra/gimbal/internal/node/reconcile/gc"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/bandwidth"
)

var testParams = blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 16 << 10}

func TestScanThatFailsHalfwayDoesNotCompleteASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		var readCount atomic.Int64
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && isFailing.Load() &&
				readCount.Add(1) > 200 {
				return syscall.EIO
			}
			return nil
		}))
		index, err := store.Open(store.Config{FS: fs, Directory: "/store", Params: testParams})
		require.NoError(t, err)
		defer index.Close()
		// Tombstones need no pairs. So many of them reach a table file, which no cache holds yet.
		for number := range 40_000 {
			_, err := index.MergeRecords(blob.Record{ID: blob.ID{byte(number >> 8), byte(number)}, Generation: 1})
			require.NoError(t, err)
		}
		time.Sleep(time.Second)

		b := newTestBackfiller(t, index)

		isFailing.Store(true)
		b.scanPartitions(t.Context(), b.GetRoles())
		require.NotEmpty(t, getReport(b).IncompleteSlots)
		require.Empty(t, b.GetAttemptedSlots(committee.NewPartitionSet(0)).Attempted)

		isFailing.Store(false)
		time.Sleep(scanRetryDelay)
		b.scanPartitions(t.Context(), b.GetRoles())
		require.Empty(t, getReport(b).IncompleteSlots)
	})
}

// newTestBackfiller returns that of n0, which owns shard 0 of a synced partition.
func newTestBackfiller(t *testing.T, index *store.Store) *Backfiller {
	cluster := committeetest.New(t, testParams, 4)
	cluster.AdvanceEpoch()
	node := assignmenttest.NewNode(t, cluster, "n0", index)
	node.SetSyncTime(0, new(time.Now()))
	return New(Config{Node: node, Collector: gc.New(node, time.Hour), Pacer: &bandwidth.BackgroundPacer{}})
}

func getReport(b *Backfiller) (report membership.NodeReport) {
	b.FillReport(&report, b.GetRoles())
	return report
}

func TestQueueStaysBoundedWhileEveryPairFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blobCount = maxFailedPairs + 2*maxPagePairs
		index := assignmenttest.OpenStore(t, testParams)
		for number := range blobCount {
			_, err := index.MergeRecords(
				blob.Record{ID: blob.ID(blob.Sum(fmt.Append(nil, number))), ExpiresAt: blob.NoExpiry},
			)
			require.NoError(t, err)
		}
		b := newTestBackfiller(t, index)
		for b.scanPartitions(t.Context(), b.GetRoles()); len(b.queue.repairs) > 0; b.scanPartitions(t.Context(), b.GetRoles()) {
			var failed []*missingPair
			for _, group := range b.queue.repairs {
				group.pair.err, failed = store.ErrFull, append(failed, group.pair)
			}
			b.queue.repairs = nil
			b.finishAttempts(failed)
		}
		require.Len(t, b.queue.pairs, maxFailedPairs)
		report := getReport(b)
		require.Equal(t, blobCount, report.MissingPairs)
		require.Equal(t, committee.NewShardSet(0), report.MissingSlots[0])

		// The tracked pairs are stored, and a later scan finds the others.
		for _, pair := range b.queue.takeDuePairs(time.Now().Add(time.Hour), 0) {
			b.finishAttempts([]*missingPair{pair})
		}
		require.NotEmpty(t, getReport(b).IncompleteSlots)
		time.Sleep(maxRetryDelay)
		b.scanPartitions(t.Context(), b.GetRoles())
		require.NotEmpty(t, b.queue.pairs)
	})
}

func TestEpochThatMovesNothingScansNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		index, cluster := assignmenttest.OpenStore(t, testParams), committeetest.New(t, testParams, 4)
		_, err := index.MergeRecords(blob.Record{Generation: 1})
		require.NoError(t, err)
		node := assignmenttest.NewNode(t, cluster, "n0", index)
		node.SetSyncTime(0, new(time.Now()))
		b := New(Config{Node: node, Collector: gc.New(node, time.Hour), Pacer: &bandwidth.BackgroundPacer{}})
		countScannedEntries := func(c *committee.Committee) float64 {
			require.NoError(t, node.Agent.InstallCommittee(c.Bytes()))
			for range 2 {
				b.scanPartitions(t.Context(), b.GetRoles())
				time.Sleep(time.Minute)
			}
			return testutil.ToFloat64(node.Metrics.ScannedEntries.WithLabelValues("backfill"))
		}
		require.EqualValues(t, 1, countScannedEntries(cluster.AdvanceEpoch()))
		require.EqualValues(t, 1, countScannedEntries(cluster.MoveOwner("n2", 1)))
		require.Empty(t, getReport(b).IncompleteSlots)
		require.EqualValues(t, 2, countScannedEntries(cluster.MoveOwner("n0", 3)))
	})
}
