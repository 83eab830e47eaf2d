package e2e_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3StoresNothingThatWasCorruptedOnItsWayFromTheGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	var isCorrupting atomic.Bool
	proxy := newGatewayProxy(t, c)
	proxy.ModifyResponse = func(response *http.Response) error {
		if request := response.Request; !isCorrupting.Load() || request.Method != http.MethodGet ||
			!strings.HasPrefix(request.URL.Path, "/v1/blobs/") || response.StatusCode >= http.StatusMultipleChoices {
			return nil
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		if err == nil {
			content[0] ^= 1
		}
		response.Body = io.NopCloser(bytes.NewReader(content))
		return err
	}
	link := httptest.NewServer(proxy)
	t.Cleanup(link.Close)
	server := startS3Server(t, c, link.URL, catalogtest.NewSQLiteLocation(t))
	b, content := createS3Bucket(t, server.url, server.createKey(t, c.Token), "bucket", ""), testBlob{size: minPartSize + 1}
	completion, err := b.uploadParts("key", content.getContent())
	require.NoError(t, err)

	isCorrupting.Store(true)
	_, err = b.CompleteMultipartUpload(b.ctx, completion)
	require.Equal(t, "ServiceUnavailable", getErrorCode(err))
	isCorrupting.Store(false)
	_, err = b.CompleteMultipartUpload(b.ctx, completion)
	require.NoError(t, err)
	require.Equal(t, content.getID(), b.getContentID(t, "key"))

	isCorrupting.Store(true)
	_, err = b.CopyObject(b.ctx, &s3.CopyObjectInput{
		Bucket: b.name, Key: new("copy"), CopySource: new("bucket/key"), ChecksumAlgorithm: types.ChecksumAlgorithmSha256,
	})
	require.Equal(t, "ServiceUnavailable", getErrorCode(err))
}
