package e2e_test

import (
	"cmp"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
)

// startFilteringProxy passes a request to the first gateway if filter returns true. filter may change the request, or answer it.
func (c *localCluster) startFilteringProxy(t *testing.T, filter func(http.ResponseWriter, *http.Request) (isPassed bool)) (baseURL string) {
	target, err := url.Parse(c.Gateways[0].URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if filter(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// Bugs 8402 to 8405.
func TestCommandsAcceptValidUseBesideProxiesAndOtherOwners(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	studio, keyPath := c.newCommandCaller(t, "studio"), c.addEd25519Issuer(t, "shop")
	signURL := func(id string, flags ...string) commandResult {
		return runCommand(t, "", append([]string{"sign", id, "--dir", c.directory, "--key-file", keyPath, "--issuer=shop", "--owner=studio"}, flags...)...)
	}

	t.Run("prewarm beside another owner's reference with a site's name", func(t *testing.T) {
		id := requireSuccess(t, "film", studio.addFlags("put", "-")...)[:64]
		c.newCommandCaller(t, "other").requireSuccess(t, "add-reference", id, "--reference=site/"+id)
		require.Contains(t, c.runOperatorCommand(t, "prewarm", id), "Prewarmed 1 blob")
	})
	t.Run("sign through a proxy that drops the Authorization header", func(t *testing.T) {
		id := requireSuccess(t, "draft", studio.addFlags("put", "-", "--visibility=private")...)[:64]
		result := signURL(id, "--gateway", c.startFilteringProxy(t, func(_ http.ResponseWriter, r *http.Request) bool {
			r.Header.Del("Authorization")
			return true
		}))
		require.NoError(t, result.err, result.stderr)
		require.Contains(t, result.stderr, "not checked")
		waitForStatusCode(t, newGatewayClient(strings.TrimSpace(result.stdout), ""), http.MethodGet, "", http.StatusOK)
	})
	t.Run("sign before the upload", func(t *testing.T) {
		var result commandResult
		waitUntil(t, func(collect *assert.CollectT) { // A check that times out has another warning.
			result = signURL(computeID([]byte("later")))
			require.NoError(collect, result.err, result.stderr)
			require.Contains(collect, result.stderr, "live reference")
		})
		requireSuccess(t, "later", studio.addFlags("put", "-", "--visibility=private")...)
		waitForStatusCode(t, newGatewayClient(strings.TrimSpace(result.stdout), ""), http.MethodGet, "", http.StatusOK)
	})
	t.Run("takedown during an outage that ends at the first deletion", func(t *testing.T) {
		id := studio.requireSuccess(t, "site", "put", writeTree(t, map[string]string{"game": "game"}), "--visibility=public")[:64]
		var hasOutageEnded atomic.Bool
		proxyURL := c.startFilteringProxy(t, func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodDelete {
				hasOutageEnded.Store(true)
			}
			if hasOutageEnded.Load() || !strings.HasPrefix(r.URL.Path, "/v1/blobs/") {
				return true
			}
			w.Header().Set("Retry-After", "3600") // It exceeds the retry budget.
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = io.WriteString(w, `{"code": "unavailable", "message": "too few shards answered in time"}`)
			return false
		})
		commandCaller{proxyURL, c.Token}.requireSuccess(t, "delete", id, "--all", "--force")
		c.requirePublicStatus(t, http.StatusNotFound, "game")
	})
}

// Bug 8400.
func TestNginxRecipeKeepsRetryAfterWhenNoGatewayIsLeft(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip("nginx is not on PATH")
	}
	recipe, err := os.ReadFile(filepath.Join("../../deploy", "nginx.conf"))
	require.NoError(t, err)
	cutOffGateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "2")
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer cutOffGateway.Close()
	address := porttest.ReserveAddress(t, "127.0.0.1")
	// The first server is never marked as failed, and the second stays so.
	startNginx(t, t.TempDir(), strings.NewReplacer("listen 80", "listen "+address,
		"127.0.0.1:8080", cutOffGateway.Listener.Addr().String()+" max_fails=0",
		"127.0.0.1:8081 fail_timeout=1s", cutOffGateway.Listener.Addr().String()+" fail_timeout=1h").Replace(string(recipe)))
	reader := newGatewayClient("http://"+address, "")
	waitForStatusCode(t, reader, http.MethodGet, "/readyz", http.StatusBadGateway)
	for range 3 {
		response := reader.sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID(nil), nil).requireStatus(t, http.StatusBadGateway)
		require.Len(t, response.header.Values("Retry-After"), 1)
	}
}

// Bug 8401. A rolling restart makes one gateway ready and the next one unready at the same time. The race is under a second, so the test
// compares the bounds that follow from the file.
func TestHAProxyRecipeRaisesAGatewayBeforeItDropsTheNext(t *testing.T) {
	recipe, err := os.ReadFile(filepath.Join("../../deploy", "haproxy.cfg"))
	require.NoError(t, err)
	options := map[string]string{}
	fields := strings.Fields(regexp.MustCompile(`default-server check (.*)`).FindStringSubmatch(string(recipe))[1])
	for index := 0; index+1 < len(fields); index += 2 {
		options[fields[index]] = fields[index+1]
	}
	getDuration := func(countName, interval string, skippedCount int) time.Duration {
		count, err := strconv.Atoi(options[countName])
		require.NoError(t, err)
		duration, err := time.ParseDuration(interval)
		require.NoError(t, err)
		return time.Duration(count-skippedCount) * duration
	}
	longestRise := getDuration("rise", cmp.Or(options["downinter"], options["inter"]), 0)
	require.Less(t, longestRise, getDuration("fall", options["inter"], 1))
}
