package e2e_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3RefusesParametersThatItWouldIgnore(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	s.createBucketWithObject(t, "source")
	t.Run("version ID", func(t *testing.T) {
		_, requireUnchanged := s.createBucketWithObject(t, "version")
		const target = "/version/key?versionId=abc"
		assert.Equal(t, http.StatusNotImplemented, s.sendSigned(t, http.MethodPut, target, "next").status)
		assert.Equal(t, http.StatusNotImplemented, s.sendSigned(t, http.MethodPut, target, "", "X-Amz-Copy-Source", "source/key").status)
		for _, method := range []string{http.MethodGet, http.MethodPut} {
			assert.Contains(t, string(s.sendSigned(t, method, target+"&acl", "", "X-Amz-Acl", "public-read").body), "NoSuchVersion")
		}
		requireUnchanged()
		s.byKey.sendRequest(t, http.MethodGet, "/version/key", nil).requireStatus(t, http.StatusForbidden)
		s.sendSigned(t, http.MethodPut, "/version/key?acl&versionId=null", "", "X-Amz-Acl", "public-read").requireStatus(t, http.StatusOK)
	})
	t.Run("copy range", func(t *testing.T) {
		b, requireUnchanged := s.createBucketWithObject(t, "range")
		partTarget, _ := uploadSinglePart(t, b, "part")
		partTarget += "&partNumber=1"
		headers := []string{"X-Amz-Copy-Source-Range", "bytes=0-3", "X-Amz-Copy-Source", "source/key"}
		s.sendSigned(t, http.MethodPut, "/range/key", "", headers...).requireStatus(t, http.StatusNotImplemented)
		s.sendSigned(t, http.MethodPut, partTarget, "", headers[:2]...).requireStatus(t, http.StatusNotImplemented)
		s.sendSigned(t, http.MethodPut, partTarget, "", headers...).requireStatus(t, http.StatusOK)
		requireUnchanged()
	})
	t.Run("trailer", func(t *testing.T) {
		s.sendSigned(t, http.MethodPut, "/source/trailer", "content", "X-Amz-Trailer", "unknown").requireStatus(t, http.StatusBadRequest)
	})
	t.Run("sandbox of the health check", func(t *testing.T) {
		response := s.byKey.sendRequest(t, http.MethodGet, "/_healthz", nil).requireStatus(t, http.StatusOK)
		require.Equal(t, "sandbox", response.header.Get("Content-Security-Policy"))
	})
}

func TestS3CountsASlowCompletionByItsOutcome(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	target, body := uploadSinglePart(t, b, "part")
	_, release := s.proxy.holdNextWrite(t, "")
	response, err := s.byKey.client.Do(s.signRequest(t, http.MethodPost, target, body, "If-None-Match", "*"))
	require.NoError(t, err)
	require.NoError(t, b.putObject("key", []byte("earlier")))
	release()
	require.Contains(t, string(readS3Response(t, response).body), "PreconditionFailed")
	metrics := string(newGatewayClient(s.server.metricsURL, "").sendRequest(t, http.MethodGet, "/metrics", nil).body)
	require.Contains(t, metrics, `gimbal_s3_requests_total{code="PreconditionFailed",operation="s3_CompleteMultipartUpload"} 1`)
	require.NotContains(t, metrics, `code="OK",operation="s3_CompleteMultipartUpload"`)
}

func TestS3EvaluatesETagListsAndWeakETags(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	_, requireUnchanged := s.createBucketWithObject(t, "bucket")
	etag := s.sendSigned(t, http.MethodHead, "/bucket/key", "").requireStatus(t, http.StatusOK).header.Get("ETag")
	for _, c := range []struct {
		name, value            string
		readStatus, copyStatus int
	}{
		{"If-Match", `"other", ` + etag, 200, 200},
		{"If-Match", `"other", "a,*,b"`, 412, 412},
		{"If-Match", "W/" + etag, 412, 412},
		{"If-None-Match", etag + `,"other"`, 304, 412},
		{"If-None-Match", "W/" + etag, 304, 412},
		{"If-None-Match", `"other", W/` + etag, 304, 412},
		{"If-None-Match", `W/"other", "a,*,b"`, 200, 200},
	} {
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			assert.Equal(t, c.readStatus, s.sendSigned(t, method, "/bucket/key", "", c.name, c.value).status, "%s %v", method, c)
		}
		assert.Equal(t, c.copyStatus, s.sendSigned(t, http.MethodPut, "/bucket/copy", "",
			"X-Amz-Copy-Source", "bucket/key", "X-Amz-Copy-Source-"+c.name, c.value).status, "copy %v", c)
	}
	s.sendSigned(t, http.MethodPut, "/bucket/key", "next", "If-None-Match", "W/"+etag).requireStatus(t, http.StatusPreconditionFailed)
	requireUnchanged()
}

func TestS3AcceptsKeysWithDotSegments(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	for _, key := range []string{".", "..", "../a", "a/..", "../_healthz"} {
		completion, err := b.uploadParts(key, []byte(key))
		require.NoError(t, err, key)
		_, err = b.CompleteMultipartUpload(b.ctx, completion)
		require.NoError(t, err, key)
		require.NoError(t, b.setACL(key, publicACL), key)
		s.sendSigned(t, http.MethodDelete, "/bucket/"+key+"?cors", "").requireStatus(t, http.StatusNotImplemented)
		require.Equal(t, computeID([]byte(key)), b.getContentID(t, key), key)
	}
}

func TestS3NamesTheErrorOfAKeyOfSlashes(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	for _, key := range []string{"/", "//"} {
		assert.Equal(t, "InvalidURI", getErrorCode(b.putObject(key, []byte("content"))), key)
		assert.Equal(t, "InvalidURI", getErrorCode(b.deleteObject(key)), key)
	}
}
