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

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// A former primary answers reads, its commits wait for the promoted replica, and that replica's instances end its checkpoint.
func TestS3StopsServingFromAFormerPrimary(t *testing.T) {
	t.Parallel()
	s := startPostgresSetup(t)
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	require.NoError(t, b.putObject("key", testBlob{size: 24 << 20}.getContent()))
	// The last checkpoint covers all writes, so that the next process does not replace it.
	s.server.stopAfterCheckpoint(t)
	s.server.startProcess(t)
	primary, err := catalog.Open(t.Context(), s.location)
	require.NoError(t, err)
	defer primary.Close()
	var body io.Reader
	waitUntil(t, func(c *assert.CollectT) {
		connection := s.server.sendBytes(t, []byte("GET /bucket/key HTTP/1.1\r\nHost: localhost\r\n\r\n"))
		response, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // sendBytes closes the connection.
		require.NoError(c, err)
		require.Equal(c, http.StatusOK, response.StatusCode)
		body = response.Body
	})
	s.disconnectStandby(t)
	checkpoint, err := primary.GetCheckpoint(t.Context())
	require.NoError(t, err)
	service, err := client.New(client.Config{URL: s.Gateways[0].URL, Token: s.createToken(t, "promoted", "--s3-service")})
	require.NoError(t, err)
	defer service.Close()
	reference := checkpoint.GetReference()
	waitUntil(t, func(c *assert.CollectT) {
		require.NoError(c, service.ForOwner(reference.Owner).Delete(t.Context(), reference.BlobID, client.WithReference(reference.Name)))
	})

	// The download makes progress, and would last for ten minutes.
	for err == nil {
		_, err = io.CopyN(io.Discard, body, 4<<10)
		time.Sleep(100 * time.Millisecond)
	}
	require.ErrorIs(t, err, syscall.ECONNRESET)
	waitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, s.server.process.getOutput(), "error: the catalog is an outdated copy")
	})
}
