package httpserver

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
	time.Sleep(abandonedAge + 300*time.Millisecond)
	go server.Serve()
	for c, expected := range map[client]int{waiting: http.StatusOK, abandoned: http.StatusServiceUnavailable} {
		response, err := http.ReadResponse(c.reader, nil)
		require.NoError(t, err)
		require.Equal(t, expected, response.StatusCode)
		require.NoError(t, response.Body.Close())
	}
}
