package upload

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// shareDiskTime delays each call until it has had duration of a disk that the concurrent calls share evenly.
func shareDiskTime(duration time.Duration) func(context.Context) error {
	const stepCount = 4
	var callCount atomic.Int64
	return func(ctx context.Context) error {
		callCount.Add(1)
		defer callCount.Add(-1)
		for range stepCount {
			wait.Sleep(ctx, duration/stepCount*time.Duration(callCount.Load()))
		}
		return ctx.Err()
	}
}

// repeatUploads stores one blob, calls beforeRepeating, and uploads the blob concurrently under count references.
func (h *harness) repeatUploads(count int, beforeRepeating func()) []error {
	content, results := getRandomBytes()[:testParams.GetGroupSize()], make([]error, count)
	h.requireCertified(h.putBlob(content, blob.NoTTL))
	time.Sleep(time.Second)
	beforeRepeating()
	var uploads sync.WaitGroup
	for index := range count {
		uploads.Go(func() {
			target := Target{Reference: blob.Reference{Owner: "owner", Name: fmt.Sprint(index)}}
			_, results[index] = h.uploader.Put(h.t.Context(), PutRequest{Target: target, Body: bytes.NewReader(content)})
		})
	}
	uploads.Wait()
	return results
}

func TestConcurrentVerificationsOnSlowDisksSucceed(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		for _, err := range h.repeatUploads(40, func() {
			for index := range 4 {
				h.interceptCalls(wire.MethodVerifyPairs, shareDiskTime(stallTimeout/20), index)
			}
		}) {
			require.NoError(t, err)
		}
	})
}

func TestVerificationsQueuedForHungNodesTimeOut(t *testing.T) {
	runInBubble(t, func(t *testing.T, h *harness) {
		startTime := time.Now()
		for _, err := range h.repeatUploads(40, func() { h.interceptCalls(wire.MethodVerifyPairs, delayBy(time.Hour), 0, 1) }) {
			require.ErrorIs(t, err, ErrUnavailable)
		}
		require.Less(t, time.Since(startTime), 3*stallTimeout) // The followers start when the first upload has failed.
	})
}
