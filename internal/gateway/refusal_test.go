package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

func TestReadOverASlowLinkIsRefusedInTimeAndItsRetriesFinishIt(t *testing.T) {
	const maxRetryDelay = 8 * time.Second
	for _, cacheSize := range []int64{0, 64 << 20} {
		runInBubble(t, Config{CacheBytes: cacheSize}, func(t *testing.T, h *harness) {
			h.bytesPerSecond = 500_000
			b := h.addBlob(fetch.MaxBufferedSize)
			for range 3 {
				startTime := time.Now()
				requireError(t, h.sendGet(b.path), http.StatusServiceUnavailable, "overloaded")
				require.Equal(t, fetch.FirstByteTimeout, time.Since(startTime))
				time.Sleep(maxRetryDelay)
			}
			h.requireRead(b)
			require.Equal(t, len(b.content), h.getFetchedBytes())
		})
	}
}
