package upload

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// A node that has the record before the transfer takes it for that of a failed write.
func TestLateNodeThatRefusesTheTransferStillGetsItsPair(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.editState(func() { h.nodes[3].isDenying = true })
		h.interceptCalls(wire.MethodStore, delayBy(time.Second), 3)
		record := h.requireCertified(h.putReference("name", Terms{TTL: blob.NoTTL}))
		time.Sleep(3 * time.Second)
		require.Equal(t, []int{0, 1, 2, 3}, h.getHolders(record))
		require.Zero(t, testutil.ToFloat64(h.uploader.metrics.failedTransfers))
	})
}
