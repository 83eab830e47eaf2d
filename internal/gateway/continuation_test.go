package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

func TestContinuationOverASlowLinkIsRedirectedAndThenStreamed(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.bytesPerSecond = 1_000_000
		b, startTime := h.addBlob(25<<20), time.Now()
		headers := []string{"Range", "bytes=16777216-33554431", continuationHeader, "1"}
		client := &testClient{headers: append([]string{failoverHeader, "1"}, headers...)}
		client.readBlob(t.Context(), h, b.path)
		require.Equal(t, http.StatusTemporaryRedirect, client.status)
		require.LessOrEqual(t, time.Since(startTime), fetch.FirstByteTimeout)
		response := h.sendGet(b.path, headers...)
		require.Equal(t, http.StatusPartialContent, response.Code)
		require.True(t, bytes.Equal(b.content[16<<20:], response.Body.Bytes()))
	})
}

func TestStreamOverloadAdmitsOnlyTheContinuationsOfATrustedProxy(t *testing.T) {
	for proxy, expectedStatus := range map[string]int{
		netip.MustParseAddrPort(noisyAddress).Addr().String(): http.StatusPartialContent,
		"192.0.2.200": http.StatusServiceUnavailable,
	} {
		config := Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix(proxy + "/32")}}
		runInBubble(t, config, func(t *testing.T, h *harness) {
			b, isFinished := h.addBlob(16<<20+1000), make(chan struct{})
			client := &testClient{
				expected: b.content[16<<20:], address: noisyAddress,
				headers: []string{"Range", "bytes=16777216-33554431", continuationHeader, "1"},
			}
			time.AfterFunc(8*time.Second, func() {
				defer close(isFinished)
				client.readBlob(t.Context(), h, b.path)
			})
			runViewerBeside(t, h, 1000, 12<<20)
			<-isFinished
			require.Equal(t, expectedStatus, client.status)
			require.Equal(t, expectedStatus == http.StatusPartialContent, client.isComplete())
		})
	}
}

func TestSeekOverASlowLinkIsStreamedOnlyInALargeBlob(t *testing.T) {
	for size, expectedStatus := range map[int]int{15 << 20: http.StatusPartialContent, 10 << 20: http.StatusServiceUnavailable} {
		runInBubble(t, Config{}, func(t *testing.T, h *harness) {
			h.bytesPerSecond = 1_000_000
			b, offset := h.addBlob(size), size-9<<20
			response := h.sendGet(b.path, "Range", fmt.Sprintf("bytes=%d-", offset), "X-Edge-Seek", "1")
			require.Equal(t, expectedStatus, response.Code)
			require.Equal(t, expectedStatus == http.StatusPartialContent, bytes.Equal(b.content[offset:], response.Body.Bytes()))
		})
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
