package e2e_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/port/porttest"
)

// edge is real nginx with deploy/nginx/gimbal.conf. Its upstream servers record requests and
// pass them to a handler that tests can replace.
type edge struct {
	gatewayClient
	upstreams []*httptest.Server

	mutex    sync.Mutex
	handler  http.Handler
	requests []upstreamRequest
}

type upstreamRequest struct {
	upstreamIndex int
	summary       string // method and Range
}

func startEdge(t *testing.T, handler http.Handler) *edge {
	nginxPath, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("nginx is not on PATH")
	}
	e := &edge{handler: handler}
	var servers strings.Builder
	for index := range 16 {
		listener, err := net.Listen("tcp", porttest.ReserveAddress(t, "127.0.0.1")) // nginx also dials the upstreams that a test has closed.
		require.NoError(t, err)
		upstream := &httptest.Server{Listener: listener, Config: &http.Server{ReadHeaderTimeout: testTimeout}}
		upstream.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			e.mutex.Lock()
			e.requests = append(e.requests, upstreamRequest{index, strings.TrimSpace(r.Method + " " + r.Header.Get("Range"))})
			current := e.handler
			e.mutex.Unlock()
			current.ServeHTTP(w, r)
		})
		upstream.Start()
		t.Cleanup(upstream.Close)
		e.upstreams = append(e.upstreams, upstream)
		fmt.Fprintf(&servers, "server %s $1\n", upstream.Listener.Addr())
	}
	address, directory := porttest.ReserveAddress(t, "127.0.0.1"), t.TempDir()

	site, err := os.ReadFile("../../deploy/nginx/gimbal.conf")
	require.NoError(t, err)
	site = regexp.MustCompile(`server 127\.0\.0\.1:8080 (.*;)`).ReplaceAll(site, []byte(servers.String()))
	configuration := `daemon off; master_process off; pid nginx.pid; events {} http { access_log off;
		client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
		` + strings.NewReplacer("listen 80;", "listen "+address+";", "/var/cache/nginx/gimbal", "cache").Replace(string(site)) + "}"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o600))
	startProcess(t, nginxPath, "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	e.gatewayClient = newGatewayClient("http://"+address, "")
	waitUntil(t, func(c *assert.CollectT) { e.sendRequest(c, http.MethodGet, "/healthz", nil) })
	e.takeRequests()
	return e
}

func (e *edge) setHandler(handler http.Handler) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.handler = handler
}

// takeRequests returns the upstream requests since the last call.
func (e *edge) takeRequests() (summaries []string, upstreamIndexes map[int]bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	upstreamIndexes = map[int]bool{}
	for _, request := range e.requests {
		summaries, upstreamIndexes[request.upstreamIndex] = append(summaries, request.summary), true
	}
	e.requests = nil
	return summaries, upstreamIndexes
}

func (e *edge) requireRequests(t *testing.T, expected ...string) {
	t.Helper()
	summaries, _ := e.takeRequests()
	require.Equal(t, expected, summaries)
}

func (e *edge) sendGet(t require.TestingT, path string, headers ...string) httpResponse {
	return e.sendRequest(t, http.MethodGet, path, nil, headers...)
}

func refuseRequest(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Retry-After", "3")
	w.WriteHeader(http.StatusServiceUnavailable)
}

var anyBlobPath = "/v1/blobs/" + computeID(nil)

func TestEdgeInFrontOfARealGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	gatewayURL, err := url.Parse(c.Gateways[0].URL)
	require.NoError(t, err)
	e := startEdge(t, httputil.NewSingleHostReverseProxy(gatewayURL))
	e.token = c.Token

	large := testBlob{size: 33 << 20}
	content, path := large.getContent(), "/v1/blobs/"+large.getID()
	e.sendGet(t, path).requireStatus(t, http.StatusNotFound)
	for _, blob := range []testBlob{{size: 0}, {size: 700_000}, large} {
		e.putBlob(t, blob)
		e.checkBlob(t, blob)
		e.takeRequests()
		e.checkBlob(t, blob)
		e.requireRequests(t)
	}
	response := e.sendGet(t, path+"/clip.mp4?cache-buster", "Range", "bytes=0-1").requireStatus(t, http.StatusPartialContent)
	require.Equal(t, content[:2], response.body)
	require.Equal(t, "*", response.header.Get("Access-Control-Allow-Origin"))
	e.requireRequests(t, "GET bytes=0-1048575")
	require.Equal(t, content[len(content)-5:], e.sendGet(t, path, "Range", "bytes=-5").body)
	e.requireRequests(t, "GET bytes=33554432-34603007")
	require.Equal(t, "HIT", e.sendGet(t, path, "If-None-Match", `"`+large.getID()+`"`).requireStatus(t, http.StatusNotModified).header.Get("X-Edge-Cache"))
	require.True(t, bytes.Equal(content, e.sendGet(t, path, "Range", "bytes=5000000-5000001", "If-Range", `"other"`).body))
	for _, size := range []int{700_000, large.size} {
		response = e.sendGet(t, "/v1/blobs/"+testBlob{size: size}.getID(), "Range", fmt.Sprintf("bytes=%d-", size))
		require.Equal(t, fmt.Sprintf("bytes */%d", size), response.requireStatus(t, http.StatusRequestedRangeNotSatisfiable).header.Get("Content-Range"))
		require.Equal(t, "*", response.header.Get("Access-Control-Allow-Origin"))
	}
	e.takeRequests()
	require.Equal(t, fmt.Sprint(large.size), e.sendRequest(t, http.MethodHead, path, nil).header.Get("Content-Length"))
	e.sendGet(t, path+"/certificate").parseWriteReply(t, http.StatusOK)
	e.requireRequests(t, "HEAD", "GET")

	// The test shortens the two minutes that gateways allow, and leaves max-age at a year.
	shortLived := httputil.NewSingleHostReverseProxy(gatewayURL)
	shortLived.ModifyResponse = func(response *http.Response) error {
		response.Header.Set("Cache-Control", strings.Replace(response.Header.Get("Cache-Control"), "s-maxage=120", "s-maxage=1", 1))
		return nil
	}
	e.setHandler(shortLived)
	blocked := testBlob{size: 1000}
	e.putBlob(t, blocked)
	e.checkBlob(t, blocked)
	waitUntil(t, func(c *assert.CollectT) {
		assert.Equal(c, "REVALIDATED", e.sendGet(c, "/v1/blobs/"+blocked.getID()).header.Get("X-Edge-Cache"))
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
				request.Header.Set("Range", fmt.Sprintf("bytes=%d-", sliceSize-length))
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
