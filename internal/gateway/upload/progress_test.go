package upload

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/upload/spool"
	"github.com/vanterra/gimbal/internal/wire"
)

// occupyEncodingMemory stands for other uploads that queue for the whole budget, and keep it for duration.
func (h *harness) occupyEncodingMemory(duration time.Duration) {
	go func() {
		if h.uploader.encodingBudget.Acquire(h.t.Context(), spool.EncodingMemory) == nil {
			time.Sleep(duration)
			h.uploader.encodingBudget.Release(spool.EncodingMemory)
		}
	}()
}

// putConcurrently uploads count different blobs of groupCount groups, and requires an answer for each within timeout.
func (h *harness) putConcurrently(count, groupCount int, timeout time.Duration) []error {
	results := make([]error, count)
	defer time.AfterFunc(timeout, h.uploader.Close).Stop()
	startTime := time.Now()
	var uploads sync.WaitGroup
	for index := range count {
		uploads.Go(func() {
			_, results[index] = h.putBlob(getRandomBytes()[index:][:groupCount*testParams.GetGroupSize()], blob.NoTTL)
		})
	}
	uploads.Wait()
	require.Less(h.t, time.Since(startTime), timeout)
	return results
}

func TestTransfersStayOpenWhileTheUploadWaitsForMemory(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		occupy := sync.OnceFunc(func() { h.occupyEncodingMemory(3 * wire.UploadIdleTimeout) })
		h.interceptCalls(wire.MethodStore, func(ctx context.Context) error { occupy(); return delayBy(time.Second)(ctx) }, 0, 1, 2, 3)
		startTime := time.Now()
		h.requireCertified(h.putBlob(getRandomBytes()[:(transferWindow+2)*testParams.GetGroupSize()], blob.NoTTL))
		require.Greater(t, time.Since(startTime), 3*wire.UploadIdleTimeout)
		require.Zero(t, testutil.ToFloat64(h.uploader.metrics.failedTransfers))
	})
}

func TestWaitingForMemoryToEncodeAgainIsNoStall(t *testing.T) {
	runInBubble(t, func(_ *testing.T, h *harness) {
		var callCount atomic.Int32
		h.interceptCalls(wire.MethodStore, failCall, 0)
		h.interceptCalls(wire.MethodStore, func(ctx context.Context) error {
			if callCount.Add(1) > 1 {
				return nil
			}
			h.occupyEncodingMemory(3 * stallTimeout)
			return failCall(ctx)
		}, 1)
		h.requireCertified(h.putBlob([]byte("content"), blob.NoTTL))
	})
}

// The quorum needs node 1, which restarts after five of six groups.
func TestSendingAgainToARestartedNodeIsProgress(t *testing.T) {
	runInBubble(t, func(_ *testing.T, h *harness) {
		var callCount atomic.Int32
		busy := make(chan struct{}, 1)
		h.interceptCalls(wire.MethodStore, failCall, 0)
		h.interceptCalls(wire.MethodStore, func(ctx context.Context) error {
			busy <- struct{}{}
			defer func() { <-busy }()
			if callCount.Add(1) == 6 {
				return failCall(ctx)
			}
			return delayBy(stallTimeout / 3)(ctx)
		}, 1)
		h.requireCertified(h.putBlob(getRandomBytes()[:6*testParams.GetGroupSize()], blob.NoTTL))
	})
}

func TestUploadsWithoutAQuorumTimeOutWhileTheyHoldAllMemory(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodStore, delayBy(time.Hour), 0, 1)
		for _, err := range h.putConcurrently(8, transferWindow, 6*stallTimeout) {
			require.ErrorIs(t, err, ErrUnavailable)
		}
	})
}

// No group has a quorum while node 1 fails, so the calls to node 0 keep the memory that the retries need.
func TestHungNodeDoesNotKeepTheMemoryOfRetries(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodStore, delayBy(time.Hour), 0)
		h.interceptCalls(wire.MethodStore, failCall, 1)
		time.AfterFunc(2*time.Second, func() { h.interceptCalls(wire.MethodStore, delayBy(0), 1) })
		for _, err := range h.putConcurrently(8, transferWindow, 12*stallTimeout) {
			require.NoError(t, err)
		}
	})
}

func TestBytesOnASlowLinkAreProgress(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.network.SetUplinkRate("g0", 100<<10)
		startTime := time.Now()
		var uploads sync.WaitGroup
		for index := range 2 { // The second waits behind the first on each connection.
			uploads.Go(func() { h.requireCertified(h.putBlob(getRandomBytes()[index:][:1<<20], blob.NoTTL)) })
		}
		uploads.Wait()
		require.Greater(t, time.Since(startTime), 4*stallTimeout)
	})
}

func TestNodesThatRefuseWhatTheyReceiveMakeNoProgress(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		h.interceptCalls(wire.MethodStore, failCall, 0, 1)
		require.ErrorIs(t, h.putConcurrently(1, 1, stallTimeout+time.Second)[0], ErrUnavailable)
	})
}

func TestGroupForOneNodeWithAllShardsIsSplit(t *testing.T) {
	params := blob.Params{ShardCount: 256, PartitionCount: 1, StripeSize: blob.DefaultStripeSize}
	runWithParams(t, params, 1, func(_ *testing.T, h *harness) {
		h.requireCertified(h.putBlob(getRandomBytes()[:params.GetGroupSize()], blob.NoTTL))
	})
}
