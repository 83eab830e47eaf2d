package e2e_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestS3RefusesDownloadsBeyondItsMemoryLimit(t *testing.T) {
	t.Parallel()
	const viewerCount, heapSize, minDownloadSize = 64, 32 << 20, 512 << 10
	video := testBlob{size: 16 << 20} // The sockets hold less.
	_, server, b := startS3BehindLink(t, video.getContent(), false)
	require.NoError(t, b.putObject("image", []byte("image")))
	server.process.stopWithSignal(t, syscall.SIGTERM)
	server.executablePath, server.catalogFlags = "/usr/bin/env", append([]string{"GOMEMLIMIT=32MiB", server.executablePath}, server.catalogFlags...)
	server.startProcess(t)

	var viewers []net.Conn
	closeViewers := func() {
		for _, viewer := range viewers {
			viewer.Close()
		}
	}
	defer closeViewers()
	pausedCount := 0
	for range viewerCount {
		viewer, err := net.Dial("tcp", strings.TrimPrefix(server.url, "http://"))
		require.NoError(t, err)
		viewers = append(viewers, viewer)
		_, err = io.WriteString(viewer, "GET /bucket/key HTTP/1.1\r\nHost: localhost\r\nOrigin: https://app.test\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(viewer), nil) //nolint:bodyclose // That would read the body.
		require.NoError(t, err)
		if response.StatusCode == http.StatusOK {
			pausedCount++
		} else {
			require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
			require.NotEmpty(t, response.Header.Get("Retry-After"))
		}
	}
	require.Positive(t, pausedCount)
	require.LessOrEqual(t, pausedCount*minDownloadSize, heapSize/2)
	require.Equal(t, computeID([]byte("image")), b.getContentID(t, "image"))
	require.NoError(t, b.putObject("upload", []byte("upload")))
	closeViewers()
	waitUntil(t, func(c *assert.CollectT) { require.Equal(c, video.getID(), b.getContentID(c, "key")) })
}
