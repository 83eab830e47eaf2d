package gateway

import (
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
			for offset, headers := range map[int][]string{0: nil, 16 << 20: {"Range", "bytes=16777216-", continuationHeader, "1"}} {
				runInBubble(t, Config{}, func(t *testing.T, h *harness) {
					b, failureCount := h.addBlob(20<<20), h.failLaterStripes(outageDuration, failureDelay)
					client := &testClient{expected: b.content[offset:], headers: headers}
					client.readBlob(t.Context(), h, b.path)
					require.Equal(t, isComplete, client.isComplete(), "failureDelay %s, offset %d", failureDelay, offset)
					require.LessOrEqual(t, failureCount.Load(), int64(12))
					if !isComplete {
						require.Equal(t, fetch.StreamTimeout, client.duration)
						require.True(t, client.isReset || client.status == http.StatusServiceUnavailable)
					}
				})
			}
		}
	}
}

func TestContinuationInAnOutageIsRedirected(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		b := h.addBlob(20 << 20)
		h.failLaterStripes(time.Hour, 0)
		client := &testClient{headers: []string{"Range", "bytes=16777216-", continuationHeader, "1", failoverHeader, "1"}}
		client.readBlob(t.Context(), h, b.path)
		require.Equal(t, http.StatusTemporaryRedirect, client.status)
	})
}

func TestContinuationOnAGatewayThatIsCutOffGets502(t *testing.T) {
	var isCutOff atomic.Bool
	runInBubble(t, Config{IsCutOff: isCutOff.Load}, func(t *testing.T, h *harness) {
		b := h.addBlob(20 << 20)
		h.link.isCut.Store(true)
		time.AfterFunc(4*time.Second, func() { isCutOff.Store(true) })
		for _, expectedDuration := range []time.Duration{fetch.StreamTimeout, fetch.FirstByteTimeout} {
			client := &testClient{headers: []string{"Range", "bytes=16777216-", continuationHeader, "1"}}
			client.readBlob(t.Context(), h, b.path)
			require.Equal(t, http.StatusBadGateway, client.status)
			require.Equal(t, expectedDuration, client.duration)
		}
	})
}

func TestContinuationOnAGatewayThatReachesOnlyAControllerGets502(t *testing.T) {
	runInBubble(t, Config{ReachesShards: func() bool { return false }}, func(t *testing.T, h *harness) {
		b := h.addBlob(20 << 20)
		h.link.isCut.Store(true)
		expectedStatuses := map[string]int{"": http.StatusBadGateway, "1": http.StatusForbidden}
		for retryValue, expectedDuration := range map[string]time.Duration{"": fetch.StreamTimeout, "1": fetch.FirstByteTimeout} {
			client := &testClient{headers: []string{"Range", "bytes=16777216-", continuationHeader, "1", retryHeader, retryValue}}
			client.readBlob(t.Context(), h, b.path)
			require.Equal(t, expectedStatuses[retryValue], client.status)
			require.Equal(t, expectedDuration, client.duration)
		}
	})
}
