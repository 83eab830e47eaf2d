package httpserver

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// frameClient is an HTTP/2 client whose flow control never blocks the server.
type frameClient struct {
	*http2.Framer
	t *testing.T
}

func startHTTP2(t *testing.T, handler http.Handler) (*Server, frameClient) {
	getCertificate, clientConfig := newCertificate(t)
	server := startServer(t, Config{GetCertificate: getCertificate, Handler: handler})
	clientConfig.NextProtos = []string{http2Protocol}
	c := dialAddress(t, server.GetAddress(), clientConfig)
	require.NoError(t, c.Conn.(interface{ NetConn() net.Conn }).NetConn().(*net.TCPConn).SetReadBuffer(32<<10))
	_, err := io.WriteString(c, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(c, c)
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}))
	require.NoError(t, framer.WriteWindowUpdate(0, 1<<30))
	return server, frameClient{framer, t}
}

func (c frameClient) sendGet(streamID uint32, path string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for name, value := range map[string]string{":method": "GET", ":scheme": "https", ":authority": "gateway", ":path": path} {
		require.NoError(c.t, encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
	}
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true,
	}))
}

// skipFrames reads up to and including the next frame of the expected type.
func (c frameClient) skipFrames(expected http2.FrameType) {
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if frame.Header().Type == expected {
			return
		}
	}
}

// readBody returns the size of the next body. It sends a WINDOW_UPDATE for each frame.
func (c frameClient) readBody() (size int) {
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err, "after %d bytes", size)
		if data, isData := frame.(*http2.DataFrame); isData {
			if size += len(data.Data()); data.StreamEnded() {
				return size
			}
			require.NoError(c.t, c.WriteWindowUpdate(0, data.Length))
		}
	}
}

func startShutdown(t *testing.T, server *Server) <-chan error {
	result := make(chan error, 1)
	go func() { result <- server.Shutdown(t.Context()) }()
	require.Eventually(t, server.isDraining.Load, testTimeout, time.Millisecond)
	return result
}

func TestShutdownSendsGoAwayToABusyHTTP2Client(t *testing.T) {
	released := make(chan struct{})
	server, c := startHTTP2(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _ = http.NewResponseController(w).Flush(); r.URL.Path == "/slow" {
			<-released
		}
	}))
	c.sendGet(1, "/slow")
	c.skipFrames(http2.FrameHeaders)
	result := startShutdown(t, server)
	c.sendGet(3, "/")
	c.skipFrames(http2.FrameGoAway)
	require.Empty(t, result)
	close(released)
	require.NoError(t, <-result)
}

func TestShutdownDeliversTheEndOfASlowHTTP2Response(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the unacknowledged bytes of a socket")
	}
	server, c := startHTTP2(t, nil)
	c.sendGet(1, "/size/300000")
	c.skipFrames(http2.FrameHeaders)
	result := startShutdown(t, server)
	time.Sleep(2500 * time.Millisecond) // net/http closes the connection 1 s after the handler's last write.
	require.Empty(t, result)
	require.Equal(t, 300_000, c.readBody())
	require.NoError(t, <-result)
}

// The test calls SetWriteDeadline as net/http does before a write, instead of waiting for writeTimeout.
func TestHTTP2SocketMayBlockUntilTheDeadlineOfItsStream(t *testing.T) {
	server, c := startHTTP2(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Hour))
		serveTest(w, r)
	}))
	c.sendGet(1, "/size/5000000")
	c.skipFrames(http2.FrameHeaders)
	time.Sleep(200 * time.Millisecond)
	conn := server.connections.listConnections()[0]
	require.NoError(t, conn.SetWriteDeadline(time.Now()))
	time.Sleep(100 * time.Millisecond)
	require.Equal(t, 5_000_000, c.readBody())
}
