package upload

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
)

func TestUploadBehindALongQueueIsRefusedBeforeItsBodyOnlyWhileCoresAreYielded(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		pacer, groupSize := h.uploader.config.Client.Endpoint.GetUploadPacer(), testParams.GetGroupSize()
		pacer.ReadIdleTime = func() time.Duration { return time.Hour }
		// A body that is read fails with ErrBody.
		putUnreadable := func(groupCount int) error {
			_, err := h.uploader.Put(t.Context(), PutRequest{Body: iotest.ErrReader(bytes.ErrTooLarge), ExpectedSize: int64(groupCount * groupSize)})
			return err
		}
		ctx, cancel := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer cancel()
		// Ten uploads of five groups share about two groups a second.
		h.limitStoreRate(500*time.Millisecond, 0, 1, 2, 3)
		for index := range 10 {
			tasks.Go(func() { h.requireCertified(h.putBlob(getRandomBytes()[index:][:5*groupSize], blob.NoTTL)) })
		}
		time.Sleep(time.Second)
		require.ErrorIs(t, putUnreadable(5), ErrBody)

		tasks.Go(func() {
			for wait.Sleep(ctx, 10*time.Millisecond) {
				for range 10 {
					pacer.MarkRead()
				}
				tasks.Go(func() { pacer.WaitForWrite(ctx, 64<<20) })
			}
		})
		time.Sleep(2 * time.Second)
		require.ErrorIs(t, putUnreadable(5), ErrBody, "a short burst of reads")
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, putUnreadable(5), ErrOverloaded)
		cancel()
		time.Sleep(3 * time.Second)
		require.ErrorIs(t, putUnreadable(5), ErrBody)
	})
}

func TestQueueTimeCountsOnlyTheBytesThatCompeteWithAnUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupSize = 4 << 20
		var queue sendQueue
		queue.addUpload(1 << 40)
		require.False(t, queue.exceedsMaxWait(1<<40, groupSize))
		queue.addSentGroup(3 * groupSize) // One group a second.
		queue.addUpload(10 * groupSize)
		remove := queue.addUpload(10 * groupSize)
		require.True(t, queue.exceedsMaxWait(10*groupSize, groupSize))
		require.False(t, queue.exceedsMaxWait(4*groupSize, groupSize))
		remove()
		require.False(t, queue.exceedsMaxWait(1<<40, groupSize))
	})
}
