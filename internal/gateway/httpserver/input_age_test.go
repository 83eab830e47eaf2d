package httpserver

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bugs 7821 and 8080.
func TestOnlyAnAbandonedReadInTheAcceptQueueIsDropped(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the age of a request")
	}
	t.Parallel()
	const request, pipelinedCount = "GET /size/1 HTTP/1.1\r\nHost: gateway\r\n\r\n", 3
	var handledCount atomic.Int32
	server, err := Listen("127.0.0.1:0", Config{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			handledCount.Add(1)
			serveTest(w, r)
		}),
		RefusalHandler:    http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }),
		GetMaxConnections: func() int { return 1000 }, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer server.Close()
	sendRequests := func() client {
		c := dialAddress(t, server.GetAddress(), nil)
		_, err := io.WriteString(c, strings.Repeat(request, pipelinedCount))
		require.NoError(t, err)
		return c
	}
	abandoned, waiting, halfClosed := sendRequests(), sendRequests(), sendRequests()
	require.NoError(t, abandoned.Close())
	require.NoError(t, halfClosed.Conn.(*net.TCPConn).CloseWrite())
	time.Sleep(abandonedAge + 300*time.Millisecond)
	go server.Serve()
	for _, c := range []client{waiting, halfClosed} {
		for range pipelinedCount {
			response, err := http.ReadResponse(c.reader, nil)
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, response.StatusCode)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			require.Len(t, body, 1)
		}
	}
	require.NoError(t, waiting.Close())
	require.Eventually(t, func() bool { return server.connections.getCount() == 0 }, testTimeout, time.Millisecond)
	require.EqualValues(t, 2*pipelinedCount, handledCount.Load())
}
