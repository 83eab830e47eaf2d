package e2e_test

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// The lock stands for a server that falls silent after the lookup of the bucket.
func TestS3RefusesAListingPromptlyWhenPostgreSQLFallsSilent(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8622)
	s := startPostgresSetup(t)
	createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	defer s.beginTransaction(t, "LOCK TABLE objects").Rollback() //nolint:errcheck // It has changed nothing.
	startTime := time.Now()
	newGatewayClient(s.server.url, "").sendRequest(t, http.MethodGet, "/bucket", nil).requireStatus(t, http.StatusServiceUnavailable)
	require.Less(t, time.Since(startTime), failoverLimit)
}

func TestS3DeletesAPartThatWasReplacedAtThePreviousRelease(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8624)
	old := startLegacyS3Setup(t, catalogtest.NewSQLiteLocation(t))
	old.server.process.stopWithSignal(t, syscall.SIGTERM)
	previous := old.startPreviousServer(t)
	b := createS3Bucket(t, previous.url, old.alice, "bucket", "")
	upload, err := b.uploadParts("key", []byte("replaced"))
	require.NoError(t, err)
	_, err = b.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: b.name, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("final"),
	})
	require.NoError(t, err)
	previous.stopAfterCheckpoint(t)
	s := old.startUpgradedServer(t)
	b = newS3Bucket(t, s.server.url, s.alice, "bucket")
	_, err = b.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: b.name, Key: upload.Key, UploadId: upload.UploadId})
	require.NoError(t, err)
	s.server.waitUntilCollected(t)
	for _, listed := range s.listReferences(t, t) {
		require.NotContains(t, listed.Name, "s3-part/")
	}
}
