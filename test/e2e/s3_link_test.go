package e2e_test

import (
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/knownbug"
)

// corruptNextRead inverts one bit of the next content that the link relays.
func (l *faultyLink) corruptNextRead() (isCorrupted *atomic.Bool) {
	isCorrupted = new(atomic.Bool)
	l.setHandler(func(w http.ResponseWriter, r *http.Request) {
		response := httptest.NewRecorder()
		l.gateway.ServeHTTP(response, r)
		if r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, "/v1/blobs/") &&
			response.Code < http.StatusMultipleChoices && !isCorrupted.Swap(true) {
			response.Body.Bytes()[0] ^= 1
		}
		maps.Copy(w.Header(), response.Header())
		w.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(w)
	})
	return isCorrupted
}

// requireFailureOrContent reads byteRange, or all of the object if that is nil.
func (b s3Bucket) requireFailureOrContent(t *testing.T, byteRange *string, expected []byte) {
	output, err := b.GetObject(b.ctx, &s3.GetObjectInput{Bucket: b.name, Key: new("key"), Range: byteRange})
	if err != nil {
		return
	}
	defer output.Body.Close()
	if content, err := io.ReadAll(output.Body); err == nil {
		require.Equal(t, computeID(expected), computeID(content))
	}
}

func TestS3DetectsCorruptionOnTheLinkToTheGateway(t *testing.T) {
	t.Parallel()
	link, _, b := startS3BehindLink(t, nil, false)
	for _, size := range []int{100, 3 << 20} {
		t.Run(fmt.Sprintf("download of %d bytes", size), func(t *testing.T) {
			content := testBlob{size: size}.getContent()
			require.NoError(t, b.putObject("key", content))
			isCorrupted := link.corruptNextRead()
			b.requireFailureOrContent(t, nil, content)
			require.True(t, isCorrupted.Load())
			require.Equal(t, computeID(content), b.getContentID(t, "key"))
		})
	}
	t.Run("copied range", func(t *testing.T) {
		require.NoError(t, b.putObject("key", []byte("content")))
		upload, err := b.CreateMultipartUpload(b.ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: new("copy")})
		require.NoError(t, err)
		input := &s3.UploadPartCopyInput{
			Bucket: b.name, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
			CopySource: new("bucket/key"), CopySourceRange: new("bytes=0-3"),
		}
		link.corruptNextRead()
		_, err = b.UploadPartCopy(b.ctx, input)
		require.Equal(t, "ServiceUnavailable", getErrorCode(err))
		part, err := b.UploadPartCopy(b.ctx, input)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum([]byte("cont"))), *part.CopyPartResult.ETag)
	})
}

func TestS3DetectsACorruptedRangeOnTheLinkToTheGateway(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 146)
	link, _, b := startS3BehindLink(t, []byte("content"), false)
	link.corruptNextRead()
	b.requireFailureOrContent(t, new("bytes=0-3"), []byte("cont"))
}
