package e2e_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3RefusesPartNumbersThatOverflow(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	upload, err := b.uploadParts("key", []byte("first"))
	require.NoError(t, err)
	// Each number is 1 after a conversion to int32.
	for _, partNumber := range []string{"4294967297", "-4294967295"} {
		readTarget := "/bucket/key?partNumber=" + partNumber
		writeTarget := readTarget + "&uploadId=" + *upload.UploadId
		s.sendSigned(t, http.MethodHead, readTarget, "").requireStatus(t, http.StatusBadRequest)
		for _, response := range []httpResponse{
			s.sendSigned(t, http.MethodGet, readTarget, ""),
			s.sendSigned(t, http.MethodPut, writeTarget, "second"),
			s.sendSigned(t, http.MethodPut, writeTarget, "", "X-Amz-Copy-Source", "bucket/key"),
		} {
			response.requireStatus(t, http.StatusBadRequest)
			require.Contains(t, string(response.body), "<Code>InvalidArgument</Code>")
		}
	}
	_, err = b.CompleteMultipartUpload(b.ctx, upload)
	require.NoError(t, err)
	require.Equal(t, computeID([]byte("first")), b.getContentID(t, "key"))
}

func TestS3StoresObjectHeadersFromAPresignedQuery(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	expected := url.Values{
		"Cache-Control": {"no-store"}, "Content-Disposition": {"attachment"}, "Content-Encoding": {"br"},
		"Content-Language": {"de"}, "Content-Type": {"video/mp4"},
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut,
		s.server.url+"/bucket/key?X-Amz-Expires=900&"+expected.Encode(), nil)
	require.NoError(t, err)
	presignedURL, _, err := v4.NewSigner().PresignHTTP(t.Context(), s.alice.getCredentials(), request,
		unsignedPayload, "s3", "us-east-1", time.Now())
	require.NoError(t, err)
	checkUpload := func(headers ...string) {
		s.byKey.sendRequest(t, http.MethodPut, strings.TrimPrefix(presignedURL, s.server.url),
			strings.NewReader("content"), headers...).requireStatus(t, http.StatusOK)
		stored := s.sendSigned(t, http.MethodHead, "/bucket/key", "")
		for name := range expected {
			assert.Equal(t, expected.Get(name), stored.header.Get(name), "%s with request headers %q", name, headers)
		}
	}
	checkUpload()

	expected.Set("Content-Type", "audio/mp4")
	expected.Set("Content-Encoding", "zstd")
	checkUpload("Content-Type", "audio/mp4", "Content-Encoding", "zstd")
	checkUpload("Content-Type", "audio/mp4", "Content-Encoding", "aws-chunked, zstd")
}
