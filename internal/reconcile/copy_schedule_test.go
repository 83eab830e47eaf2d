package reconcile

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestSourceWithSlowLinkLosesItsQueueAndItsFirstAttempts(t *testing.T) {
	queue, now := newCopyQueue(), time.Now()
	for index, state := range []copyState{stateUntried, stateFailed, stateUntried} {
		pair := &pairCopy{id: blob.ID{byte(index)}, layout: blob.Layout{Params: testParams, Size: 50_000}, state: state}
		queue.startAttempt(pair, []committee.NodeID{"n0"}, false)
	}
	var contexts []context.Context
	for _, batch := range queue.takeCopies(now) {
		contexts = append(contexts, batch.getContext(t.Context()))
	}
	require.Len(t, contexts, 2)

	queue.setLinkRates(queue.sources["n0"], 5_000_000, 6_000_000)
	require.Empty(t, queue.takeRepairBatch(now))
	queue.setLinkRates(queue.sources["n0"], 600_000, 6_000_000)
	queue.cancelSlowCopies(now)
	require.NoError(t, contexts[0].Err(), "the source still has a queue")
	require.Len(t, queue.takeRepairBatch(now), 1)
	queue.cancelSlowCopies(now)
	require.ErrorIs(t, contexts[0].Err(), context.Canceled)
	require.NoError(t, contexts[1].Err())
}

func TestReceiverWithSlowLinkRecognisesASlowSource(t *testing.T) {
	queue, slow, fast := newCopyQueue(), newSourceQueue(), newSourceQueue()
	for range 10 {
		queue.setLinkRates(slow, 600_000, 600_000)
		for range 3 {
			queue.setLinkRates(fast, 6_000_000, 600_000)
		}
	}
	require.True(t, slow.hasSlowLink)
	queue.setLinkRates(slow, 1<<40, 600_000)
	queue.setLinkRates(fast, 6_000_000, 600_000)
	require.False(t, fast.hasSlowLink, "one false report does not make the others slow")
}

func TestBatchTakesOneSlotAndKeepsTheOrderOfTheRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue []*groupCopy
		for _, shard := range rapid.SliceOfN(rapid.IntRange(0, 2), 1, 400).Draw(t, "shards") {
			layout := blob.Layout{Params: testParams, Size: rapid.Int64Range(1, 50_000).Draw(t, "size")}
			queue = append(queue, &groupCopy{pair: &pairCopy{slot: slotKey{0, shard}, layout: layout}})
		}
		original, maxSize := slices.Clone(queue), rapid.IntRange(1, 4<<20).Draw(t, "maxSize")
		batch, size := takeBatch(&queue, maxSize)
		require.Same(t, original[0], batch[0])
		require.LessOrEqual(t, len(batch), wire.MaxGroupItems)
		require.Less(t, size-batch[len(batch)-1].getSize(), maxSize)
		for _, group := range batch {
			require.Equal(t, original[0].pair.slot, group.pair.slot)
		}
		require.True(t, slices.Equal(slices.DeleteFunc(original, func(group *groupCopy) bool { return slices.Contains(batch, group) }), queue))
	})
}

func TestStallTimeoutFollowsTheLatencyOfOtherSources(t *testing.T) {
	queue, source := newCopyQueue(), newSourceQueue()
	source.inFlightSize = minBatchCharge
	require.True(t, queue.isSlow(source, source.progressAt.Add(3*time.Second)))
	queue.meanLatency = 2 * time.Second
	require.False(t, queue.isSlow(source, source.progressAt.Add(3*time.Second)))
	queue.meanLatency = time.Minute
	require.True(t, queue.isSlow(source, source.progressAt.Add(6*time.Second)))
}

func TestLargeGroupAtTheUsualRateIsNoStall(t *testing.T) {
	queue, now := newCopyQueue(), time.Now()
	startCopy := func(blobSize int64) *copyBatch {
		queue.startAttempt(&pairCopy{layout: blob.Layout{Params: testParams, Size: blobSize}}, []committee.NodeID{"n0"}, false)
		return queue.takeCopies(now)[0]
	}
	for range 50 {
		batch := startCopy(50_000)
		now = now.Add(250 * time.Millisecond)
		queue.finishCopy(batch, 250*time.Millisecond, now)
	}
	small := startCopy(50_000)
	require.True(t, queue.isSlow(small.source, now.Add(3*time.Second)))
	large := startCopy(600_000)
	require.False(t, queue.isSlow(large.source, now.Add(3*time.Second)))
	require.True(t, queue.isSlow(large.source, now.Add(maxStallTimeout+time.Second)))
}

func TestPeersAreIdleWhileAtMostHalfAreSources(t *testing.T) {
	moved := committeetest.New(t, testParams, 6).AdvanceEpoch(
		committeetest.MoveShards("n4", 0, 1), committeetest.MoveShards("n5", 2, 3))
	hasIdlePeers := func(incomplete ...int) bool {
		advice := membership.Advice{Epoch: 2, IncompleteSlots: map[int]committee.ShardSet{0: committee.NewShardSet(incomplete...)}}
		return computeRoles(&membership.View{Committee: moved, Advice: advice}, "n4", nil).hasIdlePeers()
	}
	require.False(t, hasIdlePeers(0, 1, 2, 3))
	require.True(t, hasIdlePeers(0, 1, 2, 200), "advice is unsigned, and may name a shard that does not exist")
}
