package e2e_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 8371.
func TestS3DeletesReplacedPartsWithTheirUpload(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append([]string{"--cache-bytes=0"}, smallClusterFlags...)...)
	server := startS3Server(t, c, c.Gateways[0].URL, catalogtest.NewSQLiteLocation(t), "--retention=1h")
	b := createS3Bucket(t, server.url, server.createKey(t, c.Token), "bucket", "")
	require.NoError(t, b.putObject("source", []byte("copied")))
	completion, err := b.uploadParts("key", []byte("uploaded"))
	require.NoError(t, err)
	_, err = b.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
		Bucket: b.name, Key: completion.Key, UploadId: completion.UploadId, PartNumber: new(int32(1)), CopySource: new("bucket/source"),
	})
	require.NoError(t, err)
	part, err := b.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: b.name, Key: completion.Key, UploadId: completion.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("final"),
	})
	require.NoError(t, err)
	completion.MultipartUpload.Parts[0].ETag = part.ETag
	_, err = b.CompleteMultipartUpload(t.Context(), completion)
	require.NoError(t, err)
	require.NoError(t, b.deleteObject("source"))
	output, err := server.runCommand("purge", "bucket")
	require.NoError(t, err, output)
	owner := newGatewayClient(c.Gateways[0].URL, c.Token)
	for content, status := range map[string]int{"uploaded": http.StatusNotFound, "copied": http.StatusNotFound, "final": http.StatusOK} {
		waitForStatusCode(t, owner, http.MethodGet, "/v1/blobs/"+computeID([]byte(content)), status)
	}
}
