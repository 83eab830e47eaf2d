package e2e_test

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

const yearCacheControl = "public, max-age=31536000, stale-while-revalidate=31536000"

// cacheStarters start a shared cache on address.
var cacheStarters = map[string]func(t *testing.T, address, originAddress string){
	"nginx": func(t *testing.T, address, originAddress string) {
		startNginx(t, t.TempDir(), fmt.Sprintf(`proxy_cache_path cache keys_zone=objects:1m; server { listen %s; location / {
			proxy_pass http://%s; proxy_set_header Host $http_host; proxy_cache objects; proxy_cache_valid any 10m; } }`,
			address, originAddress))
	},
	"Varnish": func(t *testing.T, address, originAddress string) {
		path, err := exec.LookPath("/usr/sbin/varnishd")
		if err != nil {
			t.Skip("varnishd is not in /usr/sbin")
		}
		// Varnish runs a C compiler, which needs PATH.
		startProcess(t, "/usr/bin/env", "PATH="+os.Getenv("PATH"), path, "-F", "-j", "none", "-T", "none", "-a", address,
			"-b", originAddress, "-s", "malloc,16m", "-n", t.TempDir(), "-p", "thread_pool_min=10")
	},
}

func (b s3Bucket) putWithHeaders(t *testing.T, key string, input s3.PutObjectInput) {
	input.Bucket, input.Key, input.Body = b.name, &key, strings.NewReader(*b.name+"/"+key)
	_, err := b.PutObject(b.ctx, &input)
	require.NoError(t, err)
}

// presignGet returns the path and the query of the URL.
func (b s3Bucket) presignGet(t *testing.T, key string, input s3.GetObjectInput) string {
	input.Bucket, input.Key = b.name, &key
	request, err := s3.NewPresignClient(b.Client).PresignGetObject(b.ctx, &input)
	require.NoError(t, err)
	return strings.TrimPrefix(request.URL, *b.Options().BaseEndpoint)
}

func TestS3BehindASharedCache(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t), "--domain=s3.test")
	for name, startCache := range cacheStarters {
		t.Run(name, func(t *testing.T) {
			address := porttest.ReserveAddress(t, "127.0.0.1")
			startCache(t, address, strings.TrimPrefix(s.server.url, "http://"))
			cache, prefix := newGatewayClient("http://"+address, ""), strings.ToLower(name)
			waitUntil(t, func(c *assert.CollectT) {
				cache.sendRequest(c, http.MethodGet, "/_healthz", nil).requireStatus(c, http.StatusOK)
			})
			cache.client.Transport = s.byKey.client.Transport
			t.Run("private objects", func(t *testing.T) { s.checkPrivateObjectsAreNotCached(t, cache, prefix+"-drafts") })
			t.Run("public objects", func(t *testing.T) { s.checkPublicObjectsAreCached(t, cache, prefix+"-gallery") })
		})
	}
}

func (s s3Setup) checkPrivateObjectsAreNotCached(t *testing.T, cache gatewayClient, name string) {
	b, viaCache := createS3Bucket(t, s.server.url, s.alice, name, ""), newS3Bucket(t, cache.url, s.alice, name)
	for key, input := range map[string]s3.PutObjectInput{
		"plain": {}, "year": {CacheControl: new(yearCacheControl + ", s-maxage=600")}, "expires": {Expires: new(time.Now().Add(time.Hour))},
	} {
		b.putWithHeaders(t, key, input)
		require.Equal(t, computeID([]byte(name+"/"+key)), viaCache.getContentID(t, key))
		cache.sendRequest(t, http.MethodGet, "/"+name+"/"+key+"?x-id=GetObject", nil).requireStatus(t, http.StatusForbidden)
		targets := []string{
			viaCache.presignGet(t, key, s3.GetObjectInput{}),
			viaCache.presignGet(t, key, s3.GetObjectInput{ResponseCacheControl: new(yearCacheControl)}),
		}
		for _, target := range targets {
			cache.sendRequest(t, http.MethodGet, target, nil).requireStatus(t, http.StatusOK)
		}
		require.NoError(t, b.deleteObject(key))
		for _, target := range targets {
			cache.sendRequest(t, http.MethodGet, target, nil).requireStatus(t, http.StatusNotFound)
		}
	}
	_, err := viaCache.ListObjectsV2(b.ctx, &s3.ListObjectsV2Input{Bucket: b.name})
	require.NoError(t, err)
	cache.sendRequest(t, http.MethodGet, "/"+name+"?list-type=2", nil).requireStatus(t, http.StatusForbidden)
}

func (s s3Setup) checkPublicObjectsAreCached(t *testing.T, cache gatewayClient, name string) {
	b, path := createS3Bucket(t, s.server.url, s.alice, name, types.BucketCannedACLPublicRead), "/"+name+"/key"
	b.allowOrigin(t, "https://app.test")
	cache.sendRequest(t, http.MethodGet, path, nil).requireStatus(t, http.StatusNotFound)
	b.putWithHeaders(t, "key", s3.PutObjectInput{})
	getResponse := func(headers ...string) httpResponse {
		return cache.sendRequest(t, http.MethodGet, path, nil, headers...).requireStatus(t, http.StatusOK)
	}
	require.Equal(t, getResponse().header.Get("X-Amz-Request-Id"), getResponse().header.Get("X-Amz-Request-Id"), "expected a cache hit")
	require.Equal(t, "https://app.test", getResponse("Origin", "https://app.test").header.Get("Access-Control-Allow-Origin"))

	createS3Bucket(t, s.server.url, s.alice, name+"-2", types.BucketCannedACLPublicRead).putWithHeaders(t, "key", s3.PutObjectInput{})
	for _, bucketName := range []string{name, name + "-2"} {
		require.Equal(t, bucketName+"/key", string(sendGetToHost(t, cache, bucketName+".s3.test", "/key").body))
	}
}

func (b s3Bucket) allowOrigin(t *testing.T, origin string) {
	_, err := b.PutBucketCors(b.ctx, &s3.PutBucketCorsInput{Bucket: b.name, CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{AllowedOrigins: []string{origin}, AllowedMethods: []string{"GET", "PUT"}}},
	}})
	require.NoError(t, err)
}

func TestS3ResponseHeaders(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "gallery", types.BucketCannedACLPublicRead)
	b.allowOrigin(t, "https://app.test")
	b.putWithHeaders(t, "year", s3.PutObjectInput{CacheControl: new(yearCacheControl), ContentType: new("video/webm")})
	b.putWithHeaders(t, "private", s3.PutObjectInput{ACL: types.ObjectCannedACLPrivate})
	sendRequest := func(t require.TestingT, method, target string, status int, headers ...string) http.Header {
		return s.byKey.sendRequest(t, method, target, nil, headers...).requireStatus(t, status).header
	}

	t.Run("shared caches are limited in every response with an object", func(t *testing.T) {
		for status, headers := range map[int][]string{
			http.StatusOK: nil, http.StatusPartialContent: {"Range", "bytes=1-2"}, http.StatusNotModified: {"If-None-Match", "*"},
		} {
			for _, method := range []string{http.MethodGet, http.MethodHead} {
				header := sendRequest(t, method, "/gallery/year", status, headers...)
				assert.Equal(t, []string{"max-age=31536000, s-maxage=120, stale-while-revalidate=0"}, header.Values("Cache-Control"))
				assert.Equal(t, []string{"sandbox allow-same-origin"}, header.Values("Content-Security-Policy"))
				assert.Equal(t, "cross-origin", header.Get("Cross-Origin-Resource-Policy"))
				assert.Contains(t, header.Get("Vary"), "Origin")
			}
		}
		header := sendRequest(t, http.MethodGet, b.presignGet(t, "private", s3.GetObjectInput{}), http.StatusOK)
		assert.Equal(t, []string{"private, no-store"}, header.Values("Cache-Control"))
	})
	t.Run("S3 tools get the stored Cache-Control", func(t *testing.T) {
		for key, expected := range map[string][]string{"year": {yearCacheControl}, "private": nil} {
			for _, method := range []string{http.MethodGet, http.MethodHead} {
				header := s.sendSigned(t, method, "/gallery/"+key, "", "Origin", "https://app.test").requireStatus(t, http.StatusOK).header
				assert.Equal(t, expected, header.Values("Cache-Control"))
				assert.Equal(t, []string{"*"}, header.Values("Vary"))
			}
		}
	})
	t.Run("no other response is stored, and a script can read each", func(t *testing.T) {
		for _, test := range []struct {
			method, target string
			status         int
			headers        []string
		}{
			{http.MethodGet, "/gallery", http.StatusOK, nil},
			{http.MethodGet, "/gallery/private", http.StatusForbidden, nil},
			{http.MethodGet, "/gallery/missing", http.StatusNotFound, nil},
			{http.MethodGet, "/gallery/year", http.StatusPreconditionFailed, []string{"If-Match", `"other"`}},
			{http.MethodGet, "/gallery/year", http.StatusRequestedRangeNotSatisfiable, []string{"Range", "bytes=99-"}},
			{http.MethodGet, "/gallery/year?session", http.StatusNotImplemented, nil},
			{http.MethodPut, "/gallery/year?unknown", http.StatusNotImplemented, nil},
			{http.MethodOptions, "/gallery/year", http.StatusOK, []string{"Access-Control-Request-Method", "PUT"}},
		} {
			header := sendRequest(t, test.method, test.target, test.status, append(test.headers, "Origin", "https://app.test")...)
			assert.Equal(t, []string{"no-store"}, header.Values("Cache-Control"), test)
			assert.Equal(t, []string{"https://app.test"}, header.Values("Access-Control-Allow-Origin"), test)
			assert.Contains(t, header.Get("Access-Control-Expose-Headers"), "Content-Range", test)
		}
		assert.Empty(t, sendRequest(t, http.MethodPut, "/gallery/year?unknown", http.StatusNotImplemented, "Origin", "https://other.test").
			Get("Access-Control-Allow-Origin"))
	})
	t.Run("errors have the headers that RFC 9110 asks for", func(t *testing.T) {
		assert.Equal(t, "bytes */12", sendRequest(t, http.MethodGet, "/gallery/year", http.StatusRequestedRangeNotSatisfiable,
			"Range", "bytes=99-").Get("Content-Range"))
		assert.Contains(t, sendRequest(t, http.MethodPatch, "/gallery/year", http.StatusMethodNotAllowed).Get("Allow"), "GET")
		for line, expected := range map[string]int{"OPTIONS *": http.StatusOK, "GET *": http.StatusBadRequest} {
			response, err := http.ReadResponse(bufio.NewReader(s.server.sendBytes(t, []byte(line+" HTTP/1.1\r\nHost: localhost\r\n\r\n"))), nil)
			require.NoError(t, err)
			readS3Response(t, response).requireStatus(t, expected)
		}
	})
	t.Run("a HEAD does not freshen a blocked object", func(t *testing.T) {
		s.runOperatorCommand(t, "block", computeID([]byte("gallery/year")))
		waitUntil(t, func(c *assert.CollectT) {
			sendRequest(c, http.MethodGet, "/gallery/year", http.StatusUnavailableForLegalReasons)
		})
		assert.Equal(t, "no-store", sendRequest(t, http.MethodHead, "/gallery/year", http.StatusUnavailableForLegalReasons).Get("Cache-Control"))
	})
}
