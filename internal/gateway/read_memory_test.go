package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startPausedViewers starts a read of each path whose client accepts nothing, until stop.
func startPausedViewers(h *harness, paths []string) (clients []*testClient, stop func()) {
	return startPausedViewersAt(h, paths, 1)
}

// startPausedViewersAt is startPausedViewers from addressCount addresses in turn.
func startPausedViewersAt(h *harness, paths []string, addressCount int) (clients []*testClient, stop func()) {
	ctx, cancel := context.WithCancel(h.t.Context())
	var waitGroup sync.WaitGroup
	for index, path := range paths {
		client := &testClient{writeDelay: time.Hour, address: fmt.Sprintf("[2001:db8:%x::1]:1", index%addressCount)}
		clients = append(clients, client)
		waitGroup.Go(func() { client.readBlob(ctx, h, path) })
		time.Sleep(time.Millisecond)
	}
	return clients, func() {
		cancel()
		waitGroup.Wait()
	}
}

func TestPausedViewersGiveUpStripesThatTheCacheEvicts(t *testing.T) {
	const viewerCount, cacheSize = 300, 96 << 20
	runInBubble(t, Config{MemoryBytes: MinMemoryBytes, CacheBytes: cacheSize}, func(t *testing.T, h *harness) {
		var paths []string
		for range viewerCount {
			paths = append(paths, h.addBlob(testStripeSize).path)
		}
		_, stop := startPausedViewers(h, paths)
		defer stop()
		for range 2 * cacheSize >> 20 {
			b := h.addBlob(1 << 20)
			h.requireRead(b)
			h.requireRead(b)
			time.Sleep(50 * time.Millisecond)
		}
		require.Less(t, h.getMetric("read_memory_bytes"), 0.55*MinMemoryBytes)
	})
}

func TestCacheHitsAreRefusedBeforeAStreamRunsOutOfMemory(t *testing.T) {
	runInBubble(t, Config{MemoryBytes: MinMemoryBytes, CacheBytes: 8 << 20}, func(t *testing.T, h *harness) {
		popular, streamed := h.addBlob(testStripeSize), h.addBlob(30<<20)
		h.requireRead(popular)
		stream := &testClient{expected: streamed.content, writeDelay: 200 * time.Millisecond}
		var waitGroup sync.WaitGroup
		waitGroup.Go(func() { stream.readBlob(t.Context(), h, streamed.path) })
		viewers, stop := startPausedViewersAt(h, slices.Repeat([]string{popular.path}, 3500), 3500)
		waitGroup.Wait()
		stop()
		require.True(t, stream.isComplete())
		require.Equal(t, http.StatusOK, viewers[3000].status)
		require.Equal(t, http.StatusServiceUnavailable, viewers[len(viewers)-1].status)
	})
}
