package e2e_test

import (
	"fmt"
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

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
)

// edge is real nginx with deploy/nginx/gimbal.conf. Its upstream servers record requests and
// pass them to a handler that tests can replace.
type edge struct {
	gatewayClient
	upstreams []*httptest.Server
	directory string
	// http2Address serves HTTP/2 without TLS.
	http2Address string

	mutex    sync.Mutex
	handler  http.Handler
	requests []upstreamRequest
}

type upstreamRequest struct {
	upstreamIndex int
	summary       string // method and Range
}

// startNginx runs nginx in directory, with site in its http context.
func startNginx(t *testing.T, directory, site string) {
	nginxPath, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("nginx is not on PATH")
	}
	configuration := `daemon off; master_process off; pid nginx.pid; events {} http { access_log off;
		error_log stderr; error_log warnings.log warn; sendfile on;
		client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
		` + site + "}"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o600))
	startProcess(t, nginxPath, "-p", directory, "-c", "nginx.conf", "-e", "stderr")
}

func startEdge(t *testing.T, handler http.Handler) *edge {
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
	e.http2Address = porttest.ReserveAddress(t, "127.0.0.1")
	replacer := strings.NewReplacer("listen 80;", "listen "+address+"; listen "+e.http2Address+" http2;",
		"127.0.0.1:8078", porttest.ReserveAddress(t, "127.0.0.1"),
		"127.0.0.1:8079", porttest.ReserveAddress(t, "127.0.0.1"), "/dev/shm/gimbal-edge", "cache", "/var/log/nginx/", "")
	e.directory = directory
	startNginx(t, directory, replacer.Replace(string(site)))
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

func newGatewayProxy(t *testing.T, c *localCluster) *httputil.ReverseProxy {
	gatewayURL, err := url.Parse(c.Gateways[0].URL)
	require.NoError(t, err)
	return httputil.NewSingleHostReverseProxy(gatewayURL)
}
