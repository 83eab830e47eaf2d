package e2e_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3SelfCopyTruncatesAnObjectOnlyIfItNamesItsETag(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	const content = "0123456789"
	require.NoError(t, b.putObject("key", []byte(content)))
	current, err := b.HeadObject(b.ctx, &s3.HeadObjectInput{Bucket: b.name, Key: new("key")})
	require.NoError(t, err)
	for name, test := range map[string]struct {
		key, byteRange, expectedContent string
		sourceIfMatch, ifMatch          *string
		isRefused                       bool
	}{
		"prefix":                 {key: "key", byteRange: "0-5", expectedContent: content, isRefused: true},
		"wildcard":               {key: "key", byteRange: "0-5", expectedContent: content, sourceIfMatch: new("*"), isRefused: true},
		"ETag in the part":       {key: "key", byteRange: "0-5", expectedContent: content[:6], sourceIfMatch: current.ETag},
		"ETag in the completion": {key: "key", byteRange: "0-5", expectedContent: content[:6], ifMatch: current.ETag},
		"whole object":           {key: "key", byteRange: "0-9", expectedContent: content},
		"suffix":                 {key: "key", byteRange: "4-9", expectedContent: content[4:]},
		"another key":            {key: "other", byteRange: "0-5", expectedContent: content[:6]},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, b.putObject("key", []byte(content)))
			upload, err := b.CreateMultipartUpload(b.ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: &test.key})
			require.NoError(t, err)
			part, err := b.UploadPartCopy(b.ctx, &s3.UploadPartCopyInput{
				Bucket: b.name, Key: &test.key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
				CopySource: new("bucket/key"), CopySourceRange: new("bytes=" + test.byteRange), CopySourceIfMatch: test.sourceIfMatch,
			})
			require.NoError(t, err)
			_, err = b.CompleteMultipartUpload(b.ctx, &s3.CompleteMultipartUploadInput{
				Bucket: b.name, Key: &test.key, UploadId: upload.UploadId, IfMatch: test.ifMatch,
				MultipartUpload: &types.CompletedMultipartUpload{
					Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}},
				},
			})
			if test.isRefused {
				require.Equal(t, "OperationAborted", getErrorCode(err))
			} else {
				require.NoError(t, err)
			}
			require.Equal(t, computeID([]byte(test.expectedContent)), b.getContentID(t, test.key))
		})
	}
}
