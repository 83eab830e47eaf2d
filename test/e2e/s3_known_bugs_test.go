package e2e_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3WriteAbandonedBehindAProxyDoesNotUndoALaterConditionalOne(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 120)
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	finishAbandoned := s.abandonBehindProxy(t, s.signRequest(t, http.MethodPut, "/bucket/key", "abandoned"))
	s.sendSigned(t, http.MethodPut, "/bucket/key", "later", "If-Match", "*").requireStatus(t, http.StatusOK)
	finishAbandoned()
	require.Equal(t, computeID([]byte("later")), b.getContentID(t, "key"))
}

func TestS3KilledPublicationLeavesAPrivateObjectPrivateByIDAtOnce(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 226)
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	s.killDuringPublication(t)
	s.byID.sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte("bucket")), nil).requireStatus(t, http.StatusNotFound)
}

func TestS3RestoreKeepsAQueuedDeletion(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 264)
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	require.NoError(t, b.putObject("deleted", []byte("deleted")))
	restoreBackup := s.server.writeBackup(t)
	s.server.restartWithDeletionDelay(t)
	require.NoError(t, b.deleteObject("deleted"))
	restoreBackup()
	s.waitUntilPrivateByID(t, "deleted")
	require.Equal(t, "BlobDeleted", b.getContentID(t, "deleted"))
}
