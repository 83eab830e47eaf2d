package e2e_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
)

func (c *localCluster) waitForStatusText(t *testing.T, pattern string) {
	t.Helper()
	waitUntil(t, func(collect *assert.CollectT) { assert.Regexp(collect, pattern, c.runOperatorCommand(t, "status")) })
}

func TestEdgeIsEnrolledListedReplacedAndRevoked(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	saved := c.getGateway(0).putBlobs(t, 1)[0]
	startHost := func(host *testHost) gatewayClient {
		host.startProcess(t)
		host.waitUntilReady(t)
		e := newGatewayClient("http://"+host.ip+testPort, c.Token)
		e.checkBlob(t, saved)
		return e
	}
	requireRefusal := func(e gatewayClient) {
		waitForStatusCode(t, e, http.MethodGet, "/v1/blobs/"+saved.getID(), http.StatusServiceUnavailable)
		e.sendRequest(t, http.MethodGet, "/readyz", nil).requireStatus(t, http.StatusServiceUnavailable)
		e.sendRequest(t, http.MethodPut, "/v1/blobs", nil).requireStatus(t, http.StatusServiceUnavailable)
	}
	first, second := newHost(t, "edge", "paris"), newHost(t, "edge", "paris")
	first.enrollProcess(t, c.directory)
	first.enrollProcess(t, c.directory)
	c.waitForStatusText(t, `edge +paris +down`)
	replaced := startHost(first)
	c.waitForStatusText(t, `edge +paris +up`)
	require.NotContains(t, c.runOperatorCommand(t, "writer-key", "list"), "paris")

	request := second.createRequest(t)
	require.Contains(t, runCommand(t, request, "enroll", "approve", "--dir", c.directory).stderr, "already enrolled with other keys")
	requireSuccess(t, requireSuccess(t, request, "enroll", "approve", "--replace", "--dir", c.directory), "enroll", "accept", "--dir", second.directory)
	revoked := startHost(second)
	require.Zero(t, second.process.stopWithSignal(t, syscall.SIGTERM))
	c.waitForStatusText(t, `warning +edge paris: down`)
	startHost(second)

	requireFailure(t, `no edge is named "rome"`, "revoke", "edge", "rome", "--dir", c.directory)
	c.runOperatorCommand(t, "revoke", "edge", "rome", "--force")
	c.runOperatorCommand(t, "revoke", "edge", "paris")
	require.NotContains(t, c.runOperatorCommand(t, "status"), "paris")
	requireRefusal(replaced)
	requireRefusal(revoked)
}

func TestEdgeAndGatewayRestartWithoutAController(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t)
	blobs := c.getEdge().putBlobs(t, 2)
	killProcess(t, c.Controllers[0])
	killProcess(t, c.Gateways[0])
	startProcess(t, c.Gateways[0].Command...)
	c.restartEdge(t)
	c.getEdge().waitUntilWritable(t)
	c.getEdge().checkBlobs(t, blobs)
}

func TestEdgeLosesNoRequestToAPausedKilledOrStoppedGateway(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t, "--gateways=4", "--cache-bytes=0")
	e := c.getEdge()
	blobs := e.putBlobs(t, 12)
	defer func() { _ = syscall.Kill(c.Gateways[0].PID, syscall.SIGCONT) }()
	for index, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL, syscall.SIGTERM} {
		require.NoError(t, syscall.Kill(c.Gateways[index].PID, signal))
		e.checkBlobs(t, blobs)
		e.putBlobs(t, 6)
	}
}

// Varnish counts the Age of a response towards its lifetime, so a proxy that sets one stands in for two minutes.
func TestVarnishInFrontOfTheEdgeKeepsTheTakedownTime(t *testing.T) {
	t.Parallel()
	varnishPath, err := exec.LookPath("/usr/sbin/varnishd")
	if err != nil {
		t.Skip("varnishd is not in /usr/sbin")
	}
	c := startEdgeCluster(t)
	e := c.getEdge()
	edgeURL, err := url.Parse(e.url)
	require.NoError(t, err)
	const remainingLifetime = 3 * time.Second
	proxy := httputil.NewSingleHostReverseProxy(edgeURL)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Header.Get("X-Expires-At") == "" {
			response.Header.Set("Age", "117")
		}
		return nil
	}
	backend := httptest.NewServer(proxy)
	defer backend.Close()
	address := porttest.ReserveAddress(t, "127.0.0.1")
	startProcess(t, "/usr/bin/env", "PATH="+os.Getenv("PATH"), varnishPath, "-F", "-j", "none", "-T", "none", "-p", "thread_pool_min=10", "-n", t.TempDir(), "-a", address,
		"-b", strings.TrimPrefix(backend.URL, "http://"), "-s", "malloc,16m")
	varnish := newGatewayClient("http://"+address, "")
	waitForStatusCode(t, varnish, http.MethodGet, "/healthz", http.StatusOK)

	blobs := e.putBlobs(t, 2)
	expiring := testBlob{seed: 7, size: 100}
	getPath := func(blob testBlob) string { return "/v1/blobs/" + blob.getID() }
	waitUntil(t, func(collect *assert.CollectT) {
		e.sendRequest(collect, http.MethodPut, "/v1/blobs?ttl=3s", expiring.newReader()).requireStatus(collect, http.StatusCreated)
		varnish.checkBlobs(collect, append(blobs, expiring))
		require.Len(collect, strings.Fields(varnish.sendRequest(collect, http.MethodGet, getPath(blobs[0]), nil).header.Get("X-Varnish")), 2, "a hit")
	})
	c.runOperatorCommand(t, "block", blobs[0].getID())
	e.sendRequest(t, http.MethodDelete, getPath(blobs[1]), nil).requireStatus(t, http.StatusNoContent)
	waitForStatusCode(t, e, http.MethodGet, getPath(blobs[0]), http.StatusUnavailableForLegalReasons)
	time.Sleep(remainingLifetime)
	varnish.sendRequest(t, http.MethodGet, getPath(blobs[0]), nil).requireStatus(t, http.StatusUnavailableForLegalReasons)
	varnish.sendRequest(t, http.MethodGet, getPath(blobs[1]), nil).requireStatus(t, http.StatusNotFound)
	varnish.sendRequest(t, http.MethodGet, getPath(expiring), nil).requireStatus(t, http.StatusNotFound)
}

// The first committee gives partition 0 to n0, n2, n4 and n6. A blob ID's first bit is its partition.
func TestEdgeServesAnIntactPartitionWhileTheControllersAndPartitionZeroAreDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), "--nodes=8", "--standby=0", "--shards=4", "--partitions=2", "--gateways=2", "--edges=1")
	e, gateway := newGatewayClient(c.Edges[0].URL, ""), c.getGateway(0)
	intactPath := "/v1/blobs/" + strings.Repeat("f", 64)
	waitForStatusCode(t, e, http.MethodGet, intactPath, http.StatusNotFound)
	for _, process := range append([]processInfo{c.Nodes[0], c.Nodes[2], c.Nodes[4]}, c.Controllers...) {
		require.NoError(t, syscall.Kill(process.PID, syscall.SIGKILL))
	}
	time.Sleep(15 * time.Second) // The gateways' contact with the controller expires, and their next round of probes ends.

	const clientCount = 64
	deadline := time.Now().Add(8 * time.Second)
	var clients sync.WaitGroup
	defer clients.Wait()
	for index := range clientCount {
		clients.Go(func() {
			for ; time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				e.sendRequest(backgroundFailures{t}, http.MethodGet, fmt.Sprintf("/v1/blobs/%064x", index), nil)
			}
		})
	}
	for ; time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if e.sendRequest(t, http.MethodGet, intactPath, nil).status != http.StatusNotFound {
			gateway.sendRequest(t, http.MethodGet, intactPath, nil).requireStatus(t, http.StatusNotFound)
			require.Fail(t, "the edge did not answer 404 for an absent blob of partition 1, but the gateway did")
		}
	}
}
