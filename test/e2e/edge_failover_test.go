package e2e_test

import (
	"bytes"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// forEachReadRoute runs check for reads of cached slices, with a token, and without a body.
func forEachReadRoute(t *testing.T, check func(t *testing.T, method string, headers ...string)) {
	for name, route := range map[string][]string{
		"slice": {http.MethodGet}, "token": {http.MethodGet, "Authorization", "Bearer token"}, "head": {http.MethodHead},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, route[0], route[1:]...)
		})
	}
}

// failFirstRequest passes the first request to fail, and the others to serve.
func failFirstRequest(fail, serve http.Handler) http.HandlerFunc {
	var hasFailed atomic.Bool
	return func(w http.ResponseWriter, r *http.Request) {
		if hasFailed.Swap(true) {
			serve.ServeHTTP(w, r)
		} else {
			fail.ServeHTTP(w, r)
		}
	}
}

func TestEdgeRepeatsAReadThatAPausedGatewayHolds(t *testing.T) {
	t.Parallel()
	forEachReadRoute(t, checkFailoverFromPausedGateway)
}

func checkFailoverFromPausedGateway(t *testing.T, method string, headers ...string) {
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	holdRequest := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	e.setHandler(failFirstRequest(holdRequest, serveCacheable([]byte("content"))))
	e.sendRequest(t, method, anyBlobPath, nil, headers...).requireStatus(t, http.StatusOK)
	_, upstreamIndexes := e.takeRequests()
	require.Len(t, upstreamIndexes, 2)
}

// pausingWriter pauses once, after the first write of the body, for longer than the edge waits for a status line.
type pausingWriter struct {
	http.ResponseWriter
	pause sync.Once
}

func (w *pausingWriter) Write(data []byte) (int, error) {
	defer w.pause.Do(func() { time.Sleep(3 * time.Second) })
	defer w.ResponseWriter.(http.Flusher).Flush()
	return w.ResponseWriter.Write(data)
}

func TestEdgeWaitsForAStreamThatPauses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	large, proxy := testBlob{size: 11 << 20}, newGatewayProxy(t, c)
	newGatewayClient(c.Gateways[0].URL, c.Token).putBlob(t, large)
	e := startEdge(t, proxy)
	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		proxy.ServeHTTP(&pausingWriter{ResponseWriter: w}, r)
	}))
	for _, headers := range [][]string{nil, {"Authorization", "Bearer " + c.Token}} {
		var response httpResponse
		for attempt := 0; attempt == 0 || attempt < 10 && response.status == http.StatusServiceUnavailable; attempt++ {
			response = e.sendGet(t, "/v1/blobs/"+large.getID(), headers...)
		}
		require.True(t, bytes.Equal(large.getContent(), response.requireStatus(t, http.StatusOK).body))
		require.Equal(t, []string{"public, max-age=31536000, s-maxage=120, stale-while-revalidate=0, immutable"}, response.header.Values("Cache-Control"))
	}
}

func TestEdgeAvoidsAGatewayThatIsCutOff(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	cutOff := newGatewayProxy(t, c)
	for _, process := range append(c.Nodes, c.Controllers...) {
		require.NoError(t, syscall.Kill(process.PID, syscall.SIGKILL))
	}
	forEachReadRoute(t, func(t *testing.T, method string, headers ...string) {
		e := startEdge(t, http.HandlerFunc(refuseRequest))
		waitUntil(t, func(c *assert.CollectT) {
			e.setHandler(failFirstRequest(cutOff, serveCacheable([]byte("content"))))
			e.sendRequest(c, method, anyBlobPath, nil, headers...).requireStatus(c, http.StatusOK)
		})
		e.setHandler(cutOff)
		refusal := e.sendRequest(t, method, anyBlobPath+"?download", nil, headers...).requireStatus(t, http.StatusServiceUnavailable)
		require.NotEmpty(t, refusal.header.Get("Retry-After"))
		newGatewayClient(c.Gateways[0].URL, "").sendRequest(t, method, anyBlobPath, nil, headers...).requireStatus(t, http.StatusServiceUnavailable)
	})
}

func TestEdgeRepeatsAPreflightThatAPausedGatewayHolds(t *testing.T) {
	t.Parallel()
	checkFailoverFromPausedGateway(t, http.MethodOptions)
}

func TestEdgeRepeatsAStreamWhoseGatewayHasClosedItsListener(t *testing.T) {
	t.Parallel()
	content := testBlob{size: 17 << 20}.getContent()
	for name, test := range map[string]struct{ authorization, redirectedRange string }{
		"first slice": {"", "bytes=0-16777215"}, "later slice": {"", "bytes=16777216-33554431"}, "token": {"Bearer token", ""},
	} {
		t.Run(name, func(t *testing.T) {
			e := startEdge(t, http.HandlerFunc(refuseRequest))
			e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("X-Edge-Failover") == "" || r.Header.Get("Range") != test.redirectedRange {
					serveCacheable(content)(w, r)
					return
				}
				for _, upstream := range e.upstreams {
					if upstream.Config == r.Context().Value(http.ServerContextKey) {
						assert.NoError(t, upstream.Listener.Close())
					}
				}
				w.Header().Set("Connection", "close")
				w.Header().Set("X-Accel-Redirect", "@stream")
				w.WriteHeader(http.StatusTemporaryRedirect)
			}))
			response := e.sendGet(t, anyBlobPath, "Authorization", test.authorization).requireStatus(t, http.StatusOK)
			require.True(t, bytes.Equal(content, response.body))
		})
	}
}
