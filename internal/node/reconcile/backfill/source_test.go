package backfill

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/wire"
)

// startStream queues a pair of blobSize bytes in each of states at n0, and returns their running stream.
func startStream(queue *pairQueue, blobSize int64, states ...pairState) (*source, *stream) {
	var pairs []*missingPair
	for _, state := range states {
		pairs = append(pairs, &missingPair{layout: blob.Layout{Params: testParams, Size: blobSize}, state: state})
	}
	queue.pushPairs(pairs, []committee.NodeID{"n0"}, false)
	from := queue.sources["n0"]
	from.running = nil
	return from, queue.takeStreams(from)[0]
}

func TestLateSourceWithSlowLinkLosesItsQueueAndItsFirstAttempts(t *testing.T) {
	queue, now := newPairQueue(), time.Now()
	queue.awaitsSlowLinks = true
	from, running := startStream(queue, 60_000, stateUntried, stateFailed, stateUntried)
	first := queue.takeCall(t.Context(), from, running, now)
	retry := queue.takeCall(t.Context(), from, running, now)

	queue.setLinkRates(from, 600_000, 6_000_000)
	require.Empty(t, queue.takeRepairBatch(), "the source is in time")
	from.isLate = true
	queue.setLinkRates(from, 5_000_000, 6_000_000)
	require.Empty(t, queue.takeRepairBatch(), "the source is no slower than the others")
	queue.setLinkRates(from, 600_000, 6_000_000)
	queue.cancelSlowCalls(now)
	require.NoError(t, first.ctx.Err(), "the source still has a queue")
	require.Len(t, queue.takeRepairBatch(), 1)
	queue.cancelSlowCalls(now)
	require.ErrorIs(t, context.Cause(first.ctx), errSourceSlow)
	require.NoError(t, retry.ctx.Err())
	queue.cancelSlowCalls(now.Add(time.Minute))
	require.ErrorIs(t, context.Cause(retry.ctx), errSourceSilent)
}

func TestCallsCoverEachGroupOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		queue, now := newPairQueue(), time.Now()
		pairCount := rapid.IntRange(1, 200).Draw(t, "pairCount")
		from, running := startStream(
			queue,
			rapid.Int64Range(0, 20<<20).Draw(t, "blobSize"),
			make([]pairState, pairCount)...)
		var expected, actual []queuedGroup
		for _, pair := range running.pairs {
			for group := range pair.layout.GetGroupCount() {
				expected = append(expected, queuedGroup{pair, group})
			}
		}
		for call := (*copyCall)(nil); ; queue.releaseCall(from, call, call.size, now) {
			if call = queue.takeCall(t.Context(), from, running, now); call == nil {
				break
			}
			require.LessOrEqual(t, len(call.items), wire.MaxGroupItems)
			require.Less(t, call.size-call.items[len(call.items)-1].getSize(), maxCallSize)
			for _, item := range call.items {
				actual = append(actual, queuedGroup{item.pair, item.group})
			}
		}
		require.True(t, slices.Equal(expected, actual))
	})
}

func TestReceiverWithSlowLinkRecognisesASlowSource(t *testing.T) {
	queue, slow, fast := newPairQueue(), newSource("slow"), newSource("fast")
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
		var queue []queuedGroup
		for _, shard := range rapid.SliceOfN(rapid.IntRange(0, 2), 1, 400).Draw(t, "shards") {
			layout := blob.Layout{Params: testParams, Size: rapid.Int64Range(1, 50_000).Draw(t, "size")}
			queue = append(
				queue,
				queuedGroup{pair: &missingPair{slot: assignment.Slot{Partition: 0, Shard: shard}, layout: layout}},
			)
		}
		original, maxSize := slices.Clone(queue), rapid.IntRange(1, 4<<20).Draw(t, "maxSize")
		batch, size := takeBatch(&queue, maxSize), 0
		for _, group := range batch {
			size += group.getSize()
		}
		require.Same(t, original[0].pair, batch[0].pair)
		require.LessOrEqual(t, len(batch), wire.MaxGroupItems)
		require.Less(t, size-batch[len(batch)-1].getSize(), maxSize)
		for _, group := range batch {
			require.Equal(t, original[0].pair.slot, group.pair.slot)
		}
		require.True(
			t,
			slices.Equal(
				slices.DeleteFunc(original, func(group queuedGroup) bool { return slices.Contains(batch, group) }),
				queue,
			),
		)
	})
}

func TestSourceIsJudgedByItsBytesAndNotByItsReplies(t *testing.T) {
	queue := newPairQueue()
	from, running := startStream(queue, 20<<20, stateUntried)
	isSlowAt := func(bytesPerSecond int64) bool {
		from.receivedBytes.Add(bytesPerSecond * int64(rateWindow/time.Second))
		queue.measureRates(rateWindow)
		return from.isSlow()
	}
	require.False(t, isSlowAt(0), "no call is in flight")
	queue.takeCall(t.Context(), from, running, time.Now())
	require.True(t, isSlowAt(0))
	for range 10 {
		require.False(t, isSlowAt(100_000), "one group may take many windows")
	}
	require.True(t, isSlowAt(5000))
	require.False(t, isSlowAt(50_000))
}

func TestOnlySourceThatSendsInRareBurstsIsSlow(t *testing.T) {
	for burstPeriod, isSlow := range map[int]bool{1: false, 2: false, 3: true, 5: true} {
		queue := newPairQueue()
		from, running := startStream(queue, 20<<20, stateUntried)
		queue.takeCall(t.Context(), from, running, time.Now())
		for tick := range 100 {
			if tick%burstPeriod == 0 {
				from.receivedBytes.Add(1 << 20)
			}
			queue.measureRates(tickInterval)
		}
		require.Equal(t, isSlow, from.isSlow(), "a burst in one tick of %d", burstPeriod)
	}
}

func TestStreamContinuesWithTheNextSlotInAnotherCall(t *testing.T) {
	queue, now := newPairQueue(), time.Now()
	from, running := startStream(queue, 100, stateUntried, stateUntried)
	next := &missingPair{slot: assignment.Slot{Shard: 1}, layout: blob.Layout{Params: testParams, Size: 100}}
	queue.pushPairs([]*missingPair{next}, []committee.NodeID{from.node}, false)

	require.Len(t, queue.takeCall(t.Context(), from, running, now).items, 2)
	require.Same(t, next, queue.takeCall(t.Context(), from, running, now).items[0].pair)
	require.Empty(t, from.waiting)
	require.Nil(t, queue.takeCall(t.Context(), from, running, now))
}

func TestWindowCoversThePathAndAShortQueue(t *testing.T) {
	const bytesPerSecond = 100 << 20
	for _, roundTrip := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
		queue, now := newPairQueue(), time.Now()
		from, _ := startStream(queue, 100, stateUntried)
		getLatency := func() time.Duration { return time.Duration(from.window) * time.Second / bytesPerSecond }
		for range 1000 {
			queue.releaseCall(from, &copyCall{startedAt: now}, minWindow, now.Add(max(roundTrip, getLatency())))
		}
		require.Greater(t, getLatency(), roundTrip)
		require.Less(t, getLatency(), roundTrip+2*maxQueueDelay)
	}
}
