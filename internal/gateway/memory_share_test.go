package gateway

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPausedReadsOfOneAddressRefuseNoOtherAddress(t *testing.T) {
	requireServiceBesidePausedReads(t, 1)
}

// Bug 8245.
func TestPausedReadsOfSeveralAddressesRefuseNoOtherAddress(t *testing.T) {
	requireServiceBesidePausedReads(t, 10)
}

func requireServiceBesidePausedReads(t *testing.T, addressCount int) {
	runInBubble(t, Config{MemoryBytes: MinMemoryBytes, CacheBytes: 8 << 20}, func(t *testing.T, h *harness) {
		popular := h.addBlob(testStripeSize)
		h.requireRead(popular)
		_, stop := startPausedViewersAt(h, slices.Repeat([]string{popular.path}, 4000), addressCount)
		defer stop()
		other := &testClient{expected: popular.content, address: "198.51.100.1:1"}
		other.readBlob(t.Context(), h, popular.path)
		require.Equal(t, http.StatusOK, other.status)
		streamed := h.addBlob(11 << 20)
		other = &testClient{expected: streamed.content, address: other.address}
		other.readBlob(t.Context(), h, streamed.path)
		require.True(t, other.isComplete(), "a stream of another address")
	})
}
