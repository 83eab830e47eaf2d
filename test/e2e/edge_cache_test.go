package e2e_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEdgeAbortsTheResponseAtATruncatedCacheFile(t *testing.T) {
	t.Parallel()
	const sliceSize, byteRange = 1 << 20, "bytes=0-3145727"
	content := testBlob{size: 3 * sliceSize}.getContent()
	for sliceIndex := range 3 {
		e := startEdge(t, serveCacheable(content))
		e.sendGet(t, anyBlobPath, "Range", byteRange)
		var paths []string
		waitUntil(t, func(c *assert.CollectT) {
			paths, _ = filepath.Glob(e.directory + "/cache/*/*/" + strings.Repeat("?", 32))
			require.Len(c, paths, 3)
		})
		for _, path := range paths {
			stored, err := os.ReadFile(path)
			require.NoError(t, err)
			if bytes.Contains(stored[:1024], fmt.Appendf(nil, "bytes=%d-", sliceIndex*sliceSize)) {
				require.NoError(t, os.Truncate(path, 500_000))
			}
		}
		request, err := http.NewRequest(http.MethodGet, e.url+anyBlobPath, nil)
		require.NoError(t, err)
		request.Header.Set("Range", byteRange)
		response, err := e.client.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		require.True(t, bytes.HasPrefix(content, body), "slice %d: the body is not a prefix of the blob", sliceIndex)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

func TestEdgeWritesOneCacheFileForConcurrentMisses(t *testing.T) {
	t.Parallel()
	const clientCount = 8
	content := testBlob{size: 11 << 20}.getContent()
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	isReleased := make(chan struct{})
	defer close(isReleased)
	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Edge-Failover") != "" {
			w.Header().Set("X-Accel-Redirect", "@stream")
			w.WriteHeader(http.StatusTemporaryRedirect)
			return
		}
		w.Header().Set("Cache-Control", "public, max-age=100")
		w.Header().Set("Content-Range", fmt.Sprintf("bytes 0-%d/%d", len(content)-1, len(content)))
		w.Header().Set("Content-Length", fmt.Sprint(len(content)))
		w.WriteHeader(http.StatusPartialContent)
		_, _ = w.Write(content[:2<<20])
		<-isReleased
	}))
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			response, err := e.client.Get(e.url + anyBlobPath)
			if assert.NoError(t, err) {
				t.Cleanup(func() { response.Body.Close() })
				_, err = io.CopyN(io.Discard, response.Body, 1<<20)
				assert.NoError(t, err)
			}
		})
	}
	clients.Wait()
	paths, err := filepath.Glob(e.directory + "/cache/*/*/*")
	require.NoError(t, err)
	require.Len(t, paths, 1)
}

func TestEdgeIgnoresARangeOfAnEmptyBlob(t *testing.T) {
	t.Parallel()
	e := startEdge(t, serveCacheable(nil))
	for range 2 { // A cache miss, then a hit.
		response := e.sendGet(t, anyBlobPath, "Range", "bytes=1-1").requireStatus(t, http.StatusOK)
		require.Equal(t, []string{"bytes"}, response.header.Values("Accept-Ranges"))
	}
}

func TestEdgeServesSlicesThatItCannotWriteToItsCache(t *testing.T) {
	t.Parallel()
	content := testBlob{size: 17 << 20}.getContent()
	e := startEdge(t, serveCacheable(content))
	for _, directoryName := range "0123456789abcdef" { // A file at the path of each directory fails writes, as a full disk does.
		require.NoError(t, os.WriteFile(filepath.Join(e.directory, "cache", string(directoryName)), nil, 0o600))
	}
	require.True(t, bytes.Equal(content, e.sendGet(t, anyBlobPath).requireStatus(t, http.StatusOK).body))
	require.True(t, bytes.Equal(content[:3<<20], e.sendGet(t, anyBlobPath, "Range", "bytes=0-3145727").body))
}

func TestEdgeDoesNotRepeatAGatewayFailureWithoutItsCache(t *testing.T) {
	t.Parallel()
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	response := e.sendGet(t, anyBlobPath).requireStatus(t, http.StatusServiceUnavailable)
	require.Equal(t, "application/json", response.header.Get("Content-Type"))
	e.requireRequests(t, "GET bytes=0-16777215", "GET bytes=0-16777215")
}

func TestEdgeSendsAcceptRangesOnce(t *testing.T) {
	t.Parallel()
	entityTag := `"` + anyBlobID + `"`
	for _, size := range []int{0, 1000} {
		e := startEdge(t, serveCacheable(make([]byte, size)))
		for _, headers := range [][]string{
			nil, {"Range", "bytes=1-2"}, {"Range", "bytes=1-"}, {"Range", "items=1-2"}, {"If-None-Match", entityTag},
			{"Range", "bytes=1-2", "If-Range", entityTag}, {"Range", "bytes=1-2", "If-Range", `"other"`},
		} {
			require.Equal(t, []string{"bytes"}, e.sendGet(t, anyBlobPath, headers...).header.Values("Accept-Ranges"), "size %d, %q", size, headers)
		}
	}
}

func TestEdgeSendsNoWrongByteOfACacheFileThatIsTruncatedDuringTheResponse(t *testing.T) {
	t.Parallel()
	content := testBlob{size: 6_000_000}.getContent()
	e := startEdge(t, serveCacheable(content))
	for fileSize := 500_000; fileSize < len(content); fileSize += 250_000 {
		var paths []string
		waitUntil(t, func(c *assert.CollectT) {
			require.Equal(c, "HIT", e.sendGet(c, anyBlobPath).header.Get("X-Edge-Cache"))
			paths, _ = filepath.Glob(e.directory + "/cache/*/*/*")
			require.Len(c, paths, 1)
		})
		response, err := e.client.Get(e.url + anyBlobPath)
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond) // nginx fills the socket buffers.
		require.NoError(t, os.Truncate(paths[0], int64(fileSize)))
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		require.True(t, bytes.HasPrefix(content, body), "file size %d: the body is not a prefix of the blob", fileSize)
		require.Equal(t, len(body) == len(content), err == nil)
		require.NoError(t, os.Remove(paths[0]))
	}
}

func TestEdgeServesABlobWhoseCacheFileIsUnreadable(t *testing.T) {
	t.Parallel()
	content := testBlob{size: 300_000}.getContent()
	e := startEdge(t, serveCacheable(content))
	e.sendGet(t, anyBlobPath)
	var paths []string
	waitUntil(t, func(c *assert.CollectT) {
		paths, _ = filepath.Glob(e.directory + "/cache/*/*/" + strings.Repeat("?", 32))
		require.Len(c, paths, 1)
	})
	require.NoError(t, os.Remove(paths[0]))
	require.NoError(t, os.Symlink(paths[0], paths[0])) // Opening it fails with ELOOP, also for root.
	require.True(t, bytes.Equal(content, e.sendGet(t, anyBlobPath).requireStatus(t, http.StatusOK).body))
	seek := e.sendGet(t, anyBlobPath, "Range", "bytes=200000-").requireStatus(t, http.StatusPartialContent)
	require.True(t, bytes.Equal(content[200_000:], seek.body))
}
