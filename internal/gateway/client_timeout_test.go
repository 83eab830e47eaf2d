package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientHasTwoMinutesForASmallWrite(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		b := h.addBlob(testStripeSize / 16)
		client := &testClient{expected: b.content, writeDelay: 16 * 2 * time.Minute}
		client.readBlob(t.Context(), h, b.path)
		require.True(t, client.isComplete())
	})
}
