package e2e_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// deleteKey returns once the server refuses key, which b uses.
func (s *s3Server) deleteKey(t *testing.T, key s3Key, b s3Bucket) {
	output, err := s.runCommand("key", "delete", key.AccessKey)
	require.NoError(t, err, output)
	waitUntilKeyIsRefused(t, b)
}

func waitUntilKeyIsRefused(t *testing.T, b s3Bucket) {
	waitUntil(t, func(c *assert.CollectT) { require.Equal(c, "InvalidAccessKeyId", b.getContentID(c, "key")) })
}

// queuePublicDeletions withdraws the object "withdrawn" and deletes "deleted". The collector fails until the proxy's handler is reset.
func (s s3Setup) queuePublicDeletions(t *testing.T) s3Bucket {
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	for _, name := range []string{"withdrawn", "deleted"} {
		require.NoError(t, b.putObject(name, []byte(name)))
	}
	s.proxy.setHandler(func(r *http.Request, forward func() int) {
		if r.Method != http.MethodDelete {
			forward()
		}
	})
	require.NoError(t, b.setACL("withdrawn", privateACL))
	require.NoError(t, b.deleteObject("deleted"))
	return b
}

func TestS3FinishesWithdrawalsAfterTheLastKeyIsDeleted(t *testing.T) {
	t.Parallel()
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		location := newLocation(t)
		s := startS3Setup(t, location)
		s.server.deleteKey(t, s.alice, s.queuePublicDeletions(t))
		// This instance removes a token that it does not need 6 s after the deletion of its key.
		startS3Server(t, s.proxy.url, location, "--commit-timeout=1s")
		time.Sleep(7 * time.Second)
		s.proxy.setHandler(nil)
		s.waitUntilPrivateByID(t, "withdrawn")
		s.waitUntilPrivateByID(t, "deleted")

		source, err := catalog.Open(t.Context(), location)
		require.NoError(t, err)
		defer source.Close()
		waitUntil(t, func(c *assert.CollectT) {
			tokens, err := source.ListRetainedTokens(t.Context(), 0)
			require.NoError(c, err)
			require.Empty(c, tokens)
		})
	})
}

func TestS3DeletedKeyPublishesNoUpload(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	isStoring, isKeyDeleted, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	s.proxy.setHandler(func(_ *http.Request, forward func() int) {
		s.proxy.setHandler(func(r *http.Request, forward func() int) {
			assert.NotContains(t, r.URL.Path, "/publish")
			forward()
		})
		close(isStoring)
		select {
		case <-isKeyDeleted:
			forward()
		case <-t.Context().Done():
		}
	})
	go func() { result <- b.putObject("key", []byte("content")) }()
	select {
	case <-isStoring:
	case err := <-result:
		t.Fatalf("PutObject returned %v before it reached the gateway", err)
	}
	s.server.deleteKey(t, s.alice, b)
	close(isKeyDeleted)
	require.Equal(t, "AccessDenied", getErrorCode(<-result))
}

func TestS3FinishesWithdrawalsAfterTheLastTokenIsRevoked(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 261)
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := s.queuePublicDeletions(t)
	s.runOperatorCommand(t, "token", "revoke", "alice")
	waitUntilKeyIsRefused(t, b)
	s.proxy.setHandler(nil)
	s.waitUntilPrivateByID(t, "withdrawn")
}
