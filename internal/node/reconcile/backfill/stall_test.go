package backfill

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/membership"
)

func TestCallWhoseBytesArriveSlowlyIsNotCancelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerTick = int(10_000 * tickInterval / time.Second)
		queue := newPairQueue()
		from, running := startStream(queue, 20<<20, stateUntried)
		call := queue.takeCall(t.Context(), from, running, time.Now())
		for receivedSize := 0; receivedSize < call.size; receivedSize += bytesPerTick {
			time.Sleep(tickInterval)
			from.receivedBytes.Add(int64(bytesPerTick))
			queue.measureRates(tickInterval)
			queue.bypassStalledSources(&membership.RoutingState{}, time.Now())
			queue.cancelSlowCalls(time.Now())
			require.NoError(t, context.Cause(call.ctx), "after %d of %d bytes", receivedSize, call.size)
		}
	})
}

// advanceTicks runs the ticks of duration. receive, unless nil, precedes each.
func advanceTicks(queue *pairQueue, duration time.Duration, receive func()) {
	for range duration / tickInterval {
		time.Sleep(tickInterval)
		if receive != nil {
			receive()
		}
		queue.measureRates(tickInterval)
		queue.bypassStalledSources(&membership.RoutingState{}, time.Now())
		queue.cancelSlowCalls(time.Now())
	}
}

func TestStalledSourceLosesItsQueueUntilItDelivers(t *testing.T) {
	for name, bytesPerTick := range map[string]int64{"silent": 0, "one byte per tick": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const pairCount = 10
				queue := newPairQueue()
				from, running := startStream(queue, 60_000, make([]pairState, pairCount)...)
				call := queue.takeCall(t.Context(), from, running, time.Now())
				receive := func() { from.receivedBytes.Add(bytesPerTick) }
				advanceTicks(queue, stallTimeout, receive)
				require.Empty(t, queue.repairs)
				advanceTicks(queue, time.Second, receive)
				require.Len(t, queue.repairs, pairCount-1)
				require.NoError(t, call.ctx.Err(), "its pair would only wait for the other repairs")

				queue.recordDelivery(from, time.Now())
				require.Empty(t, queue.repairs)
				require.Len(t, from.waiting[0].pairs, pairCount-1)
			})
		})
	}
}

func TestSourceThatWaitsForTheReceiversDownlinkIsNotStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerTick = 1000
		queue := newPairQueue()
		from, running := startStream(queue, 60_000, stateUntried, stateUntried)
		queue.takeCall(t.Context(), from, running, time.Now())
		other := newSource("n1")
		other.calls[&copyCall{}], other.inFlightSize, queue.sources[other.node] = true, 1<<20, other
		receive := func() { other.receivedBytes.Add(bytesPerTick) }
		advanceTicks(queue, (1<<20)/bytesPerTick*tickInterval, receive)
		require.Empty(t, queue.repairs)
		advanceTicks(queue, 2*stallTimeout, receive)
		require.Len(t, queue.repairs, 1, "the other source has delivered more than is in flight")
	})
}

func TestSourceThatWaitsBehindRepairsIsNotStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newPairQueue()
		from, running := startStream(queue, 60_000, stateUntried, stateUntried)
		queue.takeCall(t.Context(), from, running, time.Now())
		queue.repairCount = 1
		advanceTicks(queue, busyTimeoutRatio/2*stallTimeout, nil)
		require.Empty(t, queue.repairs)
		queue.repairCount = 0
		advanceTicks(queue, stallTimeout/2+time.Second, nil)
		require.NotEmpty(t, queue.repairs, "the repairs have ended")
	})
}
