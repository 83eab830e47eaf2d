package e2e_test

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func sendGetToHost(t *testing.T, server gatewayClient, host, target string) httpResponse {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.url+target, nil)
	require.NoError(t, err)
	request.Host = host
	response, err := server.client.Do(request)
	require.NoError(t, err)
	return readS3Response(t, response)
}

// newBucketAtHost returns a client for the endpoint http://host:9000. It connects to the server without resolving a name.
func (s s3Setup) newBucketAtHost(t *testing.T, key s3Key, host, name string, usesPathStyle bool) s3Bucket {
	b := newS3Bucket(t, "http://"+host+":9000", key, name)
	b.Client = s3.New(b.Options(), func(options *s3.Options) {
		options.UsePathStyle = usesPathStyle
		options.HTTPClient = &http.Client{Transport: readRetryTransport{&http.Transport{
			DisableKeepAlives: true,
			DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(s.server.url, "http://"))
			},
		}}}
	})
	return b
}

func TestS3RoutesVirtualHostedRequests(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t), "--domain=storage.test", "--domain=S3.storage.test")
	createS3Bucket(t, s.server.url, s.alice, "storage", types.BucketCannedACLPublicRead).putWithHeaders(t, "_healthz", s3.PutObjectInput{})
	require.Equal(t, "storage/_healthz", string(sendGetToHost(t, s.byKey, "Storage.S3.storage.test.", "/_healthz").body))

	virtual, path := s.newBucketAtHost(t, s.alice, "s3.storage.test", "drafts", false), s.newBucketAtHost(t, s.alice, "storage.test", "drafts", true)
	_, err := virtual.CreateBucket(virtual.ctx, &s3.CreateBucketInput{Bucket: virtual.name})
	require.NoError(t, err)
	keys := []string{"/a//b/", "a b/../%41+é?", "drafts/key", "single", "storage/draft.png"}
	for _, key := range keys {
		require.NoError(t, virtual.putObject(key, []byte(key)), key)
		require.Equal(t, computeID([]byte(key)), virtual.getContentID(t, key))
		require.Equal(t, computeID([]byte(key)), path.getContentID(t, key))
	}
	s.byKey.sendRequest(t, http.MethodGet, "/storage/draft.png", nil).requireStatus(t, http.StatusNotFound)
	listing, err := virtual.ListObjectsV2(virtual.ctx, &s3.ListObjectsV2Input{Bucket: virtual.name})
	require.NoError(t, err)
	require.Len(t, listing.Contents, len(keys))

	const host = "drafts.s3.storage.test:9000"
	presigned, err := s3.NewPresignClient(virtual.Client).PresignGetObject(virtual.ctx, &s3.GetObjectInput{Bucket: virtual.name, Key: &keys[1]})
	require.NoError(t, err)
	target := strings.TrimPrefix(presigned.URL, "http://"+host)
	require.Equal(t, keys[1], string(sendGetToHost(t, s.byKey, host, target).body))
	sendGetToHost(t, s.byKey, "storage.s3.storage.test:9000", target).requireStatus(t, http.StatusForbidden)

	for expected, b := range map[string]s3Bucket{"http://" + host + "/parts": virtual, "http://storage.test:9000/drafts/parts": path} {
		completion, err := b.uploadParts("parts", []byte("content"))
		require.NoError(t, err)
		output, err := b.CompleteMultipartUpload(b.ctx, completion)
		require.NoError(t, err)
		require.Equal(t, expected, *output.Location)
	}
	require.NoError(t, virtual.setACL("single", types.ObjectCannedACLPublicRead))
	require.NoError(t, virtual.copyObject("copy", virtual, "single"))
	require.NoError(t, virtual.deleteObject("single"))
	virtual.allowOrigin(t, "https://app.test")
}

func TestS3RefusesVirtualHostedRequestsOfAnUnknownDomain(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	createS3Bucket(t, s.server.url, s.alice, "gallery", types.BucketCannedACLPublicRead).putWithHeaders(t, "key", s3.PutObjectInput{})
	createS3Bucket(t, s.server.url, s.alice, "drafts", "")
	createS3Bucket(t, s.server.url, s.bob, "foreign", "")
	for _, name := range []string{"drafts", "missing", "foreign"} {
		virtual := s.newBucketAtHost(t, s.alice, "storage.test", name, false)
		for _, key := range []string{"gallery/key", "missing/key", "empty.txt"} {
			assert.Equal(t, "InvalidRequest", getErrorCode(virtual.putObject(key, nil)), key)
			assert.Equal(t, "InvalidRequest", virtual.getContentID(t, key), key)
			assert.Equal(t, "InvalidRequest", getErrorCode(virtual.deleteObject(key)), key)
		}
		_, err := virtual.ListObjectsV2(virtual.ctx, &s3.ListObjectsV2Input{Bucket: virtual.name})
		assert.ErrorContains(t, err, "--domain")
		sendGetToHost(t, s.byKey, name+".storage.test", "/gallery/key").requireStatus(t, http.StatusBadRequest)
	}

	// A name without a dot cannot contain a bucket, and a load balancer may use any name for its health check.
	require.Equal(t, computeID([]byte("gallery/key")), s.newBucketAtHost(t, s.alice, "gallery", "gallery", true).getContentID(t, "key"))
	sendGetToHost(t, s.byKey, "instance.storage.test", "/_healthz").requireStatus(t, http.StatusOK)
}
