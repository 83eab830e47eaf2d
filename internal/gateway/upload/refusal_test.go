package upload

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestRefusedUploadDoesNotWaitForMemoryForEachRetry(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodStore, failCall, 0)
		h.interceptCalls(wire.MethodStore, func(ctx context.Context) error {
			h.occupyEncodingMemory(stallTimeout + time.Second)
			return failCall(ctx)
		}, 1)
		require.ErrorIs(t, h.putConcurrently(1, 1, 4*stallTimeout)[0], ErrUnavailable)
	})
}

// Nodes 0 and 1 recover while the transfers to the others wait for memory.
func TestRefusalsDoNotEndAnUploadThatOtherNodesReceive(t *testing.T) {
	runInBubble(t, func(_ *testing.T, h *harness) {
		h.interceptCalls(wire.MethodStore, failCall, 0, 1)
		h.interceptCalls(wire.MethodStore, delayBy(stallTimeout*3/4), 2, 3)
		time.AfterFunc(stallTimeout*7/5, func() { h.occupyEncodingMemory(3 * stallTimeout) })
		time.AfterFunc(2*stallTimeout, func() { h.interceptCalls(wire.MethodStore, delayBy(0), 0, 1) })
		h.requireCertified(h.putBlob(getRandomBytes()[:3*transferWindow*testParams.GetGroupSize()], blob.NoTTL))
	})
}
