package e2e_test

import (
	"bytes"
	"mime/multipart"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// postFormWithoutFinalCRLF uploads content to "key" with a policy that allows minSize to maxSize bytes.
func (s s3Setup) postFormWithoutFinalCRLF(t *testing.T, b s3Bucket, content []byte, minSize, maxSize int) httpResponse {
	post, err := s3.NewPresignClient(b.Client).PresignPostObject(b.ctx, &s3.PutObjectInput{Bucket: b.name, Key: new("key")},
		func(options *s3.PresignPostOptions) {
			options.Conditions = []any{[]any{"content-length-range", minSize, maxSize}}
		})
	require.NoError(t, err)
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for name, value := range post.Values {
		require.NoError(t, form.WriteField(name, value))
	}
	file, err := form.CreateFormFile("file", "name.txt")
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, err)
	body.WriteString("\r\n--" + form.Boundary() + "--")
	return s.byKey.sendRequest(t, http.MethodPost, "/"+*b.name, &body, "Content-Type", form.FormDataContentType())
}

func TestS3AcceptsAFormWithoutAFinalCRLFWithinSizeLimits(t *testing.T) {
	t.Parallel()
	const maxObjectSize = 16 << 10
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t), "--max-object-size=16KiB")
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	var blob testBlob
	for _, blob = range []testBlob{{size: 0}, {size: 100}, {size: 10_000}} {
		content := blob.getContent()
		s.postFormWithoutFinalCRLF(t, b, content, len(content), len(content)).requireStatus(t, http.StatusNoContent)
		require.Equal(t, blob.getID(), b.getContentID(t, "key"))
	}
	for _, test := range []struct {
		size, minSize, maxSize int
		expectedCode           string
	}{
		{size: 0, minSize: 1, maxSize: 5000, expectedCode: "EntityTooSmall"},
		{size: 4999, minSize: 5000, maxSize: 5000, expectedCode: "EntityTooSmall"},
		{size: 5001, minSize: 5000, maxSize: 5000, expectedCode: "EntityTooLarge"},
		{size: maxObjectSize + 1, maxSize: 2 * maxObjectSize, expectedCode: "EntityTooLarge"},
	} {
		response := s.postFormWithoutFinalCRLF(t, b, make([]byte, test.size), test.minSize, test.maxSize)
		require.Contains(t, string(response.body), test.expectedCode, "size %d", test.size)
		require.Equal(t, blob.getID(), b.getContentID(t, "key"))
	}
}

func TestS3AppliesMaxObjectSizeToTheFileOfAForm(t *testing.T) {
	t.Parallel()
	const maxObjectSize = 1 << 20
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t), "--max-object-size=1MiB")
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	var blob testBlob
	for _, blob = range []testBlob{{size: maxObjectSize - 100}, {size: maxObjectSize}} {
		s.postFormWithoutFinalCRLF(t, b, blob.getContent(), 0, 4*maxObjectSize).requireStatus(t, http.StatusNoContent)
		require.Equal(t, blob.getID(), b.getContentID(t, "key"))
	}
	for _, size := range []int{maxObjectSize + 1, 3 * maxObjectSize / 2, 3 * maxObjectSize} {
		response := s.postFormWithoutFinalCRLF(t, b, make([]byte, size), 0, 4*maxObjectSize)
		require.Contains(t, string(response.body), "EntityTooLarge", "size %d", size)
		require.Equal(t, blob.getID(), b.getContentID(t, "key"))
	}
}
