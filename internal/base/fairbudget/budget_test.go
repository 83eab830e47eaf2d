package fairbudget

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func acquireAll(b *Budget[string], key string) (size int64) {
	for b.TryAcquire(key, 1) {
		size++
	}
	return size
}

// startWaiters queues one waiter for each key, in order. The result receives the key of each one that is admitted.
func startWaiters(ctx context.Context, b *Budget[string], size int64, keys ...string) <-chan string {
	admitted := make(chan string, len(keys))
	for _, key := range keys {
		go func() {
			if b.Acquire(ctx, key, size) {
				admitted <- key
			}
		}()
		synctest.Wait()
	}
	return admitted
}

func TestKeyLeavesRoomForOthers(t *testing.T) {
	for ratio, expected := range map[int64][]int64{0: {32, 16}, 7: {56, 7}} {
		b := &Budget[string]{Capacity: 64, ShareRatio: ratio}
		require.False(t, b.TryAcquire("oversized", 65))
		require.Equal(t, expected, []int64{acquireAll(b, "first"), acquireAll(b, "second")})
	}
}

func TestWaitingKeysAreServedRoundRobin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, holder := &Budget[string]{Capacity: 1}, "holder"
		require.True(t, b.TryAcquire(holder, 1))
		admitted := startWaiters(t.Context(), b, 1, "heavy", "heavy", "heavy", "light")
		for _, expected := range []string{"heavy", "light", "heavy", "heavy"} {
			b.Release(holder, 1)
			holder = <-admitted
			require.Equal(t, expected, holder)
		}
		b.Release(holder, 1)
		require.Empty(t, b.sizes)
		require.Empty(t, b.queues)
	})
}

func TestCancelledWaiterUnblocksASmallerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &Budget[string]{Capacity: 4}
		ctx, cancel := context.WithCancel(t.Context())
		large, small := startWaiters(ctx, b, 5, "key"), startWaiters(t.Context(), b, 1, "key")
		require.Empty(t, small)
		cancel()
		require.Equal(t, "key", <-small)
		require.Empty(t, large)
	})
}

func TestSurplusAdmitsWaitersBeyondTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		surplus := make(chan int)
		defer close(surplus)
		admitted := startWaiters(t.Context(), &Budget[string]{WaitForSurplus: func() int { return <-surplus }}, 1, "a", "b", "c")
		for _, step := range []struct{ surplus, expectedCount int }{{0, 0}, {2, 2}, {2, 3}} {
			surplus <- step.surplus
			synctest.Wait()
			require.Len(t, admitted, step.expectedCount)
		}
	})
}
