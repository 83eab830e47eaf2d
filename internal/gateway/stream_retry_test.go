package gateway

import (
	"bytes"
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

// failLaterStripes makes every fetch behind the first stripe that starts within duration fail after failureDelay.
func (h *harness) failLaterStripes(duration, failureDelay time.Duration) (failureCount *atomic.Int64) {
	failureCount, startTime := new(atomic.Int64), time.Now()
	h.beforeFetch = func(ctx context.Context, request download.Request) error {
		if request.FirstStripe == 0 || time.Since(startTime) >= duration {
			return nil
		}
		failureCount.Add(1)
		wait.Sleep(ctx, failureDelay)
		return download.ErrUnavailable
	}
	return failureCount
}

func TestStreamRepeatsFailedFetchesUntilItsTimeout(t *testing.T) {
	for _, failureDelay := range []time.Duration{0, 3 * time.Second} {
		for outageDuration, isComplete := range map[time.Duration]bool{7 * time.Second: true, time.Hour: false} {
			runInBubble(t, Config{}, func(t *testing.T, h *harness) {
				b, failureCount := h.addBlob(20<<20), h.failLaterStripes(outageDuration, failureDelay)
				client := &testClient{expected: b.content}
				client.readBlob(t.Context(), h, b.path)
				require.Equal(t, isComplete, client.isComplete(), "failureDelay %s", failureDelay)
				require.LessOrEqual(t, failureCount.Load(), int64(12))
				if !isComplete {
					require.Equal(t, fetch.StreamTimeout, client.duration)
					require.True(t, client.isReset)
				}
			})
		}
	}
}

func TestRequestedStreamOfAnySizeSucceedsOverASlowLink(t *testing.T) {
	for _, size := range []int{1000, 3 << 20, 10 << 20, 15 << 20} {
		runInBubble(t, Config{}, func(t *testing.T, h *harness) {
			h.bytesPerSecond = 1_000_000
			b := h.addBlob(size)
			response := h.sendGet(b.path, "X-Stream", "1")
			require.Equal(t, http.StatusOK, response.Code)
			require.True(t, bytes.Equal(b.content, response.Body.Bytes()))
		})
	}
}

func TestShortStreamFetchesItsRemainderAtOnceOnlyAfterAPromptFirstStripe(t *testing.T) {
	for delay, isAtOnce := range map[time.Duration]bool{time.Millisecond: true, 50 * time.Millisecond: false} {
		runInBubble(t, Config{}, func(t *testing.T, h *harness) {
			var fetchCount atomic.Int64
			h.beforeFetch = func(ctx context.Context, _ download.Request) error {
				fetchCount.Add(1)
				wait.Sleep(ctx, delay)
				return nil
			}
			b := h.addBlob(16 * testStripeSize)
			require.True(t, bytes.Equal(b.content, h.sendGet(b.path, "X-Stream", "1").Body.Bytes()))
			require.Equal(t, isAtOnce, fetchCount.Load() == 2, "%d fetches with a delay of %s", fetchCount.Load(), delay)
		})
	}
}
