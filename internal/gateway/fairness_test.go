package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

const noisyAddress = "203.0.113.7:1"

// runBackground starts cold reads at 20% of loadCapacity from many addresses, and requires that all succeed. It
// returns the duration of the slowest.
func (h *harness) runBackground(duration time.Duration) (slowest time.Duration) {
	var clients []*testClient
	var waitGroup sync.WaitGroup
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(5 * time.Second / loadCapacity) {
		b := h.addBlob(loadBlobSize)
		client := &testClient{expected: b.content, address: fmt.Sprintf("198.51.100.%d:1", len(clients)%50)}
		clients = append(clients, client)
		waitGroup.Go(func() { client.readBlob(h.t.Context(), h, b.path) })
	}
	waitGroup.Wait()
	require.Equal(h.t, len(clients), countComplete(clients))
	for _, client := range clients {
		slowest = max(slowest, client.duration)
	}
	return slowest
}

// runNoise sends requests from noisyAddress at a multiple of loadCapacity, and counts those that are not refused.
func (h *harness) runNoise(load float64, duration time.Duration, newNoise func() *http.Request) int {
	var answeredCount atomic.Int32
	var waitGroup sync.WaitGroup
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Duration(1e9 / load / loadCapacity)) {
		request := newNoise()
		request.RemoteAddr = noisyAddress
		waitGroup.Go(func() {
			response := httptest.NewRecorder()
			if h.gateway.ServeHTTP(response, request); response.Code != http.StatusServiceUnavailable {
				answeredCount.Add(1)
			}
		})
	}
	waitGroup.Wait()
	return int(answeredCount.Load())
}

func getAbsentPath(index int) string {
	return "/v1/blobs/" + blob.ID(blob.Sum(fmt.Append(nil, "absent", index))).String()
}

func TestNoisyAddressIsShedFirstAndGetsTheRest(t *testing.T) {
	for name, rangeHeader := range map[string]string{"crawl": "", "one-byte ranges": "bytes=5-5"} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, Config{}, func(t *testing.T, h *harness) {
				h.latency, h.bytesPerSecond = 5*time.Millisecond, loadCapacity*loadBlobSize
				var yieldingCount atomic.Int32
				h.beforeFetch = func(_ context.Context, request download.Request) error {
					if request.Class == rpc.ClassStream {
						yieldingCount.Add(1)
					}
					return nil
				}
				h.runBackground(time.Second)
				var waitGroup sync.WaitGroup
				var answeredCount int
				waitGroup.Go(func() {
					answeredCount = h.runNoise(4, 3*time.Second, func() *http.Request {
						return newRequest(t.Context(), http.MethodGet, h.addBlob(loadBlobSize).path, nil, "Range", rangeHeader)
					})
				})
				// The fake nodes have no traffic classes, so this bound is that of the admission alone.
				require.Less(t, h.runBackground(3*time.Second), admission.TargetDelay/4)
				waitGroup.Wait()
				require.Greater(t, answeredCount, 3*loadCapacity*7/10)
				require.Greater(t, int(yieldingCount.Load()), answeredCount*9/10)
			})
		})
	}
}

func TestOneAddressIsNotLimitedWithoutOverload(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency = 30 * time.Millisecond
		var waitGroup sync.WaitGroup
		defer waitGroup.Wait()
		waitGroup.Go(func() { h.runBackground(4 * time.Second) })
		time.Sleep(time.Second)
		clients := h.runLoad(4, 3*time.Second)
		require.Equal(t, len(clients), countComplete(clients))
		for _, client := range clients[len(clients)/3:] {
			require.Equal(t, h.latency, client.duration)
		}
	})
}

func TestUndecidedLookupsRefuseNoOtherRead(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency, h.lookupDelay = 5*time.Millisecond, time.Hour
		var waitGroup sync.WaitGroup
		for index := range 300 {
			b := h.addBlob(loadBlobSize)
			waitGroup.Go(func() { requireError(t, h.sendGet(getAbsentPath(index)), 503, "unavailable") })
			if index%2 == 0 {
				waitGroup.Go(func() { h.requireRead(b) })
			}
			time.Sleep(10 * time.Millisecond)
		}
		waitGroup.Wait()
		time.Sleep(time.Millisecond)
		require.Zero(t, h.getMetric("read_memory_bytes"), "a lookup ends with its last read")
	})
}

func TestAbsentIDsOfOneAddressHaveBoundedConcurrency(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		h.latency, h.lookupDelay = 5*time.Millisecond, 20*time.Millisecond
		quietDuration := h.runBackground(time.Second)
		var waitGroup sync.WaitGroup
		var answeredCount, index int
		waitGroup.Go(func() {
			answeredCount = h.runNoise(6, 2*time.Second, func() *http.Request {
				index++
				return newRequest(t.Context(), http.MethodGet, getAbsentPath(index), nil)
			})
		})
		require.Equal(t, quietDuration, h.runBackground(2*time.Second))
		waitGroup.Wait()
		require.InDelta(t, 500, answeredCount, 300, "of 6,000, at about 5 at a time")
	})
}

func TestStalledClientsCannotTakeTheMemoryOfOthers(t *testing.T) {
	for name, getAddress := range map[string]func(index int) string{
		"one address":          func(int) string { return noisyAddress },
		"the reader's address": func(int) string { return "192.0.2.1:1" },
		"distinct addresses":   func(index int) string { return fmt.Sprintf("10.0.%d.%d:1", index/256, index%256) },
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, Config{MemoryBytes: MinMemoryBytes}, func(t *testing.T, h *harness) {
				h.latency = time.Millisecond
				var waitGroup sync.WaitGroup
				defer waitGroup.Wait()
				for index := range 400 {
					b := h.addBlob(2 * testStripeSize)
					stalled := &testClient{expected: b.content, writeDelay: time.Hour, address: getAddress(index)}
					waitGroup.Go(func() { stalled.readBlob(t.Context(), h, b.path) })
					time.Sleep(20 * time.Millisecond)
					startTime := time.Now()
					h.requireRead(h.addBlob(1000))
					require.LessOrEqual(t, time.Since(startTime), fetch.ReadAheadTime)
					require.LessOrEqual(t, h.getMetric("read_memory_bytes"), float64(MinMemoryBytes))
				}
			})
		})
	}
}

func TestOnlyTrustedProxiesNameTheClientAndTheRequest(t *testing.T) {
	g := newHarness(t, Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}).gateway
	for _, test := range []struct{ peer, forwarded, expected string }{
		{"192.0.2.1:1", "198.51.100.1", "192.0.2.1"},
		{"10.0.0.1:1", "198.51.100.1", "198.51.100.1"},
		{"[::ffff:10.0.0.1]:1", "203.0.113.9, 198.51.100.1:80, 10.0.0.2", "198.51.100.1"},
		{"10.0.0.1:1", "198.51.100.1, unknown", "10.0.0.1"},
		{"10.0.0.1:1", "", "10.0.0.1"},
		{"10.0.0.1:1", "2001:db8::1:2", "2001:db8::"},
	} {
		request := newRequest(t.Context(), http.MethodGet, "/", nil, "X-Forwarded-For", test.forwarded, "X-Request-Id", "a-1")
		request.RemoteAddr = test.peer
		address, requestID := g.identifyRequest(request)
		require.Equal(t, test.expected, httpserver.GetClientKey(address).String())
		require.Equal(t, test.peer != "192.0.2.1:1", requestID == "a-1")
		request.Header.Set("X-Request-Id", `a"b`)
		_, requestID = g.identifyRequest(request)
		require.Regexp(t, "^[0-9a-f]{16}$", requestID)
	}
}
