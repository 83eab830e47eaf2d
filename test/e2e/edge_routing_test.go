package e2e_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEdgeSendsTheRetriesOfAReadWithATokenToOneGateway(t *testing.T) {
	t.Parallel()
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	for _, path := range []string{anyBlobPath, anyBlobPath + "/frames/0-999"} {
		for index := range 20 {
			e.sendGet(t, path, "Authorization", "Bearer token", "X-Forwarded-For", fmt.Sprint("192.0.2.", index))
		}
		_, upstreamIndexes := e.takeRequests()
		require.Len(t, upstreamIndexes, 1, path)
	}
}

func TestEdgeEvaluatesPreconditionsLikeAGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	e, blob := startEdge(t, newGatewayProxy(t, c)), testBlob{size: 1000}
	c.getGateway(0).putBlob(t, blob)
	const date = "Tue, 01 Jan 2036 00:00:00 GMT"
	entityTag := `"` + blob.getID() + `"`
	for expectedStatus, requests := range map[int][][]string{
		http.StatusOK: {
			{"If-Unmodified-Since", date}, {"If-Unmodified-Since", date, "If-Match", entityTag}, {"If-Modified-Since", date},
		},
		http.StatusPartialContent: {
			{"Range", "bytes=0-1", "If-Unmodified-Since", date}, {"Range", "bytes=0-1", "If-Match", entityTag},
			{"Range", "bytes=0-1", "If-None-Match", `"other"`},
		},
		http.StatusNotModified: {
			{"If-None-Match", entityTag, "If-Modified-Since", date}, {"If-None-Match", entityTag, "Range", "bytes=2000000-2000001"},
		},
		http.StatusPreconditionFailed:           {{"If-Match", `"other"`, "Range", "bytes=2000000-2000001"}},
		http.StatusRequestedRangeNotSatisfiable: {{"If-Match", entityTag, "Range", "bytes=2000000-2000001"}},
	} {
		for _, headers := range requests {
			var status int
			waitUntil(t, func(c *assert.CollectT) {
				status = e.sendGet(c, "/v1/blobs/"+blob.getID(), headers...).status
				require.NotEqual(c, http.StatusServiceUnavailable, status)
			})
			assert.Equal(t, expectedStatus, status, "%q", headers)
		}
	}
	waitUntil(t, func(c *assert.CollectT) {
		response := e.sendGet(c, "/v1/blobs/"+blob.getID(), "Range", "bytes=0-1", "If-Match", entityTag)
		require.Equal(c, "HIT", response.header.Get("X-Edge-Cache"))
	})
}
