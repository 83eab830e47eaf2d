package gateway

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/upload"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

func TestReadAheadFollowsTheClient(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency = 10 * time.Millisecond
		b := h.addBlob(47 << 20)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		abandoning := &testClient{expected: b.content, writeDelay: 100 * time.Millisecond}
		abandoning.readBlob(ctx, h, b.path)
		require.LessOrEqual(t, h.getFetchedBytes(), abandoning.receivedCount+4*testStripeSize)
		require.Zero(t, h.getMetric("stream_errors_total"))

		fast := &testClient{expected: b.content}
		fast.readBlob(t.Context(), h, b.path)
		require.True(t, fast.isComplete())
		require.LessOrEqual(t, fast.duration, 9*h.latency, "the read-ahead doubles with each round trip")
	})
}

func TestStreamWithoutProgressIsReset(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.beforeFetch = func(ctx context.Context, request download.Request) error {
			wait.Sleep(ctx, time.Duration(request.FirstStripe)*time.Hour)
			return ctx.Err()
		}
		b := h.addBlob(20 << 20)
		client := &testClient{expected: b.content}
		client.readBlob(t.Context(), h, b.path)
		require.True(t, client.isReset)
		require.Equal(t, fetch.StreamTimeout, client.duration)
		require.EqualValues(t, 1, h.getMetric("stream_errors_total"))
	})
}

func TestCachedStreamEndsAfterADeletionOrBlock(t *testing.T) {
	runInBubble(t, Config{CacheBytes: 64 << 20}, func(t *testing.T, h *harness) {
		deleted, blocked := h.addBlob(20<<20), h.addBlob(20<<20)
		for b, takeDown := range map[*testBlob]func(){
			&deleted: func() { _, _ = h.Delete(t.Context(), upload.Target{ID: deleted.id}) },
			&blocked: func() { h.editState(func() { h.blocked[blocked.id] = true }) },
		} {
			h.requireRead(*b)
			time.AfterFunc(30500*time.Millisecond, takeDown)
			client := &testClient{expected: b.content, writeDelay: time.Second}
			client.readBlob(t.Context(), h, b.path)
			require.True(t, client.isReset)
			require.Greater(t, client.duration, 30*time.Second)
			require.LessOrEqual(t, client.duration, 31*time.Second+fetch.MaxResultAge)
		}
	})
}

func TestStalledClientTimesOutAndHoldsUpNobody(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency = 10 * time.Millisecond
		b := h.addBlob(20 << 20)
		stalled := &testClient{expected: b.content, writeDelay: time.Hour}
		var waitGroup sync.WaitGroup
		waitGroup.Go(func() { stalled.readBlob(t.Context(), h, b.path) })
		startTime := time.Now()
		h.requireRead(b)
		require.Less(t, time.Since(startTime), 100*time.Millisecond)
		waitGroup.Wait()
		require.Equal(t, h.latency+clientTimeout+testStripeSize/minClientRate*time.Second, stalled.duration)
	})
}

// runBesideSmallReads starts a client every interval, and requires small reads to succeed within the budget meanwhile.
func runBesideSmallReads(t *testing.T, h *harness, count, size int, interval, writeDelay time.Duration) []*testClient {
	h.latency = time.Millisecond
	var clients []*testClient
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	for range count {
		b := h.addBlob(size)
		client := &testClient{expected: b.content, writeDelay: writeDelay}
		clients = append(clients, client)
		waitGroup.Go(func() { client.readBlob(t.Context(), h, b.path) })
		time.Sleep(interval)
		startTime := time.Now()
		h.requireRead(h.addBlob(1000))
		require.LessOrEqual(t, time.Since(startTime), fetch.ReadAheadTime)
		require.LessOrEqual(t, h.getMetric("read_memory_bytes"), float64(MinMemoryBytes))
	}
	return clients
}

func TestSlowClientsGiveUpMemoryAndStillFinish(t *testing.T) {
	for _, size := range []int{6 << 20, 17 << 20} {
		runInBubble(t, Config{MemoryBytes: MinMemoryBytes}, func(t *testing.T, h *harness) {
			clients := runBesideSmallReads(t, h, 30, size, 100*time.Millisecond, 700*time.Millisecond)
			require.Equal(t, len(clients), countComplete(clients))
			require.Equal(t, size <= fetch.MaxBufferedSize, h.getMetric("trimmed_responses_total") > 0, "a stream holds little")
		})
	}
}

func TestAbandonedSeekFetchesLittle(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		b := h.addBlob(40 << 20)
		client := &testClient{ctx: ctx, header: http.Header{}, writeDelay: time.Hour, deadlineTimer: time.AfterFunc(time.Hour, cancel)}
		defer client.deadlineTimer.Stop()
		require.PanicsWithValue(t, http.ErrAbortHandler, func() {
			h.gateway.ServeHTTP(client, newRequest(ctx, http.MethodGet, b.path, nil, "Range", "bytes=1048576-"))
		})
		require.Equal(t, http.StatusPartialContent, client.status)
		require.LessOrEqual(t, h.getFetchedBytes(), testStripeSize)
	})
}

func TestSlowViewersAreRefusedAtTheStartAndNeverCutOff(t *testing.T) {
	runInBubble(t, Config{MemoryBytes: MinMemoryBytes}, func(t *testing.T, h *harness) {
		const writeDelay = testStripeSize * time.Second / 30_000
		clients := runBesideSmallReads(t, h, 300, 11<<20, 20*time.Millisecond, writeDelay)
		for _, client := range clients {
			require.True(t, client.isComplete() || client.status == http.StatusServiceUnavailable)
		}
		require.InDelta(t, 200, countComplete(clients), 20)
		require.Less(t, h.getFetchedBytes(), countComplete(clients)*(11<<20)*102/100)
	})
}

func TestClientThatIsAheadMayPause(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		b := h.addBlob(40 << 20)
		client := &testClient{expected: b.content, pauseOffset: 20 << 20}
		client.readBlob(t.Context(), h, b.path)
		require.True(t, client.isComplete())
		require.Equal(t, pauseDuration, client.duration)
	})
}

func TestSlowDownloadsFetchLittleAheadAndBehindOtherReads(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		const downloadCount = 100
		var readClassCount atomic.Int32
		h.latency, h.beforeFetch = time.Millisecond, func(_ context.Context, request download.Request) error {
			if request.Class == rpc.ClassRead && request.StripeCount > 0 {
				readClassCount.Add(1)
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		clients := make([]testClient, downloadCount)
		var waitGroup sync.WaitGroup
		for index := range clients {
			b := h.addBlob(12 << 20)
			clients[index] = testClient{expected: b.content, writeDelay: time.Second}
			waitGroup.Go(func() { clients[index].readBlob(ctx, h, b.path) })
		}
		waitGroup.Wait()
		require.EqualValues(t, downloadCount, readClassCount.Load())
		require.Equal(t, downloadCount*10*testStripeSize, h.getFetchedBytes(), "9 are sent, and one is being sent")
	})
}

func TestStreamsKeepTheirRateBehindOtherReadsAtTheNodes(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		const nodeWait, writeDelay, stripeCount = 40 * time.Millisecond, 100 * time.Millisecond, 48
		h.bytesPerSecond, h.beforeFetch = 1e10, func(ctx context.Context, request download.Request) error {
			if request.Class == rpc.ClassStream {
				wait.Sleep(ctx, nodeWait)
			}
			return nil
		}
		var waitGroup sync.WaitGroup
		for range 50 {
			b := h.addBlob(stripeCount * testStripeSize)
			waitGroup.Go(func() {
				client := testClient{expected: b.content, writeDelay: writeDelay}
				client.readBlob(t.Context(), h, b.path)
				assert.True(t, client.isComplete())
				assert.Less(t, client.duration, stripeCount*writeDelay*11/10)
			})
		}
		waitGroup.Wait()
	})
}
