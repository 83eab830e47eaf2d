package e2e_test

import (
	"bufio"
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3FinishesItsTransfersAfterSIGTERM(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	// The object exceeds what the sockets between S3 and the client can hold.
	content := testBlob{size: 24 << 20}
	require.NoError(t, b.putObject("key", content.getContent()))
	isHeld, release := s.proxy.holdNextWrite(t, "")
	upload := s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, http.MethodPut, "/bucket/upload", "upload")))
	<-isHeld
	var download *http.Response
	waitUntil(t, func(c *assert.CollectT) {
		connection := s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, http.MethodGet, "/bucket/key", "")))
		var err error
		download, err = http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // The connection is closed.
		require.NoError(c, err)
		require.Equal(c, http.StatusOK, download.StatusCode)
	})

	require.NoError(t, s.server.process.command.Process.Signal(syscall.SIGTERM))
	time.Sleep(12 * time.Second) // versitygw waits for 10 s.
	newGatewayClient(s.server.metricsURL, "").sendRequest(t, http.MethodGet, "/readyz", nil).
		requireStatus(t, http.StatusServiceUnavailable)
	release()
	receiveResponse(t, upload).requireStatus(t, http.StatusOK)
	received, err := io.ReadAll(download.Body)
	require.NoError(t, err)
	require.Equal(t, content.getID(), computeID(received))
	// The idle connections, which stay open, do not delay the exit.
	select {
	case <-s.server.process.exited:
	case <-time.After(45 * time.Second):
		t.Fatal("gimbal-s3 is running 45 s after its last transfer")
	}
}
