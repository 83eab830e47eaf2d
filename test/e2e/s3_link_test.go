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
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// relayEditedBody relays the gateway's response to r, with the body that editBody returns if that is a blob's content.
func (l *faultyLink) relayEditedBody(w http.ResponseWriter, r *http.Request, editBody func([]byte) []byte) {
	response := httptest.NewRecorder()
	l.gateway.ServeHTTP(response, r)
	body := response.Body.Bytes()
	if r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, "/v1/blobs/") && response.Code < http.StatusMultipleChoices {
		body = editBody(body)
	}
	maps.Copy(w.Header(), response.Header())
	w.WriteHeader(response.Code)
	_, _ = w.Write(body)
}

// newCorruptingHandler returns a handler that inverts one bit of the next content that it relays.
func (l *faultyLink) newCorruptingHandler(t *testing.T) http.HandlerFunc {
	var isCorrupted atomic.Bool
	t.Cleanup(func() { require.True(t, isCorrupted.Load()) })
	return func(w http.ResponseWriter, r *http.Request) {
		l.relayEditedBody(w, r, func(body []byte) []byte {
			if !isCorrupted.Swap(true) {
				body[len(body)/3] ^= 1
			}
			return body
		})
	}
}

// readRange reads byteRange of the object "key", or all of it if that is nil.
func (b s3Bucket) readRange(byteRange *string) ([]byte, error) {
	output, err := b.GetObject(b.ctx, &s3.GetObjectInput{Bucket: b.name, Key: new("key"), Range: byteRange})
	if err != nil {
		return nil, err
	}
	defer output.Body.Close()
	return io.ReadAll(output.Body)
}

func (b s3Bucket) requireRange(t *testing.T, byteRange *string, expected []byte) {
	content, err := b.readRange(byteRange)
	require.NoError(t, err)
	require.Equal(t, computeID(expected), computeID(content))
}

func TestS3DetectsCorruptionOnTheLinkToTheGateway(t *testing.T) {
	t.Parallel()
	link, _, b := startS3BehindLink(t, nil, false)
	for _, size := range []int{100, 3 << 20} {
		t.Run(fmt.Sprintf("download of %d bytes", size), func(t *testing.T) {
			content := testBlob{size: size}.getContent()
			require.NoError(t, b.putObject("key", content))
			link.setHandler(link.newCorruptingHandler(t))
			b.requireRange(t, nil, content)
		})
	}
	t.Run("copied range", func(t *testing.T) {
		require.NoError(t, b.putObject("key", []byte("content")))
		upload, err := b.CreateMultipartUpload(b.ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: new("copy")})
		require.NoError(t, err)
		link.setHandler(link.newCorruptingHandler(t))
		part, err := b.UploadPartCopy(b.ctx, &s3.UploadPartCopyInput{
			Bucket: b.name, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
			CopySource: new("bucket/key"), CopySourceRange: new("bytes=0-3"),
		})
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum([]byte("cont"))), *part.CopyPartResult.ETag)
	})
}

func TestS3DetectsACorruptedRangeOnTheLinkToTheGateway(t *testing.T) {
	t.Parallel()
	link, _, b := startS3BehindLink(t, []byte("content"), false)
	link.setHandler(link.newCorruptingHandler(t))
	b.requireRange(t, new("bytes=0-3"), []byte("cont"))
}

func TestS3DetectsACorruptedRangeOfEitherSize(t *testing.T) {
	t.Parallel()
	content := testBlob{size: 12 << 20}.getContent()
	link, server, _ := startS3BehindLink(t, content, false)
	// The gateway streams the second range.
	for _, end := range []int{1 << 20, 11 << 20} {
		link.setHandler(link.newCorruptingHandler(t))
		var response httpResponse
		waitUntil(t, func(c *assert.CollectT) {
			response = newGatewayClient(server.url, "").
				sendRequest(c, http.MethodGet, "/bucket/key", nil, "Range", fmt.Sprintf("bytes=5-%d", end-1))
			require.NotEqual(c, http.StatusServiceUnavailable, response.status)
		})
		require.Equal(t, computeID(content[5:end]), computeID(response.requireStatus(t, http.StatusPartialContent).body))
	}
}

func TestS3KeepsChecksumsAfterA404OfAProxy(t *testing.T) {
	t.Parallel()
	link, _, b := startS3BehindLink(t, []byte("content"), false)
	var hasRefused atomic.Bool
	corruptContent := link.newCorruptingHandler(t)
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		// The client repeats a public read for the owner after a 404.
		if strings.Contains(r.URL.Path, "/frames/") && !hasRefused.Load() {
			hasRefused.Store(r.Header.Get("X-Owner") != "")
			http.NotFound(w, r)
			return
		}
		corruptContent(w, r)
	})
	b.requireRange(t, new("bytes=0-3"), []byte("cont"))
	require.True(t, hasRefused.Load())
}
