package httpserver

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestUnreadHTTP2BodyIsNotBufferedOnTheHeap(t *testing.T) {
	getHeapSize := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // It empties the pools.
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	content, sizes := make([]byte, 2*uploadWindowSize), make(chan int64, 2)
	getCertificate, clientConfig := newCertificate(t)
	server := startServer(t, Config{GetCertificate: getCertificate, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if time.Sleep(200 * time.Millisecond); r.URL.Path == "/refused" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		sizes <- getHeapSize()
		size, _ := io.Copy(io.Discard, r.Body)
		sizes <- size
	})})
	c := &http.Client{Timeout: testTimeout, Transport: &http.Transport{TLSClientConfig: clientConfig, ForceAttemptHTTP2: true}}
	defer c.CloseIdleConnections()
	sendContent := func(method, path string) {
		request, err := http.NewRequestWithContext(t.Context(), method, "https://"+server.GetAddress().String()+path, bytes.NewReader(content))
		require.NoError(t, err)
		response, err := c.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	// Discarded bodies must not block the connection.
	sendContent(http.MethodPut, "/refused")
	sendContent(http.MethodPost, "/refused")
	initialHeapSize := getHeapSize()
	sendContent(http.MethodPut, "/")
	require.Less(t, <-sizes-initialHeapSize, int64(uploadWindowSize/8))
	require.Equal(t, int64(len(content)), <-sizes)
}

func TestResponseToAnUnreadHTTP2BodyReceivesWindowUpdates(t *testing.T) {
	content := make([]byte, 4*maxBufferedBodySize)
	getCertificate, clientConfig := newCertificate(t)
	server := startServer(t, Config{GetCertificate: getCertificate, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(200 * time.Millisecond) // The body fills the window.
		_, _ = w.Write(content)
	})})
	c := &http.Client{Timeout: testTimeout, Transport: &http.Transport{
		TLSClientConfig: clientConfig, ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10},
	}}
	defer c.CloseIdleConnections()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "https://"+server.GetAddress().String(), bytes.NewReader(content))
	require.NoError(t, err)
	response, err := c.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	size, err := io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.EqualValues(t, len(content), size)
}

func TestStalledHTTP2UploadDoesNotBlockReads(t *testing.T) {
	stalled, resumed := make(chan struct{}), make(chan struct{})
	getCertificate, clientConfig := newCertificate(t)
	server := startServer(t, Config{GetCertificate: getCertificate, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			close(resumed)
			return
		}
		time.Sleep(200 * time.Millisecond) // The body fills the window.
		close(stalled)
		select {
		case <-resumed:
		case <-time.After(testTimeout / 2):
			w.WriteHeader(http.StatusRequestTimeout)
		}
	})})
	c := &http.Client{Timeout: testTimeout, Transport: &http.Transport{TLSClientConfig: clientConfig, ForceAttemptHTTP2: true}}
	defer c.CloseIdleConnections()
	sendRequest := func(method string, size int) (status int) {
		request, _ := http.NewRequestWithContext(t.Context(), method, "https://"+server.GetAddress().String(), bytes.NewReader(make([]byte, size)))
		response, err := c.Do(request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	readStatus := make(chan int, 1)
	go func() {
		<-stalled
		readStatus <- sendRequest(http.MethodGet, 0)
	}()
	require.Equal(t, http.StatusOK, sendRequest(http.MethodPut, 4*maxBufferedBodySize))
	require.Equal(t, http.StatusOK, <-readStatus)
}

func TestBodyOfACanceledHTTP2UploadIsDiscarded(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	bodies := make(chan io.Reader, 1)
	var readSize int
	getCertificate, clientConfig := newCertificate(t)
	server := startServer(t, Config{GetCertificate: getCertificate, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = r.Body.Read(make([]byte, 1)) // The rest of the first DATA frame stays buffered.
		cancel()
		<-r.Context().Done()
		readSize, _ = r.Body.Read(make([]byte, 1))
		bodies <- r.Body.(countedBody).ReadCloser
	})})
	c := &http.Client{Timeout: testTimeout, Transport: &http.Transport{TLSClientConfig: clientConfig, ForceAttemptHTTP2: true}}
	defer c.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "https://"+server.GetAddress().String(), bytes.NewReader(make([]byte, 1<<20)))
	require.NoError(t, err)
	response, err := c.Do(request)
	if err == nil {
		defer response.Body.Close()
	}
	require.ErrorIs(t, err, context.Canceled)
	body := <-bodies
	assert.Zero(t, readSize, "bytes read after the reset")
	require.Eventually(t, func() bool {
		count, _ := body.Read(make([]byte, 1))
		return count == 0
	}, testTimeout, 50*time.Millisecond, "the body is still buffered")
}

// bufferConn reads from input and writes to output.
type bufferConn struct {
	net.Conn
	input, output bytes.Buffer
}

func (c *bufferConn) Read(data []byte) (int, error)  { return c.input.Read(data) }
func (c *bufferConn) Write(data []byte) (int, error) { return c.output.Write(data) }

func TestWindowUpdatesReturnOnlyReceivedBytes(t *testing.T) {
	const dataSize = 1000
	var stream bufferConn
	c := newInputLimitedConn(&stream, nil)
	c.hasSentSettings, c.windowSize = true, maxBufferedBodySize
	stream.input.WriteString(http2.ClientPreface)
	clientFramer, serverFramer := http2.NewFramer(&stream.input, &stream.output), http2.NewFramer(c, nil)
	for _, increments := range [][]uint32{{dataSize, 1}, {dataSize - 1}, {dataSize}} {
		require.NoError(t, clientFramer.WriteData(1, false, make([]byte, dataSize)))
		_, err := io.ReadAll(c)
		require.NoError(t, err)
		for _, expected := range increments {
			require.NoError(t, serverFramer.WriteWindowUpdate(0, dataSize))
			frame, err := clientFramer.ReadFrame()
			require.NoError(t, err)
			require.Equal(t, expected, frame.(*http2.WindowUpdateFrame).Increment)
		}
	}
}
