package e2e_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// What nginx fetches and discards before the position of a seek delays the status line and other reads.
func TestEdgeFetchesNothingBeforeThePositionOfASeek(t *testing.T) {
	t.Parallel()
	const offset = 15 << 20
	content := testBlob{size: 28 << 20}.getContent()
	e := startEdge(t, serveCacheable(content))
	for _, byteRange := range []string{
		fmt.Sprintf("bytes=%d-", offset), fmt.Sprintf("bytes=%d-%d", offset, len(content)-1), fmt.Sprintf("bytes=-%d", len(content)-offset),
	} {
		for _, headers := range [][]string{{"Range", byteRange}, {"Range", byteRange, "If-Range", `"` + anyBlobID + `"`}} {
			response := e.sendGet(t, anyBlobPath, headers...).requireStatus(t, http.StatusPartialContent)
			require.True(t, bytes.Equal(content[offset:], response.body), "%q", headers)
			require.Equal(t, []string{"public, max-age=31536000, s-maxage=120"}, response.header.Values("Cache-Control"))
			e.requireRequests(t, "GET "+byteRange)
		}
	}
}

func TestEdgeUsesAndFillsItsCacheForASeekIntoACachedSlice(t *testing.T) {
	t.Parallel()
	const offset = 15 << 20
	content := testBlob{size: 17 << 20}.getContent()
	e := startEdge(t, serveCacheable(content))
	waitUntil(t, func(c *assert.CollectT) {
		require.Equal(c, "HIT", e.sendGet(c, anyBlobPath, "Range", "bytes=32768-16777215").header.Get("X-Edge-Cache"))
	})
	e.takeRequests()
	response := e.sendGet(t, anyBlobPath, "Range", fmt.Sprintf("bytes=%d-", offset)).requireStatus(t, http.StatusPartialContent)
	require.True(t, bytes.Equal(content[offset:], response.body))
	e.requireRequests(t, "GET bytes=16777216-33554431")
	waitUntil(t, func(c *assert.CollectT) {
		require.Equal(c, "HIT", e.sendGet(c, anyBlobPath, "Range", "bytes=17000000-").header.Get("X-Edge-Cache"))
	})
}

func TestEdgeMarksOnlyASeekForStreaming(t *testing.T) {
	t.Parallel()
	const header = "X-Edge-Seek"
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(header) != "" && r.Header.Get("X-Edge-Failover") != "" {
			w.Header().Set("X-Accel-Redirect", "@stream")
			w.WriteHeader(http.StatusTemporaryRedirect)
			return
		}
		w.Header().Set(header, r.Header.Get(header))
	}))
	require.Equal(t, "1", e.sendGet(t, anyBlobPath, "Range", "bytes=200000-").header.Get(header))
	require.Equal(t, "1", e.sendGet(t, anyBlobPath, "Range", "bytes=200000-", "If-Range", `"`+anyBlobID+`"`).header.Get(header))
	require.Empty(t, e.sendGet(t, anyBlobPath, "Range", "bytes=-1000", header, "client").header.Get(header))
	require.Empty(t, e.sendGet(t, anyBlobPath, "Range", "bytes=200000-", "Authorization", "Bearer token").header.Get(header))
}

func TestEdgeLogsNoUninitializedVariableForASeek(t *testing.T) {
	t.Parallel()
	e := startEdge(t, serveCacheable(make([]byte, 300_000)))
	e.sendGet(t, anyBlobPath, "Range", "bytes=200000-").requireStatus(t, http.StatusPartialContent)
	warnings, err := os.ReadFile(filepath.Join(e.directory, "warnings.log"))
	require.NoError(t, err)
	require.NotContains(t, string(warnings), "uninitialized")
}

func TestEdgePassesOnTheRefusalOfAShortRangeAfterACachedFirstSlice(t *testing.T) {
	t.Parallel()
	e := startEdge(t, serveCacheable(make([]byte, 3<<20)))
	waitUntil(t, func(c *assert.CollectT) {
		require.Equal(c, "HIT", e.sendGet(c, anyBlobPath, "Range", "bytes=0-1023").header.Get("X-Edge-Cache"))
	})
	e.setHandler(http.HandlerFunc(refuseRequest))
	for _, headers := range [][]string{{"Range", "bytes=-1000"}, {"Range", "bytes=1048576-1049575", "If-Range", `"` + anyBlobID + `"`}} {
		e.sendGet(t, anyBlobPath, headers...).requireStatus(t, http.StatusServiceUnavailable)
	}
}

func TestEdgeServesARangeWhoseEndOverflowsInt64(t *testing.T) {
	t.Parallel()
	c, blob := startCluster(t, t.TempDir(), smallClusterFlags...), testBlob{size: 1000}
	e := startEdge(t, newGatewayProxy(t, c))
	newGatewayClient(e.url, c.Token).putBlob(t, blob)
	for _, end := range []string{"9223372036854775807", "9223372036854775808", "18446744073709551615", "92233720368547758070"} {
		var response httpResponse
		waitUntil(t, func(c *assert.CollectT) {
			response = e.sendGet(c, "/v1/blobs/"+blob.getID(), "Range", "bytes=5-"+end)
			require.NotEqual(c, http.StatusServiceUnavailable, response.status)
		})
		require.Equal(t, blob.getContent()[5:], response.requireStatus(t, http.StatusPartialContent).body)
	}
}

// formatRangeResponse returns the status, the content headers and the body, with a constant for a random multipart boundary.
func formatRangeResponse(response httpResponse) string {
	contentType := response.header.Get("Content-Type")
	text := fmt.Sprintf("%d %q %q %q", response.status, response.header.Get("Content-Range"), contentType, response.body)
	if _, boundary, isMultipart := strings.Cut(contentType, "boundary="); isMultipart {
		return strings.ReplaceAll(text, boundary, "BOUNDARY")
	}
	return text
}

func TestEdgePassesSeveralRangesToAGatewayInOneRequest(t *testing.T) {
	t.Parallel()
	const ranges = "bytes=0-1 ,3-4"
	e := startEdge(t, serveCacheable(testBlob{size: 3 << 20}.getContent()))
	response := e.sendGet(t, "/v1/blobs/"+strings.ToUpper(anyBlobID)+"?download=2", "Range", ranges)
	e.requireRequests(t, "GET "+ranges)
	expected := newGatewayClient(e.upstreams[0].URL, "").sendRequest(t, http.MethodGet, anyBlobPath, nil, "Range", ranges)
	expected.requireStatus(t, http.StatusPartialContent)
	require.Equal(t, formatRangeResponse(expected), formatRangeResponse(response))
}

func TestEdgeParsesARangeAsAGatewayDoes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	e, gateway := startEdge(t, newGatewayProxy(t, c)), newGatewayClient(c.Gateways[0].URL, c.Token)
	for _, blob := range []testBlob{{size: 0}, {size: 1000}} {
		gateway.putBlob(t, blob)
		for _, ranges := range []string{"-5,", ",0-5", "5-,", "0-5,7-9", "0-1 ,3-4", "0-5,,7-9", "0-5,9-7", "\t0-5", "0 -5", "5-2", "abc", "", "0-5"} {
			summarizeRead := func(server gatewayClient) string {
				var response httpResponse
				waitUntil(t, func(c *assert.CollectT) {
					response = server.sendRequest(c, http.MethodGet, "/v1/blobs/"+blob.getID(), nil, "Range", "bytes="+ranges)
					require.NotEqual(c, http.StatusServiceUnavailable, response.status)
				})
				return formatRangeResponse(response)
			}
			assert.Equal(t, summarizeRead(gateway), summarizeRead(e.gatewayClient), "size %d, ranges %q", blob.size, ranges)
		}
	}
}
