package e2e_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func serveCacheable(content []byte) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "public, max-age=31536000, s-maxage=120")
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Etag", `"`+anyBlobID+`"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	}
}

// truncatingWriter closes the connection after remainingSize bytes of the body.
type truncatingWriter struct {
	http.ResponseWriter
	remainingSize int
}

func (w *truncatingWriter) Write(data []byte) (int, error) {
	count, err := w.ResponseWriter.Write(data[:min(len(data), w.remainingSize)])
	if w.remainingSize -= count; w.remainingSize == 0 {
		w.ResponseWriter.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
	return count, err
}

func TestEdgeAbortsTheResponseAfterATruncatedSlice(t *testing.T) {
	t.Parallel()
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	http2Transport := &http.Transport{Protocols: new(http.Protocols), DisableKeepAlives: true}
	http2Transport.Protocols.SetUnencryptedHTTP2(true)
	// The timeout is below nginx's default keepalive_timeout of 75 s.
	clients := map[string]*http.Client{
		e.url: {Timeout: time.Minute}, "http://" + e.http2Address: {Timeout: time.Minute, Transport: http2Transport},
	}
	for index, test := range []struct {
		byteRange                       string
		sliceSize, sliceIndex, sentSize int
	}{
		{"", 16 << 20, 1, 300_000},
		{"bytes=0-3145727", 1 << 20, 0, 300_000},
		{"bytes=0-3145727", 1 << 20, 1, 0},
		{"bytes=0-3145727", 1 << 20, 1, 48576}, // A decimal suffix of the Content-Length.
		{"bytes=0-3145727", 1 << 20, 1, 1<<20 - 1},
		{"bytes=0-3145727", 1 << 20, 2, 300_000},
	} {
		content, path := testBlob{size: 3 * test.sliceSize}.getContent(), fmt.Sprint(anyBlobPath, "?download=", index)
		e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.Header.Get("Range"), fmt.Sprintf("bytes=%d-", test.sliceIndex*test.sliceSize)) {
				w = &truncatingWriter{w, test.sentSize}
			}
			serveCacheable(content)(w, r)
		}))
		if test.sentSize == 0 {
			e.sendGet(t, path, "Range", "bytes=3000000-3000001") // Caches the next slice.
		}
		for url, client := range clients {
			request, err := http.NewRequest(http.MethodGet, url+path, nil)
			require.NoError(t, err)
			request.Header.Set("Range", test.byteRange)
			var body []byte
			response, err := client.Do(request)
			if err == nil {
				body, err = io.ReadAll(response.Body)
				response.Body.Close()
			}
			require.True(t, bytes.HasPrefix(content, body), "%+v: the body is not a prefix of the blob", test)
			require.Error(t, err, "%+v", test)
			require.False(t, os.IsTimeout(err), "%+v: %v", test, err)
		}
		e.setHandler(serveCacheable(content))
		response := e.sendGet(t, path, "Range", test.byteRange)
		require.True(t, bytes.Equal(content, response.body), "%+v", test)
		require.Equal(t, fmt.Sprint(len(content)), response.header.Get("Content-Length"))
	}
}

func TestEdgeLogsAReadOfSeveralSlicesOnce(t *testing.T) {
	t.Parallel()
	e := startEdge(t, serveCacheable(make([]byte, 3<<20)))
	e.sendGet(t, anyBlobPath, "Range", "bytes=0-3145727")
	e.sendGet(t, anyBlobPath+"/last", "Range", "bytes=0-0")
	waitUntil(t, func(c *assert.CollectT) {
		log, err := os.ReadFile(filepath.Join(e.directory, "access.log"))
		require.NoError(c, err)
		require.Contains(c, string(log), "/last")
		require.Equal(c, 2, bytes.Count(log, []byte("\n")))
	})
}

func TestEdgeDiscardsTruncatedCacheFilesAtBoot(t *testing.T) {
	t.Parallel()
	tmpfilesPath, err := exec.LookPath("systemd-tmpfiles")
	if err != nil {
		t.Skip("systemd-tmpfiles is not on PATH")
	}
	content := testBlob{size: 3 << 20}.getContent()
	e := startEdge(t, serveCacheable(content))
	e.sendGet(t, anyBlobPath, "Range", "bytes=0-3145727")
	cacheDirectory := filepath.Join(e.directory, "cache")
	var paths []string
	waitUntil(t, func(c *assert.CollectT) {
		paths, _ = filepath.Glob(cacheDirectory + "/*/*/" + strings.Repeat("?", 32))
		require.Len(c, paths, 3)
	})
	for _, path := range paths {
		require.NoError(t, os.Truncate(path, 500_000))
	}

	rules, err := os.ReadFile("../../deploy/nginx/tmpfiles.conf")
	require.NoError(t, err)
	require.Contains(t, string(rules), " /dev/shm/gimbal-edge/")
	command := exec.Command(tmpfilesPath, "--remove", "--boot", "-")
	command.Stdin = strings.NewReader(strings.ReplaceAll(string(rules), "/dev/shm/gimbal-edge", cacheDirectory))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.True(t, bytes.Equal(content, e.sendGet(t, anyBlobPath, "Range", "bytes=0-3145727").body))
}

func TestEdgeReplacesTheHeadersOfAnExpiredSlice(t *testing.T) {
	t.Parallel()
	serveBlob := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Accel-Expires", "1")
		serveCacheable([]byte("content"))(w, r)
	}
	e := startEdge(t, http.HandlerFunc(serveBlob))
	require.Contains(t, e.sendGet(t, anyBlobPath).header.Get("Cache-Control"), "max-age=31536000")
	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Expires-At", "2100-01-01T00:00:00Z")
		serveBlob(w, r)
	}))
	var header http.Header
	waitUntil(t, func(c *assert.CollectT) {
		header = e.sendGet(c, anyBlobPath).header
		require.NotEqual(c, "HIT", header.Get("X-Edge-Cache"))
	})
	require.Equal(t, "public, s-maxage=0, immutable", header.Get("Cache-Control"))
}

// sendRawRequest sends text without validating or escaping it, and returns the response's status.
func (e *edge) sendRawRequest(t *testing.T, text string) int {
	connection, err := net.Dial("tcp", strings.TrimPrefix(e.url, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.WriteString(connection, text)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestEdgeCountsNoLongURLAsAGatewayFailure(t *testing.T) {
	t.Parallel()
	e := startEdge(t, newGatewayProxy(t, startCluster(t, t.TempDir(), smallClusterFlags...)))
	for _, prefix := range []string{anyBlobPath + "?download=", "/" + anyBlobPath + "?tag=", "/" + anyBlobPath + "/"} {
		for _, character := range []string{"a", "\xff"} {
			for size := 3000; size < 9000; size += 250 {
				status := e.sendRawRequest(t, "GET "+prefix+strings.Repeat(character, size)+" HTTP/1.1\r\nHost: edge\r\n\r\n")
				require.Less(t, status, 500, "%s with %d times %q", prefix, size, character)
			}
		}
	}
}

func TestEdgeRefusesALargeBodyInARead(t *testing.T) {
	t.Parallel()
	e := startEdge(t, serveCacheable([]byte("content")))
	body := strings.Repeat("a", 0x8000)
	for _, line := range []string{"GET " + anyBlobPath, "HEAD " + anyBlobPath, "GET /v1/format", "GET " + anyBlobPath + "/certificate"} {
		for _, suffix := range []string{
			"Content-Length: 32768\r\n\r\n" + body,
			"Range: bytes=0-1\r\nTransfer-Encoding: chunked\r\n\r\n8000\r\n" + body + "\r\n0\r\n\r\n",
		} {
			require.Equal(t, http.StatusRequestEntityTooLarge, e.sendRawRequest(t, line+" HTTP/1.1\r\nHost: edge\r\n"+suffix), line)
		}
	}
}

func TestEdgeSendsAWholeBlobInLargeSlices(t *testing.T) {
	t.Parallel()
	content, id := make([]byte, 3<<20), anyBlobID
	e := startEdge(t, serveCacheable(content))
	for index, headers := range [][]string{
		{"Range", "bytes=0-1", "If-Range", `"other"`},
		{"Range", "bytes=0-1", "If-Range", `"` + strings.ToUpper(id) + `"`},
	} {
		require.Len(t, e.sendGet(t, fmt.Sprint("/v1/blobs/", strings.ToUpper(id), "?download=", index), headers...).body, len(content))
		e.requireRequests(t, "GET bytes=0-16777215")
	}
	require.Len(t, e.sendGet(t, anyBlobPath, "Range", "bytes=0-1", "If-Range", `"`+id+`"`).body, 2)
	e.requireRequests(t, "GET bytes=0-1048575")
}

func TestEdgeSendsItsOwnErrorsInTheFormatOfTheAPI(t *testing.T) {
	t.Parallel()
	e := startEdge(t, serveCacheable([]byte("content")))
	for range 2 { // A cache miss, then a hit.
		for code, response := range map[string]httpResponse{
			"precondition_failed":   e.sendGet(t, anyBlobPath, "If-Match", `"other"`).requireStatus(t, http.StatusPreconditionFailed),
			"range_not_satisfiable": e.sendGet(t, anyBlobPath, "Range", "bytes=7-").requireStatus(t, http.StatusRequestedRangeNotSatisfiable),
		} {
			require.Contains(t, response.header.Values("Cache-Control"), "no-store", code)
			require.Equal(t, []string{"*"}, response.header.Values("Access-Control-Allow-Origin"), code)
			require.Contains(t, response.header.Get("Content-Type"), "application/json", code)
			require.Contains(t, string(response.body), `{"code":"`+code+`"`)
		}
		e.sendGet(t, anyBlobPath).requireStatus(t, http.StatusOK)
	}
}
