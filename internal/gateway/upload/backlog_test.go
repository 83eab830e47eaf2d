package upload

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// limitStoreRate makes each of the nodes store one group per serviceTime.
func (h *harness) limitStoreRate(serviceTime time.Duration, nodeIndexes ...int) {
	for _, index := range nodeIndexes {
		busy := make(chan struct{}, 1)
		h.interceptCalls(wire.MethodStore, func(ctx context.Context) error {
			select {
			case busy <- struct{}{}:
				defer func() { <-busy }()
				return delayBy(serviceTime)(ctx)
			case <-ctx.Done():
				return ctx.Err()
			}
		}, index)
	}
}

// runBulkUpload stores blobCount blobs of size bytes in a closed loop, and returns how long that took.
func (h *harness) runBulkUpload(blobCount, size, concurrency int) time.Duration {
	var waitGroup sync.WaitGroup
	var startedCount atomic.Int64
	startTime := time.Now()
	for range concurrency {
		waitGroup.Go(func() {
			for index := startedCount.Add(1); index <= int64(blobCount); index = startedCount.Add(1) {
				content := binary.BigEndian.AppendUint64(make([]byte, size-8, size), uint64(index))
				h.requireCertified(h.putBlob(content, blob.NoTTL))
			}
		})
	}
	waitGroup.Wait()
	return time.Since(startTime)
}

func TestBulkUploadWaitsForANodeAtHalfSpeed(t *testing.T) {
	for name, test := range map[string]struct {
		blobCount, size, concurrency int
		serviceTime                  time.Duration
	}{
		"small blobs":       {700, 100, 16, 10 * time.Millisecond},
		"high concurrency":  {700, 100, 64, 10 * time.Millisecond},
		"blobs of 2 groups": {48, 2 * testParams.GetGroupSize(), 2, 20 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T, h *harness) {
				h.limitStoreRate(test.serviceTime, 0, 1, 2)
				h.limitStoreRate(2*test.serviceTime, 3)
				duration := h.runBulkUpload(test.blobCount, test.size, test.concurrency)
				groupCount := test.blobCount * blob.Layout{Params: testParams, Size: int64(test.size)}.GetGroupCount()
				require.Less(t, duration, time.Duration(groupCount)*test.serviceTime*5/2)
				time.Sleep(3 * maxLag)
				require.Zero(t, testutil.ToFloat64(h.uploader.metrics.abandonedTransfers))
				h.editState(func() { require.Len(t, h.nodes[3].pairs, test.blobCount) })
			})
		})
	}
}

func TestBulkUploadLeavesAMuchSlowerOrSilentNodeBehind(t *testing.T) {
	const blobCount, serviceTime = 800, 10 * time.Millisecond
	for slowServiceTime, maxDelay := range map[time.Duration]time.Duration{
		10 * serviceTime: 2 * maxPauseCredit, time.Hour: 0,
	} {
		runInBubble(t, func(t *testing.T, h *harness) {
			h.limitStoreRate(serviceTime, 0, 1, 2)
			h.limitStoreRate(slowServiceTime, 3)
			require.Less(t, h.runBulkUpload(blobCount, 100, 16), blobCount*serviceTime+maxDelay+100*time.Millisecond)
		})
	}
}
