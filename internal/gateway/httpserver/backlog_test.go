package httpserver

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// countRefusals queues readCount reads at once. getPassTime returns the duration of a pass, by its index.
func countRefusals(t *testing.T, readCount int, getPassTime func(index int) time.Duration) (refusedCount int64, duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		passCount, startTime := 0, time.Now()
		b := &readBacklog{waitForPass: func() { time.Sleep(getPassTime(passCount)); passCount++ }}
		var reads sync.WaitGroup
		var count atomic.Int64
		for range readCount {
			reads.Go(func() {
				if _, isRefused := b.waitForTurn(time.Millisecond); isRefused {
					count.Add(1)
				}
			})
		}
		reads.Wait()
		refusedCount, duration = count.Load(), time.Since(startTime)
		synctest.Wait()
		delay, isRefused := b.waitForTurn(0)
		require.Zero(t, delay, "the delay of a read without a backlog")
		require.False(t, isRefused)
		require.Equal(t, duration, time.Since(startTime))
	})
	return refusedCount, duration
}

func TestBacklogRefusesItsExcessWithinASecondButNotForAPause(t *testing.T) {
	const passTime = 10 * time.Millisecond
	batchCount := servedReadCount * runtime.GOMAXPROCS(0)
	refusedCount, duration := countRefusals(t, 120*batchCount, func(int) time.Duration { return passTime })
	require.EqualValues(t, 40*batchCount, refusedCount)
	require.Less(t, duration, time.Second)

	refusedCount, duration = countRefusals(t, 60*batchCount, func(index int) time.Duration {
		if index == 3 {
			return 2 * time.Second
		}
		return passTime
	})
	require.Zero(t, refusedCount)
	require.Equal(t, 2*time.Second+59*passTime, duration, "each pass starts one batch")
}

func TestAbandonedReadInTheAcceptQueueIsRefused(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the age of a request")
	}
	t.Parallel()
	server, err := Listen("127.0.0.1:0", Config{
		Handler: http.HandlerFunc(serveTest), GetMaxConnections: func() int { return 1000 }, Logger: slog.New(slog.DiscardHandler),
		RefusalHandler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }),
	})
	require.NoError(t, err)
	defer server.Close()
	waiting, abandoned := dialAddress(t, server.GetAddress(), nil), dialAddress(t, server.GetAddress(), nil)
	for _, c := range []client{waiting, abandoned} {
		_, err := io.WriteString(c, "GET /size/1 HTTP/1.1\r\nHost: gateway\r\n\r\n")
		require.NoError(t, err)
	}
	require.NoError(t, abandoned.Conn.(*net.TCPConn).CloseWrite())
	time.Sleep(abandonedDelay + 300*time.Millisecond)
	go server.Serve()
	for c, expected := range map[client]int{waiting: http.StatusOK, abandoned: http.StatusServiceUnavailable} {
		response, err := http.ReadResponse(c.reader, nil)
		require.NoError(t, err)
		require.Equal(t, expected, response.StatusCode)
		require.NoError(t, response.Body.Close())
	}
}

func TestPollBarrierReturnsAlsoAfterItsClose(t *testing.T) {
	barrier, err := newPollBarrier()
	require.NoError(t, err)
	for range 100_000 { // The pipe would be full if a pass left its byte.
		barrier.waitForPass()
	}
	require.NoError(t, barrier.close())
	barrier.waitForPass()
}
