package upload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeYieldedToReadsEarnsNoPauseCredit(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		pacer := h.uploader.config.Client.Endpoint.GetUploadPacer()
		pacer.ReadIdleTime = func() time.Duration { return time.Hour }
		for range 10 {
			for range 100 {
				pacer.MarkRead()
			}
			pacer.WaitForWrite(t.Context(), 0)
			time.Sleep(100 * time.Millisecond)
		}
		uploadGroup := func(size int) (credit time.Duration) {
			h.runBulkUpload(1, size, 1)
			h.uploader.backlog.mutex.Lock()
			defer h.uploader.backlog.mutex.Unlock()
			return h.uploader.backlog.credit
		}
		h.limitStoreRate(10*time.Millisecond, 0, 1, 2, 3)
		require.Zero(t, uploadGroup(testParams.GetGroupSize()))
		time.Sleep(5 * time.Second)
		require.Positive(t, uploadGroup(100))
	})
}
