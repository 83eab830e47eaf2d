package e2e_test

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3SelfCopyUndoesNoConcurrentChange(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	for name, changeObject := range map[string]func(b s3Bucket) error{
		"upload":     func(b s3Bucket) error { return b.putObject("key", []byte("replacement")) },
		"withdrawal": func(b s3Bucket) error { return b.setACL("key", privateACL) },
		"deletion":   func(b s3Bucket) error { return b.deleteObject("key") },
	} {
		t.Run("multipart-"+name, func(t *testing.T) {
			b, _ := s.createBucketWithObject(t, "multipart-"+name)
			request := b.copyPartOntoOwnKey(t)
			require.NoError(t, changeObject(b))
			expected := b.getContentID(t, "key")
			_, err := b.CompleteMultipartUpload(b.ctx, request)
			require.Equal(t, "OperationAborted", getErrorCode(err))
			require.Equal(t, expected, b.getContentID(t, "key"))
		})
		t.Run(name, func(t *testing.T) {
			b := createS3Bucket(t, s.server.url, s.alice, name, "public-read")
			require.NoError(t, b.putObject("key", []byte(name)))
			isHeld, release := s.proxy.holdNextWrite(t, "/references")
			result := make(chan error, 1)
			go func() {
				_, err := b.CopyObject(b.ctx, &s3.CopyObjectInput{
					Bucket: b.name, Key: new("key"), CopySource: new(name + "/key"),
					MetadataDirective: types.MetadataDirectiveReplace,
				})
				result <- err
			}()
			<-isHeld
			require.NoError(t, changeObject(b))
			expected := s.byKey.sendRequest(t, http.MethodGet, "/"+name+"/key", nil)
			// Another reference keeps the blob, as --retention does by default.
			require.NoError(t, b.putObject("other", []byte(name)))
			release()
			require.Equal(t, "OperationAborted", getErrorCode(<-result))
			actual := s.byKey.sendRequest(t, http.MethodGet, "/"+name+"/key", nil)
			actual.requireStatus(t, expected.status)
			if expected.status == http.StatusOK {
				require.Equal(t, string(expected.body), string(actual.body))
			}
		})
	}
	t.Run("multipart", func(t *testing.T) {
		b := createS3Bucket(t, s.server.url, s.alice, "multipart", "public-read")
		require.NoError(t, b.putObject("key", []byte("multipart")))
		request := b.copyPartOntoOwnKey(t)
		isHeld, release := s.proxy.holdNextWrite(t, "/references")
		result := make(chan error, 1)
		go func() {
			_, err := b.CompleteMultipartUpload(b.ctx, request)
			result <- err
		}()
		<-isHeld
		require.NoError(t, b.setACL("key", privateACL))
		release()
		require.Equal(t, "OperationAborted", getErrorCode(<-result))
		_, err := b.CompleteMultipartUpload(b.ctx, request)
		require.Equal(t, "OperationAborted", getErrorCode(err))
		s.byKey.sendRequest(t, http.MethodGet, "/multipart/key", nil).requireStatus(t, http.StatusForbidden)
	})
}

// copyPartOntoOwnKey starts a multipart copy of "key" onto itself, and returns the request that completes it.
func (b s3Bucket) copyPartOntoOwnKey(t *testing.T) *s3.CompleteMultipartUploadInput {
	upload, err := b.CreateMultipartUpload(b.ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: new("key")})
	require.NoError(t, err)
	part, err := b.UploadPartCopy(b.ctx, &s3.UploadPartCopyInput{
		Bucket: b.name, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), CopySource: new(*b.name + "/key"),
	})
	require.NoError(t, err)
	return &s3.CompleteMultipartUploadInput{
		Bucket: b.name, Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{
			Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}},
		},
	}
}

func TestS3SelfCopyRefusesAPartOfAnObjectWrittenSinceItsUploadBegan(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	for _, key := range []string{"key", "absent"} {
		upload, err := b.CreateMultipartUpload(b.ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: &key})
		require.NoError(t, err)
		require.NoError(t, b.putObject(key, []byte("a longer replacement")))
		request := &s3.UploadPartCopyInput{
			Bucket: b.name, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
			CopySource: new("bucket/" + key), CopySourceRange: new("bytes=0-5"),
		}
		_, err = b.UploadPartCopy(b.ctx, request)
		require.Equal(t, "OperationAborted", getErrorCode(err), key)

		current, err := b.HeadObject(b.ctx, &s3.HeadObjectInput{Bucket: b.name, Key: &key})
		require.NoError(t, err)
		request.CopySourceIfMatch = current.ETag
		_, err = b.UploadPartCopy(b.ctx, request)
		require.NoError(t, err, key)
	}
}
