package gateway

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/gateway/fetch"
)

// A lying node with a stolen, retired writer key can supply such a record to a fetch that verifies no stripe.
func TestRecordWithAForgedSizeNeverCompletesAResponse(t *testing.T) {
	const trueSize = 3*testStripeSize + 100
	for _, forgedSize := range []int64{0, 1000, 2 * testStripeSize, trueSize - 1} {
		t.Run(fmt.Sprint(forgedSize), func(t *testing.T) {
			runInBubble(t, Config{CacheBytes: 64 << 20}, func(t *testing.T, h *harness) {
				b := h.addBlob(trueSize)
				h.requireRead(b)
				h.editState(func() {
					forged := h.records[b.id]
					forged.Size = forgedSize
					h.records[b.id] = forged
				})
				time.Sleep(fetch.MaxResultAge)
				h.sendRequest(http.MethodHead, b.path, nil)
				client := &testClient{expected: b.content[:forgedSize]}
				client.readBlob(t.Context(), h, b.path)
				require.False(t, client.isComplete(), "status %d with %d bytes", client.status, client.receivedCount)
			})
		})
	}
}
