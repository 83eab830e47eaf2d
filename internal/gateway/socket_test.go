package gateway

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"net"
	"net/http"
	"net/url"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/gateway/httpserver"
)

// startServer serves h on a loopback socket.
func (h *harness) startServer() *net.TCPAddr {
	server, err := httpserver.Listen("127.0.0.1:0", httpserver.Config{
		Handler: h.gateway, GetMaxConnections: func() int { return 100 }, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(h.t, err)
	go server.Serve()
	h.t.Cleanup(server.Close)
	return server.GetAddress().(*net.TCPAddr)
}

// sendOverTCP sends a GET to a real server of the gateway, from a socket with a small receive buffer.
func (h *harness) sendOverTCP(path string) *net.TCPConn {
	connection, err := net.DialTCP("tcp", nil, h.startServer())
	require.NoError(h.t, err)
	h.t.Cleanup(func() { connection.Close() })
	require.NoError(h.t, connection.SetReadBuffer(128<<10))
	_, err = fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: gateway\r\n\r\n", path)
	require.NoError(h.t, err)
	return connection
}

func requireBody(t *testing.T, connection net.Conn, expected []byte) {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, body))
}

func TestHalfClosedClientGetsItsResponse(t *testing.T) {
	h := newHarness(t, Config{})
	h.latency = 10 * time.Millisecond
	for _, size := range []int{1000, 11 << 20} {
		b := h.addBlob(size)
		connection := h.sendOverTCP(b.path)
		require.NoError(t, connection.CloseWrite())
		requireBody(t, connection, b.content)
	}
}

func TestStreamDoesNotFillTheSocketBuffer(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the unsent bytes of a socket are known only on Linux")
	}
	h := newHarness(t, Config{})
	b := h.addBlob(20 << 20)
	connection := h.sendOverTCP(b.path)
	require.Eventually(t, func() bool { return h.getMetric("read_memory_bytes") > 0 && h.getMetric("admitted_bytes") == 0 },
		time.Minute, 10*time.Millisecond)
	require.Never(t, func() bool { return h.getFetchedBytes() > 4*testStripeSize }, 300*time.Millisecond, 10*time.Millisecond)
	requireBody(t, connection, b.content)
}

func TestDownloadParameterNamesAnAttachment(t *testing.T) {
	h := newHarness(t, Config{})
	path := h.addBlob(10).path
	require.Empty(t, h.sendGet(path+"?other=1").Header().Get("Content-Disposition"))
	for _, name := range []string{"", "a.bin", `say "hi"; x=y`, "zoë\r\nSet-Cookie: a"} {
		value := h.sendGet(path + "?download=" + url.QueryEscape(name)).Header().Get("Content-Disposition")
		disposition, parameters, err := mime.ParseMediaType(value)
		require.NoError(t, err)
		require.Equal(t, []string{"attachment", name}, []string{disposition, parameters["filename"]})
		require.NotContains(t, value, "\n")
	}
	for _, query := range []string{"download=a&download=b", "download=%ff", "download=" + strings.Repeat("a", 256)} {
		requireError(t, h.sendGet(path+"?"+query), http.StatusBadRequest, "malformed")
	}
}

func TestAccessLogHasTheRequestIDAndTheStages(t *testing.T) {
	var output bytes.Buffer
	runInBubble(t, Config{AccessLogger: slog.New(slog.NewJSONHandler(&output, nil))}, func(t *testing.T, h *harness) {
		h.latency, h.bytesPerSecond = 5*time.Millisecond, 1e6
		b := h.addBlob(2000)
		requestID := h.sendGet(b.path + "?reference=secret").Header().Get("X-Request-Id")
		var line map[string]any
		require.NoError(t, json.Unmarshal(output.Bytes(), &line))
		require.Subset(t, line, map[string]any{
			"request_id": requestID, "client": "192.0.2.1", "path": b.path, "status": 200.0, "bytes": 2000.0,
			"source": "nodes", "admission_ms": 0.0, "record_ms": 5.0, "status_ms": 7.0, "total_ms": 7.0,
		})
		require.NotEqual(t, requestID, h.sendGet("/unknown").Header().Get("X-Request-Id"))
	})
}
