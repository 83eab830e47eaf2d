package gateway

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/upload"
)

func TestConcurrentReadsShareEachStripe(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency = 10 * time.Millisecond
		b := h.addBlob(10 << 20)
		clients := make([]testClient, 50)
		var waitGroup sync.WaitGroup
		for index := range clients {
			clients[index].expected = b.content
			waitGroup.Go(func() { clients[index].readBlob(t.Context(), h, b.path) })
		}
		time.Sleep(time.Millisecond)
		require.Equal(t, http.StatusPartialContent, h.sendGet(b.path, "Range", "bytes=300000-900000").Code)
		waitGroup.Wait()
		for index := range clients {
			require.True(t, clients[index].isComplete())
		}
		require.Equal(t, len(b.content), h.getFetchedBytes())
		require.Equal(t, "MISS", h.requireRead(b))
		require.Equal(t, 2*len(b.content), h.getFetchedBytes(), "a delivered result is not kept without a cache")
	})
}

func TestRetriesCostTheNodesOneRead(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.bytesPerSecond = 1 << 20
		b := h.addBlob(6 << 20)
		for range 26 {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			client := &testClient{expected: b.content}
			client.readBlob(ctx, h, b.path)
			cancel()
			require.Equal(t, statusClientClosed, client.status)
		}
		time.Sleep(2 * time.Second) // The fetches end while nobody waits.
		h.requireRead(b)
		require.Equal(t, len(b.content), h.getFetchedBytes())
	})
}

func TestReadWithoutProgressIsRefusedAndItsFetchEnds(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency = time.Hour
		startTime := time.Now()
		requireError(t, h.sendGet(h.addBlob(1).path), 503, "unavailable")
		require.Equal(t, fetch.FirstByteTimeout, time.Since(startTime))
	})
}

func TestStripesOfAnotherReadDoNotPostponeARefusal(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.bytesPerSecond = 512 << 10
		b := h.addBlob(1 << 20)
		var waitGroup sync.WaitGroup
		defer waitGroup.Wait()
		waitGroup.Go(func() { h.sendGet(b.path) })
		time.Sleep(time.Millisecond)
		startTime := time.Now()
		requireError(t, h.sendGet(b.path, "Range", "bytes=1000000-1000001"), 503, "unavailable")
		require.Equal(t, fetch.FirstByteTimeout, time.Since(startTime))
	})
}

func TestJoinedFetchCannotHideABlobThatWasJustCertified(t *testing.T) {
	for _, cacheBytes := range []int64{0, 1 << 20} {
		runInBubble(t, Config{CacheBytes: cacheBytes}, func(t *testing.T, h *harness) {
			h.latency = 100 * time.Millisecond
			b := h.addBlob(1000)
			record := h.records[b.id]
			delete(h.records, b.id)
			var waitGroup sync.WaitGroup
			waitGroup.Go(func() { h.sendGet(b.path) })
			waitGroup.Go(func() { h.sendRequest(http.MethodHead, b.path, nil) })
			time.Sleep(50 * time.Millisecond)
			h.editState(func() { h.records[b.id] = record }) // as if through another gateway
			var headStatus int
			waitGroup.Go(func() { headStatus = h.sendRequest(http.MethodHead, b.path, nil).Code })
			h.requireRead(b)
			waitGroup.Wait()
			require.Equal(t, http.StatusOK, headStatus)
		})
	}
}

func TestPollersOfAnAbsentBlobShareLookups(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency = 100 * time.Millisecond
		statuses := make([]int, 200)
		var waitGroup sync.WaitGroup
		for index := range statuses {
			waitGroup.Go(func() { statuses[index] = h.sendGet("/v1/blobs/" + blob.ID{}.String()).Code })
			time.Sleep(1001 * time.Microsecond)
		}
		waitGroup.Wait()
		for _, status := range statuses {
			require.Equal(t, http.StatusNotFound, status)
		}
		require.LessOrEqual(t, h.getCallCount(), 4)
	})
}

func TestCacheHonoursDeletionsAndBlocksFromElsewhere(t *testing.T) {
	runInBubble(t, Config{CacheBytes: 64 << 20}, func(t *testing.T, h *harness) {
		h.latency = 10 * time.Millisecond
		hot, idle := h.addBlob(1<<20), h.addBlob(1<<20)
		h.requireRead(hot)
		h.requireRead(idle)
		for range 100 {
			time.Sleep(time.Second)
			startTime := time.Now()
			require.Equal(t, "HIT", h.requireRead(hot))
			require.Zero(t, time.Since(startTime), "revalidation runs in the background")
		}
		require.Equal(t, "HIT", h.requireRead(idle))
		require.Equal(t, 2<<20, h.getFetchedBytes())

		h.editState(func() { h.blocked[idle.id] = true })
		requireError(t, h.sendGet(idle.path), 451, "blocked")
		_, err := h.Delete(t.Context(), upload.Target{ID: hot.id})
		require.NoError(t, err)
		time.Sleep(fetch.MaxResultAge)
		requireError(t, h.sendGet(hot.path), 404, "not_found")
	})
}

// Bug 6340.
func TestRevalidationsOfEquallyOldResultsAreSpread(t *testing.T) {
	runInBubble(t, Config{CacheBytes: 64 << 20}, func(t *testing.T, h *harness) {
		blobs := make([]testBlob, 200)
		for index := range blobs {
			blobs[index] = h.addBlob(100 + index)
			h.requireRead(blobs[index])
		}
		time.Sleep(fetch.RevalidationAge)
		for range fetch.MaxRevalidationDelay / time.Second {
			time.Sleep(time.Second)
			previousCount := h.getCallCount()
			for _, b := range blobs {
				h.requireRead(b)
			}
			synctest.Wait()
			require.Less(t, h.getCallCount()-previousCount, len(blobs)/2)
		}
		require.Equal(t, 2*len(blobs), h.getCallCount())
	})
}

func TestUncheckedRecordIsNotServedFromTheCache(t *testing.T) {
	runInBubble(t, Config{CacheBytes: 1 << 20}, func(t *testing.T, h *harness) {
		b := h.addBlob(100)
		h.requireRead(b)
		h.editState(func() {
			h.beforeFetch = func(context.Context, download.Request) error { return download.ErrUnavailable }
		})
		time.Sleep(fetch.MaxResultAge - time.Second)
		h.requireRead(b)
		time.Sleep(time.Second)
		requireError(t, h.sendGet(b.path), 503, "unavailable")
	})
}

func TestStreamLargerThanTheCacheDoesNotEnterIt(t *testing.T) {
	runInBubble(t, Config{CacheBytes: 8 << 20}, func(t *testing.T, h *harness) {
		small := h.addBlob(1 << 20)
		h.requireRead(small)
		h.requireRead(h.addBlob(2 * fetch.MaxBufferedSize))
		require.Equal(t, "HIT", h.requireRead(small))
	})
}

func TestFetchThatRacesADeletionIsNotCached(t *testing.T) {
	runInBubble(t, Config{CacheBytes: 1 << 20}, func(t *testing.T, h *harness) {
		h.latency = 100 * time.Millisecond
		b := h.addBlob(100)
		go h.sendGet(b.path)
		time.Sleep(50 * time.Millisecond)
		require.Equal(t, 204, h.sendAuthorized(http.MethodDelete, b.path, nil).Code)
		time.Sleep(time.Second)
		requireError(t, h.sendGet(b.path), 404, "not_found")
	})
}

func TestCacheAdmitsAtOnceAndSurvivesAScan(t *testing.T) {
	runInBubble(t, Config{CacheBytes: 32 << 20}, func(t *testing.T, h *harness) {
		scan := func() {
			for range 100 {
				h.requireRead(h.addBlob(1 << 20))
			}
			h.requireRead(h.addBlob(47 << 20))
		}
		scan()
		var hotBlobs []testBlob
		for range 20 {
			b := h.addBlob(1 << 20)
			require.Equal(t, "MISS", h.requireRead(b))
			require.Equal(t, "HIT", h.requireRead(b))
			hotBlobs = append(hotBlobs, b)
		}
		scan()
		clip := h.addBlob(30 << 20)
		for range 5 {
			h.requireRead(clip)
		}
		for _, b := range hotBlobs {
			require.Equal(t, "HIT", h.requireRead(b))
		}
	})
}

func TestRangeThatJoinedAFetchBeforeItShrankGetsItsContent(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency = 10 * time.Millisecond
		b := h.addBlob(2 * fetch.MaxBufferedSize)
		var waitGroup sync.WaitGroup
		defer waitGroup.Wait()
		waitGroup.Go(func() { h.requireRead(b) })
		time.Sleep(time.Millisecond)
		require.True(t, bytes.Equal(b.content[600_000:900_001], h.sendGet(b.path, "Range", "bytes=600000-900000").Body.Bytes()))
	})
}
