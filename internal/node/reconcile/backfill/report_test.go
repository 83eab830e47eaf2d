package backfill

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
	"github.com/vanterra/gimbal/internal/node/store"
)

// runWithMissingPair passes test a Backfiller that has scanned its slot, and a later record without a pair or a hint.
func runWithMissingPair(t *testing.T, test func(*testing.T, *Backfiller, blob.Record)) {
	synctest.Test(t, func(t *testing.T) {
		b := newTestBackfiller(t, assignmenttest.OpenStore(t, testParams))
		require.NoError(t, b.Store.MarkSynced(0, store.Marker{}))
		b.scanPartitions(t.Context(), b.GetRoles())
		record := blob.Record{ID: blob.ID{1}, ExpiresAt: blob.NoExpiry}
		_, err := b.Store.MergeRecords(record)
		require.NoError(t, err)
		test(t, b, record)
	})
}

func queueHintedPairs(b *Backfiller) {
	time.Sleep(2 * hintDelay)
	b.checkHints(b.GetRoles())
}

func finishAllAttempts(b *Backfiller, err error) {
	pairs := slices.Collect(maps.Values(b.queue.pairs))
	for _, pair := range pairs {
		pair.err = err
	}
	b.finishAttempts(pairs)
}

func TestRecheckedPairOfAnUndesiredSlotLeavesTheQueue(t *testing.T) {
	runWithMissingPair(t, func(t *testing.T, b *Backfiller, record blob.Record) {
		b.AddRecords(0, []blob.Record{record, record})
		queueHintedPairs(b)
		finishAllAttempts(b, errUnneeded)
		require.Equal(t, 1, getReport(b).MissingPairs)
		finishAllAttempts(b, errUnneeded)
		require.Zero(t, getReport(b).MissingPairs)
	})
}

func TestOnlyANewRecordOnAnAuthoritativeShardIsAMissedWrite(t *testing.T) {
	for name, addHint := range map[string]func(*Backfiller, blob.Record){
		"missed write": func(b *Backfiller, record blob.Record) { b.AddRecords(0, []blob.Record{record}) },
		"lost pair, then an extension": func(b *Backfiller, record blob.Record) {
			b.CheckBlob(record.ID)
			b.AddRecords(0, []blob.Record{record})
		},
		"write before the acceptance": func(b *Backfiller, record blob.Record) {
			own := &b.GetRoles().Partitions[0]
			own.Accepted = own.Accepted.Without(0)
			b.AddRecords(0, []blob.Record{record})
			own.Accepted = own.Owned
		},
	} {
		runWithMissingPair(t, func(t *testing.T, b *Backfiller, record blob.Record) {
			addHint(b, record)
			for range 2 {
				report := getReport(b)
				require.Equal(t, name == "missed write", report.BehindSlots[0].Has(0), name)
				require.Equal(t, name != "missed write", report.MissingSlots[0].Has(0), name)
				queueHintedPairs(b)
			}
		})
	}
}

func TestLostPairIsReportedWhileTheQueueIsFull(t *testing.T) {
	runWithMissingPair(t, func(t *testing.T, b *Backfiller, record blob.Record) {
		b.queue.failedCount = maxFailedPairs
		b.CheckBlob(record.ID)
		queueHintedPairs(b)
		for range 3 {
			finishAllAttempts(b, repair.ErrLost)
			require.True(t, getReport(b).LostSlots[0].Has(0))
			require.Empty(t, getReport(b).IncompleteSlots)
			time.Sleep(maxRetryDelay)
			b.scanPartitions(t.Context(), b.GetRoles())
			require.Equal(t, 1, getReport(b).LostBlobs)
		}
		finishAllAttempts(b, nil)
		require.Zero(t, getReport(b).LostBlobs)
	})
}

func TestSlotIsUnscannedOnlyUntilItsFirstScanEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newTestBackfiller(t, assignmenttest.OpenStore(t, testParams))
		require.NoError(t, b.Store.MarkSynced(0, store.Marker{}))
		require.True(t, getReport(b).UnscannedSlots[0].Has(0))
		b.scanPartitions(t.Context(), b.GetRoles())
		require.Empty(t, getReport(b).UnscannedSlots)
		b.invalidateScan(0, time.Minute)
		require.Empty(t, getReport(b).UnscannedSlots)
	})
}

// A node becomes the voter of a slot only in the epoch after it has gained it, and no slot of epoch 1 has a voter.
func TestAcceptedSlotIsUnscannedAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newTestBackfiller(t, assignmenttest.OpenStore(t, testParams))
		require.NoError(t, b.Store.MarkSynced(0, store.Marker{}))
		b.GetRoles().Partitions[0].OwnerVoterShards = committee.ShardSet{}
		require.True(t, getReport(b).UnscannedSlots[0].Has(0))
	})
}
