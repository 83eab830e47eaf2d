package gateway

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

const (
	loadBlobSize = 64 << 10
	// loadCapacity is in reads per second.
	loadCapacity = 500
)

// runLoad starts cold reads at a multiple of loadCapacity, and returns them once all have ended.
func (h *harness) runLoad(load float64, duration time.Duration) []*testClient {
	var clients []*testClient
	var waitGroup sync.WaitGroup
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Duration(1e9 / load / loadCapacity)) {
		b := h.addBlob(loadBlobSize)
		client := &testClient{expected: b.content}
		clients = append(clients, client)
		waitGroup.Go(func() { client.readBlob(h.t.Context(), h, b.path) })
	}
	waitGroup.Wait()
	return clients
}

func countComplete(clients []*testClient) (count int) {
	for _, client := range clients {
		if client.isComplete() {
			count++
		}
	}
	return count
}

func TestOverloadIsRefusedWithoutWasteOrLastingState(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency, h.bytesPerSecond = 2*time.Millisecond, loadCapacity*loadBlobSize
		clients := h.runLoad(4, 4*time.Second)
		retryAfterValues := map[string]bool{}
		for _, client := range clients {
			require.Less(t, client.duration, time.Second)
			if !client.isComplete() {
				require.Equal(t, http.StatusServiceUnavailable, client.status)
				retryAfterValues[client.header.Get("Retry-After")] = true
			}
		}
		require.Equal(t, map[string]bool{"1": true, "2": true, "3": true}, retryAfterValues)
		require.GreaterOrEqual(t, countComplete(clients), 4*loadCapacity)
		require.Equal(t, countComplete(clients)*loadBlobSize, h.getFetchedBytes(), "nodes never work on a refused read")

		clients = h.runLoad(0.9, time.Second)
		require.Equal(t, len(clients), countComplete(clients))
	})
}

func TestBurstOnAnIdleGatewayIsNotRefused(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency, h.bytesPerSecond = 10*time.Millisecond, loadCapacity*loadBlobSize
		clients := h.runLoad(500, time.Millisecond)
		require.Len(t, clients, 250)
		require.Equal(t, len(clients), countComplete(clients))
	})
}

func TestLatencyThatIsNotAQueueDoesNotCloseTheWindow(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency, h.bytesPerSecond = admission.TargetDelay+50*time.Millisecond, loadCapacity*loadBlobSize
		clients := h.runLoad(0.5, 10*time.Second)
		t.Logf("%d of %d reads succeeded", countComplete(clients), len(clients))
		secondHalf := clients[len(clients)/2:]
		require.Equal(t, len(secondHalf), countComplete(secondHalf))

		// The latency is forgotten, or it would lengthen the queue of an overload.
		h.editState(func() { h.latency = time.Millisecond })
		h.runLoad(0.5, 2*time.Second)
		for _, client := range h.runLoad(2, 2*time.Second)[loadCapacity*3:] {
			require.Less(t, client.duration, 2*admission.TargetDelay)
		}
	})
}

func TestQuickFetchesDoNotCloseTheWindowToSlowOnes(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency = time.Millisecond
		h.beforeFetch = func(ctx context.Context, request download.Request) error {
			if request.ID[0] >= 32 {
				wait.Sleep(ctx, admission.TargetDelay-10*time.Millisecond+time.Duration(request.ID[1])*time.Millisecond/2)
			}
			return nil
		}
		clients := h.runLoad(0.5, 10*time.Second)
		secondHalf := clients[len(clients)/2:]
		require.Equal(t, len(secondHalf), countComplete(secondHalf))
	})
}

func TestPauseLeavesNoLongQueueInOverload(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency, h.bytesPerSecond = 2*time.Millisecond, loadCapacity*loadBlobSize
		time.AfterFunc(time.Second, func() { h.editState(func() { h.linkIdleTime = time.Now().Add(600 * time.Millisecond) }) })
		clients := h.runLoad(2, 10*time.Second)
		for _, client := range clients[len(clients)*8/10:] {
			require.Less(t, client.duration, 2*admission.TargetDelay)
		}
	})
}

func TestQueueOfOtherGatewaysDoesNotOpenTheWindow(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		const otherQueueDelay = 400 * time.Millisecond
		h.bytesPerSecond = loadCapacity * loadBlobSize
		var waitGroup sync.WaitGroup
		defer waitGroup.Wait()
		waitGroup.Go(func() {
			for range 6000 {
				h.editState(func() { h.linkIdleTime = time.Now().Add(otherQueueDelay) })
				time.Sleep(time.Millisecond)
			}
		})
		clients := h.runLoad(0.2, 5*time.Second)
		secondHalf := clients[len(clients)/2:]
		require.Less(t, countComplete(secondHalf), 25, "four fetches at a time would complete 25 reads in 2.5 s")
	})
}

func TestCacheHitsAreServedDuringOverload(t *testing.T) {
	runInBubble(t, Config{CacheBytes: 8 << 20}, func(t *testing.T, h *harness) {
		h.bytesPerSecond = loadCapacity * loadBlobSize
		hot := h.addBlob(1 << 20)
		h.requireRead(hot)
		h.requireRead(hot)
		time.Sleep(fetch.MaxResultAge)
		var waitGroup sync.WaitGroup
		defer waitGroup.Wait()
		waitGroup.Go(func() { h.runLoad(3, 2*time.Second) })
		for range 4 {
			time.Sleep(500 * time.Millisecond)
			require.Equal(t, "HIT", h.requireRead(hot))
		}
	})
}

func TestFullQueueRefusesOnlyReadsThatNeedANewFetch(t *testing.T) {
	runInBubble(t, Config{CacheBytes: 64 << 20}, func(t *testing.T, h *harness) {
		h.latency = 10 * time.Millisecond
		cached, running, cold := h.addBlob(1000), h.addBlob(1000), h.addBlob(1000)
		h.requireRead(cached)
		h.editState(func() { h.latency = 700 * time.Millisecond })
		var waitGroup sync.WaitGroup
		defer waitGroup.Wait()
		waitGroup.Go(func() { h.requireRead(running) })
		time.Sleep(time.Millisecond)
		waitGroup.Go(func() { h.runLoad(20, 650*time.Millisecond) })
		time.Sleep(600 * time.Millisecond)

		waitGroup.Go(func() { h.requireRead(running) })
		require.Equal(t, "HIT", h.requireRead(cached))
		startTime := time.Now()
		requireError(t, h.sendGet(cold.path), http.StatusServiceUnavailable, "overloaded")
		require.LessOrEqual(t, time.Since(startTime), admission.OverloadTimeout)
	})
}

func TestStuckFetchesDoNotKeepHealthyReadsOut(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		const stuckMark = "stuck"
		h.beforeFetch = func(ctx context.Context, request download.Request) error {
			if string(request.ID[:len(stuckMark)]) == stuckMark {
				wait.Sleep(ctx, time.Hour)
				return ctx.Err()
			}
			return nil
		}
		h.latency = 2 * time.Millisecond
		var waitGroup sync.WaitGroup
		defer waitGroup.Wait()
		waitGroup.Go(func() {
			for index := range 50 {
				id := blob.ID{31: byte(index)}
				copy(id[:], stuckMark)
				waitGroup.Go(func() { h.sendGet("/v1/blobs/" + id.String()) })
				time.Sleep(100 * time.Millisecond)
			}
		})
		time.Sleep(350 * time.Millisecond)
		clients := h.runLoad(0.2, 4*time.Second)
		require.Equal(t, len(clients), countComplete(clients))
	})
}

func TestRecordWithoutStripesDoesNotPostponeTheRefusal(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency, h.bytesPerSecond = 700*time.Millisecond, 1
		startTime := time.Now()
		requireError(t, h.sendGet(h.addBlob(loadBlobSize).path), http.StatusServiceUnavailable, "unavailable")
		require.Equal(t, fetch.FirstByteTimeout, time.Since(startTime))
	})
}
