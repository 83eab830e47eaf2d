package e2e_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3RecreatesTheParentOfItsSpoolDirectory(t *testing.T) {
	t.Parallel()
	// This catalog is outside --dir, like a PostgreSQL catalog.
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	require.NoError(t, os.RemoveAll(s.server.catalogFlags[1]))
	b, blob := createS3Bucket(t, s.server.url, s.alice, "bucket", ""), testBlob{size: 600_000}
	require.NoError(t, b.putObject("key", blob.getContent()))
	require.Equal(t, blob.getID(), b.getContentID(t, "key"))
}

func TestS3CompletionDownloadsOnlyThePartsThatItsInstanceLacks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	var downloadCount atomic.Int32
	proxy := newGatewayProxy(t, c)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.Method == http.MethodGet && response.ContentLength >= minPartSize {
			downloadCount.Add(1)
		}
		return nil
	}
	link := httptest.NewServer(proxy)
	t.Cleanup(link.Close)
	server := startS3Server(t, c, link.URL, catalogtest.NewSQLiteLocation(t))
	b, content := createS3Bucket(t, server.url, server.createKey(t, c.Token), "bucket", ""), testBlob{size: 3 * minPartSize}.getContent()
	completion, err := b.uploadParts("cached", content)
	require.NoError(t, err)
	_, err = b.CompleteMultipartUpload(b.ctx, completion)
	require.NoError(t, err)
	require.Zero(t, downloadCount.Load())

	completion, err = b.uploadParts("mixed", content)
	require.NoError(t, err)
	server.process.stopWithSignal(t, syscall.SIGKILL)
	server.startProcess(t)
	// The second part is replaced twice, so the instance also has a file that the object does not use.
	replaced := slices.Clone(content)
	for range 2 {
		replaced[minPartSize]++
		output, err := b.UploadPart(b.ctx, &s3.UploadPartInput{
			Bucket: b.name, Key: completion.Key, UploadId: completion.UploadId, PartNumber: new(int32(2)),
			Body: bytes.NewReader(replaced[minPartSize : 2*minPartSize]),
		})
		require.NoError(t, err)
		completion.MultipartUpload.Parts[1] = types.CompletedPart{PartNumber: new(int32(2)), ETag: output.ETag}
	}
	_, err = b.CompleteMultipartUpload(b.ctx, completion)
	require.NoError(t, err)
	require.EqualValues(t, 2, downloadCount.Load())
	require.Equal(t, computeID(content), b.getContentID(t, "cached"))
	require.Equal(t, computeID(replaced), b.getContentID(t, "mixed"))
}
