package gateway

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/download"
)

func (h *harness) getQueueLength() int {
	s := h.gateway.fetcher
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.admission.getQueueLength()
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
		require.Equal(t, overloadQueueLength, h.getQueueLength())

		waitGroup.Go(func() { h.requireRead(running) })
		require.Equal(t, "HIT", h.requireRead(cached))
		startTime := time.Now()
		requireError(t, h.sendGet(cold.path), http.StatusServiceUnavailable, "overloaded")
		require.Equal(t, overloadQueueTimeout, time.Since(startTime))
	})
}

func TestQueueLimitEndsWithTheOverload(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency, h.bytesPerSecond = 2*time.Millisecond, loadCapacity*loadBlobSize
		h.runLoad(8, time.Second)
		time.Sleep(overloadDuration + dispatchInterval)
		shedder, cold := &h.gateway.fetcher.shedder, h.addBlob(1000)
		for range 10 * overloadQueueLength {
			require.False(t, shedder.shouldRefuse(cold.id))
		}
	})
}

func TestFetchesInOverloadAreMarkedForTheDownloader(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency, h.bytesPerSecond = 2*time.Millisecond, loadCapacity*loadBlobSize
		var markedCount atomic.Int32
		h.beforeFetch = func(_ context.Context, request download.Request) error {
			if request.IsOverloaded {
				markedCount.Add(1)
			}
			return nil
		}
		h.runLoad(0.9, time.Second)
		require.Zero(t, markedCount.Load())
		h.runLoad(4, 2*time.Second)
		require.Greater(t, int(markedCount.Load()), loadCapacity/2)
	})
}

func TestReadWithoutProgressIsRefusedSoonerInOverload(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency = time.Hour
		stuck := h.addBlob(1000)
		var waitGroup sync.WaitGroup
		defer waitGroup.Wait()
		waitGroup.Go(func() { h.sendGet(stuck.path) })
		time.Sleep(time.Millisecond)
		waitGroup.Go(func() { h.runLoad(1, time.Second) })
		time.Sleep(700 * time.Millisecond)
		startTime := time.Now()
		requireError(t, h.sendGet(stuck.path), http.StatusServiceUnavailable, "unavailable")
		require.Equal(t, overloadTimeoutFactor*targetDelay, time.Since(startTime))
	})
}
