package e2e_test

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

func TestS3FinishesWithdrawalsWithoutAKeyOrTokenOfTheOwner(t *testing.T) {
	t.Parallel()
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		s := startS3Setup(t, newLocation(t))
		b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
		for _, name := range []string{"withdrawn", "deleted"} {
			require.NoError(t, b.putObject(name, []byte(name)))
		}
		s.proxy.setHandler(func(r *http.Request, forward func() int) {
			if r.Method != http.MethodDelete {
				forward()
			}
		})
		s.startSigned(t, http.MethodPut, "/bucket/withdrawn?acl", "X-Amz-Acl", "private")
		s.startSigned(t, http.MethodDelete, "/bucket/deleted")
		s.waitForStatusByKey(t, "/bucket/withdrawn", http.StatusForbidden)
		s.waitForStatusByKey(t, "/bucket/deleted", http.StatusNotFound)
		s.server.deleteKey(t, s.alice, b)
		s.runOperatorCommand(t, "token", "revoke", "alice")
		s.server.process.stopWithSignal(t, syscall.SIGKILL)
		s.proxy.setHandler(nil)
		s.server.startProcess(t)
		s.waitUntilPrivateByID(t, "withdrawn")
		s.waitUntilPrivateByID(t, "deleted")
		s.server.waitUntilCollected(t)
	})
}

func TestS3DeletedKeyPublishesNoUpload(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	isStoring, isKeyDeleted, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	s.proxy.setHandler(func(_ *http.Request, forward func() int) {
		s.proxy.setHandler(func(r *http.Request, forward func() int) {
			assert.False(t, isGrantAddition(r))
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
