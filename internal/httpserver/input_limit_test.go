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

func TestWindowGrantsStayWithinTheBudget(t *testing.T) {
	var budget windowBudget
	var connections []*inputLimitedConn
	totalSize := 0
	for range 100 {
		stream, _ := net.Pipe()
		c := &inputLimitedConn{Conn: stream, budget: &budget}
		connections, totalSize = append(connections, c), totalSize+c.growWindow()+c.growWindow()
	}
	require.LessOrEqual(t, totalSize, windowBudgetSize)
	for _, c := range connections {
		require.NoError(t, c.Close())
		require.Zero(t, c.growWindow())
	}
	require.Equal(t, uploadWindowSize-maxBufferedBodySize, (&inputLimitedConn{budget: &budget}).growWindow())
}
