package e2e_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	anyBlobID   = computeID([]byte("any"))
	anyBlobPath = "/v1/blobs/" + anyBlobID
)

func TestEdgeInFrontOfARealGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	e := startEdge(t, newGatewayProxy(t, c))
	writer := newGatewayClient(e.url, c.Token)

	large := testBlob{size: 33 << 20}
	content, path := large.getContent(), "/v1/blobs/"+large.getID()
	e.sendGet(t, path).requireStatus(t, http.StatusNotFound)
	for _, blob := range []testBlob{{size: 0}, {size: 700_000}, large} {
		writer.putBlob(t, blob)
		e.checkBlob(t, blob)
		e.takeRequests()
		e.checkBlob(t, blob)
		e.requireRequests(t)
	}
	response := e.sendGet(t, path+"/clip.mp4?cache-buster", "Range", "bytes=0-1").requireStatus(t, http.StatusPartialContent)
	require.Equal(t, content[:2], response.body)
	require.Equal(t, "*", response.header.Get("Access-Control-Allow-Origin"))
	e.requireRequests(t, "GET bytes=0-1048575")
	require.Equal(t, content[9_999_999:10_000_001], e.sendGet(t, path, "Range", "bytes=9999999-10000000").body)
	require.Equal(t, content[19_999_999:20_000_001], e.sendGet(t, path, "Range", "bytes=19999999-20000000").body)
	e.requireRequests(t, "GET bytes=9437184-10485759", "GET bytes=19922944-20971519")
	require.True(t, bytes.Equal(content[15_000_000:30_000_001], e.sendGet(t, path, "Range", "bytes=15000000-30000000").body))
	e.requireRequests(t)
	require.Equal(t, content[len(content)-5:], e.sendGet(t, path, "Range", "bytes=-5").body)
	e.requireRequests(t, "GET bytes=-5")
	require.Equal(t, "HIT", e.sendGet(t, path, "If-None-Match", `"`+large.getID()+`"`).requireStatus(t, http.StatusNotModified).header.Get("X-Edge-Cache"))
	require.True(t, bytes.Equal(content, e.sendGet(t, path, "Range", "bytes=5000000-5000001", "If-Range", `"other"`).body))
	for _, size := range []int{700_000, large.size} {
		response = e.sendGet(t, "/v1/blobs/"+testBlob{size: size}.getID(), "Range", fmt.Sprintf("bytes=%d-", size))
		require.Equal(t, fmt.Sprintf("bytes */%d", size), response.requireStatus(t, http.StatusRequestedRangeNotSatisfiable).header.Get("Content-Range"))
		require.Equal(t, "*", response.header.Get("Access-Control-Allow-Origin"))
	}
	e.takeRequests()
	require.Equal(t, fmt.Sprint(large.size), e.sendRequest(t, http.MethodHead, path, nil).header.Get("Content-Length"))
	writer.sendRequest(t, http.MethodGet, path+"/certificate", nil).parseWriteReply(t, http.StatusOK)
	e.requireRequests(t, "HEAD", "GET")
	for _, name := range []string{"a%2Fb.mp4", "..%2F" + anyBlobID, "a%20b%3F"} {
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			response = e.sendRequest(t, method, path+"/"+name, nil).requireStatus(t, http.StatusOK)
			require.Equal(t, fmt.Sprint(large.size), response.header.Get("Content-Length"))
		}
		e.requireRequests(t, "HEAD")
	}

	// The test shortens the two minutes that gateways allow, and leaves max-age at a year.
	shortLived := newGatewayProxy(t, c)
	shortLived.ModifyResponse = func(response *http.Response) error {
		response.Header.Set("Cache-Control", strings.Replace(response.Header.Get("Cache-Control"), "s-maxage=120", "s-maxage=1", 1))
		return nil
	}
	e.setHandler(shortLived)
	blocked := testBlob{size: 1000}
	writer.putBlob(t, blocked)
	e.checkBlob(t, blocked)
	waitUntil(t, func(c *assert.CollectT) {
		assert.Equal(c, "EXPIRED", e.sendGet(c, "/v1/blobs/"+blocked.getID()).header.Get("X-Edge-Cache"))
	})
	requireSuccess(t, "", "block", "--dir", c.directory, blocked.getID())
	waitUntil(t, func(c *assert.CollectT) {
		e.sendGet(c, "/v1/blobs/"+blocked.getID()).requireStatus(c, http.StatusUnavailableForLegalReasons)
		e.sendGet(c, "/v1/blobs/"+blocked.getID(), "Range", "bytes=0-0").requireStatus(c, http.StatusUnavailableForLegalReasons)
	})
}

func TestEdgePassesConcurrentRefusalsOnWithoutRetrying(t *testing.T) {
	t.Parallel()
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	const clientCount = 30
	// No refusal is sent before all requests have arrived.
	var arrivals, clients sync.WaitGroup
	arrivals.Add(clientCount)
	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		arrivals.Done()
		arrivals.Wait()
		refuseRequest(w, r)
	}))
	for range clientCount {
		clients.Go(func() {
			response := e.sendGet(backgroundFailures{t}, anyBlobPath).requireStatus(backgroundFailures{t}, http.StatusServiceUnavailable)
			assert.Equal(t, "3", response.header.Get("Retry-After"))
		})
	}
	clients.Wait()
	summaries, upstreamIndexes := e.takeRequests()
	require.Len(t, summaries, clientCount)
	require.Len(t, upstreamIndexes, 1, "one client's retries reach one gateway")
}

func TestEdgeSpreadsAHotBlobOverAtMostThreeGateways(t *testing.T) {
	t.Parallel()
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	maxCount := 0
	for seed := range 5 {
		for host := range byte(20) {
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1+host)}}
			e.client.Transport = &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}
			e.sendGet(t, "/v1/blobs/"+testBlob{seed: seed, size: 8}.getID())
		}
		_, upstreamIndexes := e.takeRequests()
		maxCount = max(maxCount, len(upstreamIndexes))
	}
	require.Equal(t, 3, maxCount)
}

func TestEdgeSurvivesADeadGatewayAndHidesNoTruncation(t *testing.T) {
	t.Parallel()
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	e.sendGet(t, anyBlobPath)
	_, upstreamIndexes := e.takeRequests()
	for index := range upstreamIndexes {
		e.upstreams[index].Close()
	}
	require.Equal(t, "3", e.sendGet(t, anyBlobPath).header.Get("Retry-After"), "another gateway answers")

	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Cache-Control", "max-age=100")
		w.Header().Set("Content-Range", "bytes 0-999999/1000000")
		w.Header().Set("Content-Length", "1000000")
		w.WriteHeader(http.StatusPartialContent)
		_, _ = w.Write(make([]byte, 500_000))
	}))
	response, err := e.client.Get(e.url + anyBlobPath)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.Error(t, err)

	for _, upstream := range e.upstreams {
		upstream.Close()
	}
	refusal := e.sendGet(t, anyBlobPath).requireStatus(t, http.StatusServiceUnavailable)
	require.JSONEq(t, `{"code":"unavailable","message":"no gateway answered"}`, string(refusal.body))
	require.NotEmpty(t, refusal.header.Get("Retry-After"))
}

func TestEdgeSendsNoErrorPageInsteadOfALaterSlice(t *testing.T) {
	t.Parallel()
	const sliceSize = 1 << 20
	for name, failSlice := range map[string]http.HandlerFunc{
		"refusal":      refuseRequest,
		"dead gateway": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		t.Run(name, func(t *testing.T) {
			content := make([]byte, 2*sliceSize)
			e := startEdge(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasPrefix(r.Header.Get("Range"), fmt.Sprintf("bytes=%d-", sliceSize)) {
					failSlice(w, r)
					return
				}
				w.Header().Set("Cache-Control", "max-age=100")
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
			}))
			// nginx sends pending output once it has 1,460 bytes, which an error page can complete.
			for length := 20; length < 1500; length += 20 {
				request, err := http.NewRequest(http.MethodGet, e.url+anyBlobPath, nil)
				require.NoError(t, err)
				request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", sliceSize-length, len(content)-1))
				var body []byte
				response, err := e.client.Do(request)
				if err == nil {
					body, err = io.ReadAll(response.Body)
					response.Body.Close()
				}
				require.Empty(t, string(bytes.Trim(body, "\x00")), "bytes that are not the blob's")
				require.Error(t, err)
			}
		})
	}
}

func TestEdgeRefusesReadsThatAPausedGatewayHolds(t *testing.T) {
	t.Parallel()
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	e.setHandler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	var clients sync.WaitGroup
	for _, method := range []string{http.MethodGet, http.MethodHead} {
		clients.Go(func() {
			e.sendRequest(backgroundFailures{t}, method, anyBlobPath, nil).requireStatus(backgroundFailures{t}, http.StatusServiceUnavailable)
		})
	}
	clients.Wait()
}

// getFreshnessLifetime is how long a browser keeps a response that it has just received (RFC 9111 section 4.2).
func getFreshnessLifetime(t *testing.T, header http.Header) time.Duration {
	if match := regexp.MustCompile(`max-age=(\d+)`).FindStringSubmatch(header.Get("Cache-Control")); match != nil {
		lifetime, err := time.ParseDuration(match[1] + "s")
		require.NoError(t, err)
		return lifetime
	}
	expires, err := http.ParseTime(header.Get("Expires"))
	require.NoError(t, err)
	date, err := http.ParseTime(header.Get("Date"))
	require.NoError(t, err)
	return expires.Sub(date)
}

func TestEdgeAndBrowsersStopServingAtExpiry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	e := startEdge(t, newGatewayProxy(t, c))
	// The expiries fall on different fractions of a second, since nginx counts whole ones.
	expiryTimes := map[string]time.Time{}
	for index := range 12 {
		query := fmt.Sprintf("?ttl=%dms", 6000+index*170)
		body := testBlob{seed: index, size: 1000}.newReader()
		reply := c.getGateway(0).sendRequest(t, http.MethodPut, "/v1/blobs"+query, body).parseWriteReply(t, http.StatusCreated)
		expiryTimes["/v1/blobs/"+reply.BlobID] = *reply.ExpiresAt
	}
	hitCount := 0
	for ; len(expiryTimes) > 0; time.Sleep(20 * time.Millisecond) {
		for path, expiryTime := range expiryTimes {
			startTime := time.Now()
			response := e.sendGet(t, path)
			switch response.status {
			case http.StatusNotFound:
				require.False(t, time.Now().Before(expiryTime), "404 before the expiry")
				require.Equal(t, "no-store", response.header.Get("Cache-Control"))
				delete(expiryTimes, path)
			case http.StatusOK:
				require.Less(t, startTime.Sub(expiryTime), 50*time.Millisecond, "200 after the expiry") // nginx caches its clock.
				date, err := http.ParseTime(response.header.Get("Date"))
				require.NoError(t, err)
				require.False(t, date.Add(getFreshnessLifetime(t, response.header)).After(expiryTime), "%v", response.header)
				if response.header.Get("X-Edge-Cache") == "HIT" {
					hitCount++
				}
			default:
				response.requireStatus(t, http.StatusServiceUnavailable)
			}
		}
	}
	require.Positive(t, hitCount)
}

func TestEdgeNeitherCachesNorSharesAResponseToAToken(t *testing.T) {
	t.Parallel()
	content := testBlob{size: 3 << 20}.getContent()
	e := startEdge(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer owner" {
			w.Header().Set("Cache-Control", "no-store")
			w.WriteHeader(http.StatusNotFound)
			return
		}
		w.Header().Set("Cache-Control", "private, no-store")
		w.Header().Set("X-Expires-At", "2100-01-01T00:00:00Z")
		w.Header().Set("X-Accel-Expires", "100") // It overrides Cache-Control wherever nginx has a cache.
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	}))
	for _, byteRange := range []string{"", "bytes=0-", "bytes=0-3145727"} {
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			response := e.sendRequest(t, method, anyBlobPath, nil, "Range", byteRange, "Authorization", "Bearer owner")
			require.Equal(t, []string{"private, no-store"}, response.header.Values("Cache-Control"))
			require.True(t, method == http.MethodHead || bytes.Equal(content, response.body))
			for _, authorization := range []string{"", "Bearer other"} {
				e.sendRequest(t, method, anyBlobPath, nil, "Range", byteRange, "Authorization", authorization).
					requireStatus(t, http.StatusNotFound)
			}
		}
	}
	entries, err := os.ReadDir(filepath.Join(e.directory, "cache"))
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestEdgePassesRoutesDownloadNamesAndTheClientAddress(t *testing.T) {
	t.Parallel()
	e := startEdge(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "public, max-age=100")
		w.Header().Set("X-Request-Id", r.Header.Get("X-Request-Id"))
		w.Header().Set("X-Request", fmt.Sprint(r.Method, " ", r.RequestURI, " ", r.Header.Values("X-Forwarded-For")))
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("content"))
	}))
	requireUpstreamRequest := func(method, path, expectedPath string, headers ...string) {
		headers = append(headers, "X-Forwarded-For", "192.0.2.1", "X-Request-Id", "a")
		response := e.sendRequest(t, method, path, nil, headers...)
		require.Len(t, response.header.Get("X-Request-Id"), 32, "the edge names the request, not the client")
		require.Equal(t, method+" "+expectedPath+" [127.0.0.1]", response.header.Get("X-Request"))
		require.Equal(t, []string{"public, max-age=100"}, response.header.Values("Cache-Control"))
	}
	for _, line := range []string{
		"GET /v1/format", "PUT /v1/blobs?reference=a%2Fb%26&visibility=private", "DELETE " + anyBlobPath + "?all=true",
		"POST " + anyBlobPath + "/publish?reference=a", "POST " + anyBlobPath + "/references?ttl=30d",
		"GET " + anyBlobPath + "/certificate?reference=a", "HEAD " + anyBlobPath + "/a%2Fb?download=a%20b",
	} {
		method, path, _ := strings.Cut(line, " ")
		requireUpstreamRequest(method, path, path)
	}
	for range 2 {
		for _, byteRange := range []string{"", "bytes=0-1"} {
			for suffix, expectedQuery := range map[string]string{
				"": "", "/name?other=1": "", "?download=a%20b": "?download=a%20b", "/name?v=1&download=c&v=2": "?download=c",
			} {
				requireUpstreamRequest(http.MethodGet, anyBlobPath+suffix, anyBlobPath+expectedQuery, "Range", byteRange)
			}
		}
	}
}

// zeroReader is an endless source of zero bytes.
type zeroReader struct{}

func (zeroReader) ReadAt(buffer []byte, _ int64) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

func TestEdgeFetchesOnlyWhatAViewerPlays(t *testing.T) {
	t.Parallel()
	const sliceSize, playedSize = 16 << 20, 20 << 20
	for name, header := range map[string]http.Header{
		"whole blob": {}, "open range": {"Range": {"bytes=0-"}}, "long range": {"Range": {"bytes=0-999999999"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := startEdge(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Cache-Control", "public, max-age=100")
				http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(zeroReader{}, 0, 1<<30))
			}))
			request, err := http.NewRequest(http.MethodGet, e.url+anyBlobPath, nil)
			require.NoError(t, err)
			request.Header = header
			// Linux would let the receive buffer grow to several slices.
			dial := func(_ context.Context, network, address string) (net.Conn, error) {
				connection, err := net.Dial(network, address)
				if err != nil {
					return nil, err
				}
				return connection, connection.(*net.TCPConn).SetReadBuffer(256 << 10)
			}
			e.client.Transport = &http.Transport{DialContext: dial}
			response, err := e.client.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			_, err = io.CopyN(io.Discard, response.Body, playedSize)
			require.NoError(t, err)
			time.Sleep(time.Second) // An edge that does not wait for its client fetches many slices in this time.
			// The send buffer may hold the rest of the second slice.
			summaries, _ := e.takeRequests()
			require.Contains(t, []int{2, 3}, len(summaries), "%v", summaries)
			require.Equal(t, fmt.Sprintf("GET bytes=%d-%d", sliceSize, 2*sliceSize-1), summaries[1])
		})
	}
}
