package e2e_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// slowClockSigner dates each request two minutes early.
type slowClockSigner struct{ s3.HTTPSignerV4 }

func (s slowClockSigner) SignHTTP(
	ctx context.Context, credentials aws.Credentials, r *http.Request, payloadHash, service, region string, _ time.Time, options ...func(*v4.SignerOptions),
) error {
	return s.HTTPSignerV4.SignHTTP(ctx, credentials, r, payloadHash, service, region, time.Now().Add(-2*time.Minute), options...)
}

// Bug 8264.
func TestS3DeleteObjectsSucceedsWithASlowClock(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	slowClient := s3.New(b.Options(), func(options *s3.Options) {
		options.HTTPSignerV4, options.Retryer = slowClockSigner{options.HTTPSignerV4}, retry.AddWithMaxAttempts(retry.NewStandard(), 10)
		options.AuthSchemes, options.RetryMaxAttempts = nil, 0 // Both would keep the settings of b.
	})
	output, err := slowClient.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
		Bucket: b.name, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("key")}, {Key: new("absent")}}},
	})
	require.NoError(t, err)
	require.Empty(t, output.Errors)
	require.Equal(t, "NoSuchKey", b.getContentID(t, "key"))
}
