package e2e_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// withAttempts gives a call the SDK's retries, with a short backoff.
func withAttempts(attemptCount int) func(*s3.Options) {
	return func(options *s3.Options) {
		options.Retryer = retry.AddWithMaxBackoffDelay(retry.AddWithMaxAttempts(retry.NewStandard(), attemptCount), 100*time.Millisecond)
	}
}

// withLostResponse replaces the status of a call's first attempt with 503, and calls beforeRetry.
func withLostResponse(beforeRetry func()) func(*s3.Options) {
	return func(options *s3.Options) {
		withAttempts(2)(options)
		inner, isRetry := options.HTTPClient, false
		options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			response, err := inner.Do(request)
			if err == nil && !isRetry {
				isRetry, response.StatusCode = true, http.StatusServiceUnavailable
				beforeRetry()
			}
			return response, err
		})
	}
}

func TestS3RetryUndoesNoWriteThatFollowsItsFirstAttempt(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	replaceObject := func(content string) func(*s3.Options) {
		return withLostResponse(func() {
			s.sendSigned(t, http.MethodPut, "/bucket/key", content, "X-Amz-Acl", "private").requireStatus(t, http.StatusOK)
		})
	}
	requirePrivateObject := func(content string) {
		require.Equal(t, computeID([]byte(content)), b.getContentID(t, "key"))
		s.byKey.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusForbidden)
	}

	_, err := b.DeleteObject(b.ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: new("key")}, replaceObject("after the deletion"))
	require.NoError(t, err)
	requirePrivateObject("after the deletion")

	_, err = b.PutObject(b.ctx, &s3.PutObjectInput{Bucket: b.name, Key: new("key")}, replaceObject("after the upload"))
	require.NoError(t, err)
	requirePrivateObject("after the upload")

	_, err = b.PutObjectAcl(b.ctx, &s3.PutObjectAclInput{Bucket: b.name, Key: new("key"), ACL: publicACL}, replaceObject("after the publication"))
	require.Equal(t, "OperationAborted", getErrorCode(err))
	requirePrivateObject("after the publication")

	_, err = b.CopyObject(b.ctx, &s3.CopyObjectInput{
		Bucket: b.name, Key: new("key"), CopySource: new("bucket/key"), MetadataDirective: types.MetadataDirectiveReplace, ACL: publicACL,
	}, replaceObject("after the copy"))
	require.Equal(t, "OperationAborted", getErrorCode(err))
	requirePrivateObject("after the copy")
}
