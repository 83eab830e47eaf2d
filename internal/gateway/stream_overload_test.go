package gateway

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// priorityLink sends one stripe at a time, in the order of a node's uplink. Streams get at least a tenth of them.
type priorityLink struct {
	mutex   sync.Mutex
	waiting map[*download.Request]chan struct{}
}

// limitByPriority makes the fetches of h share a priorityLink until ctx ends.
func (h *harness) limitByPriority(ctx context.Context, bytesPerSecond int) {
	link := &priorityLink{waiting: map[*download.Request]chan struct{}{}}
	beforeFetch := func(ctx context.Context, request download.Request) error {
		var size int64
		h.editState(func() { size = h.records[request.ID].Size })
		if request.Record == nil && size > fetch.MaxBufferedSize {
			size = 1
		}
		request.StripeCount = min(request.StripeCount, int(size+testStripeSize-1)/testStripeSize)
		return link.sendStripes(ctx, request)
	}
	h.editState(func() { h.bytesPerSecond, h.beforeFetch = 1e12, beforeFetch })
	go func() {
		for turn := 0; wait.Sleep(ctx, testStripeSize*time.Second/time.Duration(bytesPerSecond)); turn++ {
			link.finishStripe(turn%10 == 0)
		}
	}()
}

func (l *priorityLink) sendStripes(ctx context.Context, request download.Request) error {
	if request.StripeCount == 0 {
		return nil
	}
	sent := make(chan struct{})
	l.mutex.Lock()
	l.waiting[&request] = sent
	l.mutex.Unlock()
	select {
	case <-sent:
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.waiting, &request)
	return ctx.Err()
}

func (l *priorityLink) finishStripe(isTurnOfStreams bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var first *download.Request
	for request := range l.waiting {
		if first == nil || request.Class == first.Class && request.StartTime.Before(first.StartTime) ||
			request.Class != first.Class && (request.Class == rpc.ClassStream) == isTurnOfStreams {
			first = request
		}
	}
	if first != nil {
		if first.StripeCount--; first.StripeCount == 0 {
			close(l.waiting[first])
			delete(l.waiting, first)
		}
	}
}

// runViewerBeside requires that a viewer at 3% of the capacity keeps its rate, while noisyAddress reads blobs of size
// on connectionCount connections. It returns those reads.
func runViewerBeside(t *testing.T, h *harness, connectionCount, size int) (reads []*testClient) {
	const stripeCount, writeDelay = 60, 500 * time.Millisecond
	linkCtx, stopLink := context.WithCancel(t.Context())
	defer stopLink()
	h.limitByPriority(linkCtx, 16<<20)
	ctx, cancel := context.WithCancel(t.Context())
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	defer cancel()
	var mutex sync.Mutex
	repeatReads := func(address string, size int, delay, interval time.Duration) {
		for b := h.addBlob(size); wait.Sleep(ctx, delay); delay = interval {
			client := &testClient{expected: b.content, address: address}
			if client.readBlob(ctx, h, b.path); ctx.Err() == nil && address == noisyAddress {
				mutex.Lock()
				reads = append(reads, client)
				mutex.Unlock()
			}
			if client.status == http.StatusServiceUnavailable {
				wait.Sleep(ctx, 2*time.Second)
			} else {
				b = h.addBlob(size)
			}
		}
	}
	waitGroup.Go(func() { repeatReads("198.51.100.1:1", 1000, 0, 500*time.Millisecond) })
	for index := range connectionCount {
		waitGroup.Go(func() { repeatReads(noisyAddress, size, time.Duration(index)*5*time.Millisecond, time.Millisecond) })
	}
	time.Sleep(5 * time.Second)
	video := h.addBlob(stripeCount * testStripeSize)
	viewer := &testClient{expected: video.content, writeDelay: writeDelay}
	viewer.readBlob(t.Context(), h, video.path)
	require.True(t, viewer.isComplete(), "status %d, %d bytes", viewer.status, viewer.receivedCount)
	require.Less(t, viewer.duration, stripeCount*writeDelay*3/2)
	return reads
}

func TestStreamOverloadRefusesTheHeaviestAddressAndResetsNoStream(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		reads := runViewerBeside(t, h, 1000, 12<<20)
		for _, read := range reads {
			require.True(t, read.isComplete() || read.status == http.StatusServiceUnavailable && read.duration < time.Second)
		}
		require.Less(t, countComplete(reads), len(reads))
		require.Zero(t, h.getMetric("stream_errors_total"))
	})
}

func TestThrottledCrawlerYieldsToTheStreamsOfOthers(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		reads := runViewerBeside(t, h, 200, 1<<20)
		require.Less(t, countComplete(reads), len(reads))
		require.Greater(t, countComplete(reads), 400, "the crawler gets most of the capacity")
	})
}
