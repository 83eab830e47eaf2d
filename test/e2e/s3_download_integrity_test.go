package e2e_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/frame"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3DownloadIsVerifiedByChecksumsAndByItsID(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	var nextBody atomic.Pointer[[]byte]
	proxy := newGatewayProxy(t, c)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode == http.StatusOK && strings.Contains(response.Request.URL.Path, "/frames/") {
			if body := nextBody.Swap(nil); body != nil {
				defer response.Body.Close()
				response.Body = io.NopCloser(bytes.NewReader(*body))
			}
		}
		return nil
	}
	link := httptest.NewServer(proxy)
	t.Cleanup(link.Close)
	server := startS3Server(t, c, link.URL, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, server.url, server.createKey(t, c.Token), "bucket", "")
	for _, size := range []int{1, 48<<10 + 1, frame.MaxContentSize, frame.MaxContentSize + 1, 1<<20 + 1} {
		key, content := fmt.Sprint(size), testBlob{size: size}.getContent()
		require.NoError(t, b.putObject(key, content))
		encodeFrames := func(framedContent []byte) []byte {
			var body bytes.Buffer
			encoder := frame.NewEncoder(&body, frame.Range{ID: blob.ID(blob.Sum(content)), BlobSize: int64(size), Length: int64(size)})
			require.NoError(t, encoder.EncodeContent(framedContent, func(data []byte) error {
				_, err := body.Write(data)
				return err
			}))
			return body.Bytes()
		}

		for _, offset := range []int{0, int(frame.Range{Length: int64(size)}.GetEncodedSize()) - 5} {
			corrupted := encodeFrames(content)
			corrupted[offset] ^= 1
			nextBody.Store(&corrupted)
			require.Equal(t, computeID(content), b.getContentID(t, key), "size %d, offset %d", size, offset)
			require.Nil(t, nextBody.Load())
		}

		wrongContent := slices.Clone(content)
		wrongContent[size/2] ^= 1
		nextBody.Store(new(encodeFrames(wrongContent)))
		output, err := b.GetObject(b.ctx, &s3.GetObjectInput{Bucket: b.name, Key: &key})
		if err == nil {
			_, err = io.Copy(io.Discard, output.Body)
			output.Body.Close()
		}
		require.Error(t, err, "size %d with valid checksums of wrong content", size)
	}
}
