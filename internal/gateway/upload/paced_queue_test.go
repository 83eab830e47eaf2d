package upload

import (
	"bytes"
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// startPacing simulates reads on cores without idle time, and 100 other writes of otherWriteSize a second, until stop.
func (h *harness) startPacing(otherWriteSize int) (stop func()) {
	pacer := h.uploader.config.Client.Endpoint.GetUploadPacer()
	pacer.ReadIdleTime = func() time.Duration { return time.Hour }
	ctx, cancel := context.WithCancel(h.t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for wait.Sleep(ctx, 10*time.Millisecond) {
			for range 10 {
				pacer.MarkRead()
			}
			tasks.Go(func() { pacer.WaitForWrite(ctx, otherWriteSize) })
		}
	})
	return func() {
		cancel()
		tasks.Wait()
	}
}

// Bug 8240.
func TestUploadOfAClosedCallerEndsOnlyInAStandingQueue(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		putContent := func(offset int, hasClosed bool) error {
			_, err := h.uploader.Put(t.Context(), PutRequest{
				Body: bytes.NewReader(getRandomBytes()[offset:][:1000]), HasCallerClosed: func() bool { return hasClosed },
			})
			return err
		}
		require.NoError(t, putContent(0, true), "without a queue")
		defer h.startPacing(64 << 20)()
		time.Sleep(7 * time.Second)
		storedBytes := h.getStoredBytes()
		require.ErrorIs(t, putContent(1, true), ErrOverloaded)
		require.Equal(t, storedBytes, h.getStoredBytes())
		require.NoError(t, putContent(2, false), "a caller that waits")
	})
}

// Bug 8241.
func TestSmallUploadOvertakesThePacedGroupsOfALargeOne(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		defer h.startPacing(64 << 20)()
		time.Sleep(time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer cancel()
		tasks.Go(func() {
			_, _ = h.uploader.Put(ctx, PutRequest{Body: bytes.NewReader(getRandomBytes()[:2*testParams.GetGroupSize()])})
		})
		time.Sleep(2 * time.Second)
		var mutex sync.Mutex
		storeCount := 0
		h.interceptCalls(wire.MethodStore, func(context.Context) error {
			mutex.Lock()
			defer mutex.Unlock()
			storeCount++
			return nil
		}, 0, 1, 2, 3)
		h.requireCertified(h.putBlob(getRandomBytes()[:1000], blob.NoTTL))
		mutex.Lock()
		defer mutex.Unlock()
		require.LessOrEqual(t, storeCount, testParams.ShardCount, "the calls that reached a node until the certificate")
	})
}

// Bug 8247.
func TestSmallUploadsDoNotStarveAPacedLargerOne(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The pacer's rates are per thread.
	runInBubble(t, func(t *testing.T, h *harness) {
		defer h.startPacing(0)()
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer cancel()
		for clientIndex := range 8 {
			tasks.Go(func() {
				for offset := clientIndex << 10; ctx.Err() == nil; offset++ {
					_, _ = h.uploader.Put(ctx, PutRequest{Body: bytes.NewReader(getRandomBytes()[offset:][:testParams.StripeSize])})
					wait.Sleep(ctx, time.Millisecond)
				}
			})
		}
		time.Sleep(2 * time.Second)
		h.requireCertified(h.uploader.Put(ctx, PutRequest{Body: bytes.NewReader(getRandomBytes()[:2*testParams.StripeSize])}))
	})
}
