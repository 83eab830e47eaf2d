package upload

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestCancelledWriteLeavesNoUploadOpen(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		// At the cancellation, nodes 0 to 2 have no call in flight, and node 3 has some.
		occupy := sync.OnceFunc(func() { h.occupyEncodingMemory(time.Minute) })
		h.interceptCalls(wire.MethodStore, func(ctx context.Context) error { occupy(); return delayBy(time.Second)(ctx) }, 0, 1, 2)
		h.interceptCalls(wire.MethodStore, delayBy(4*time.Second), 3)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		content := getRandomBytes()[:(transferWindow+2)*testParams.GetGroupSize()]
		_, err := h.uploader.Put(ctx, PutRequest{Body: bytes.NewReader(content), Terms: Terms{TTL: blob.NoTTL}})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(time.Second)
		h.editState(func() {
			for _, node := range h.nodes[:4] {
				require.Positive(t, node.storedBytes)
				require.Empty(t, node.uploads)
			}
		})
	})
}
