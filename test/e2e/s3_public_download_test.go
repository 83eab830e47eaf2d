package e2e_test

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3ContinuesAPublicDownloadOfADeletedAccessKey(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", types.BucketCannedACLPublicRead)
	// The object exceeds what the sockets between S3 and the client can hold.
	content := testBlob{size: 24 << 20}.getContent()
	require.NoError(t, b.putObject("key", content))
	var body io.Reader
	waitUntil(t, func(c *assert.CollectT) {
		connection := s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, http.MethodGet, "/bucket/key", "")))
		response, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // sendBytes closes the connection.
		require.NoError(c, err)
		require.Equal(c, http.StatusOK, response.StatusCode)
		body = response.Body
	})
	output, err := s.server.runCommand("key", "delete", s.alice.AccessKey)
	require.NoError(t, err, output)
	time.Sleep(12 * time.Second) // The key and then the object are checked within 5 s each.
	received, err := io.ReadAll(body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, received))
}
