package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (c *localCluster) runOperatorCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	return requireSuccess(t, "", append(arguments, "--dir", c.directory)...)
}

func waitForStatusCode(t *testing.T, gateway gatewayClient, method, path string, expected int) {
	t.Helper()
	waitUntil(t, func(c *assert.CollectT) { gateway.sendRequest(c, method, path, nil).requireStatus(c, expected) })
}

func TestBlockSurvivesRestartsAndARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	gateway := c.getGateway(0)
	blobs := gateway.putBlobs(t, 1)
	gateway.checkBlobs(t, blobs)
	id := blobs[0].getID()
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.runOperatorCommand(t, "backup", backupPath)
	c.runOperatorCommand(t, "block", id)
	waitForStatusCode(t, gateway, http.MethodGet, "/v1/blobs/"+id, http.StatusUnavailableForLegalReasons)

	killProcess(t, c.Controllers[0])
	killProcess(t, c.Gateways[0])
	startProcess(t, c.Gateways[0].Command...)
	waitForStatusCode(t, gateway, http.MethodGet, "/healthz", http.StatusOK)
	gateway.sendRequest(t, http.MethodGet, "/v1/blobs/"+id, nil).requireStatus(t, http.StatusUnavailableForLegalReasons)

	require.NoError(t, os.RemoveAll(c.Controllers[0].DataDirectory))
	startProcess(t, c.Controllers[0].Command...)
	getStatus(t, c.directory)
	c.runOperatorCommand(t, "restore", backupPath)
	require.Equal(t, id+"\n", c.runOperatorCommand(t, "block", "--list"))
	c.runOperatorCommand(t, "unblock", id)
	waitForStatusCode(t, gateway, http.MethodGet, "/v1/blobs/"+id, http.StatusOK)
}

func TestTokensAndWriterKeysCanBeRevoked(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	uploader := newGatewayClient(c.Gateways[0].URL, strings.TrimSpace(c.runOperatorCommand(t, "token", "create", "uploader")))
	uploader.waitUntilWritable(t)
	blobs := uploader.putBlobs(t, 1)
	uploader.sendRequest(t, http.MethodDelete, "/v1/blobs/"+blobs[0].getID(), nil).requireStatus(t, http.StatusForbidden)
	require.Contains(t, c.runOperatorCommand(t, "token", "list"), "uploader")
	c.runOperatorCommand(t, "token", "revoke", "uploader")
	waitForStatusCode(t, uploader, http.MethodPut, "/v1/blobs", http.StatusUnauthorized)
	requireFailure(t, "no token is named", "token", "revoke", "uploader", "--dir", c.directory)

	key := strings.Fields(c.runOperatorCommand(t, "writer-key", "list"))
	require.Equal(t, []string{"active", "g0"}, key[1:])
	requireFailure(t, "writes would stop", "writer-key", "retire", key[0], "--dir", c.directory)
	c.runOperatorCommand(t, "writer-key", "retire", key[0], "--force")
	waitForStatusCode(t, c.getGateway(0), http.MethodPut, "/v1/blobs", http.StatusServiceUnavailable)
	uploader.checkBlobs(t, blobs)
}

func TestEachOfThreeControllersCanLoseItsDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--controllers=3", "--cache-bytes=0")...)
	gateway := c.getGateway(0)
	blobs := gateway.putBlobs(t, 5)
	for _, controller := range c.Controllers {
		epoch := waitUntilSettled(t, c.directory).Epoch
		killProcess(t, controller)
		require.NoError(t, os.RemoveAll(controller.DataDirectory))
		gateway.checkBlobs(t, blobs)
		startProcess(t, controller.Command...)
		getStatus(t, c.directory)
		c.runOperatorCommand(t, "rotate", "--wait")
		require.Greater(t, getStatus(t, c.directory).Epoch, epoch)
	}
	gateway.checkBlobs(t, blobs)
}

func TestStatusPageAndAlertsMatchTheMetrics(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t, "--cache-bytes=0", "--disk-cache-bytes=16MiB")
	gateway := c.getGateway(0)
	blobs := gateway.putBlobs(t, 1)
	fetchText := func(t require.TestingT, url string) string {
		return string(newGatewayClient(url, "").sendRequest(t, http.MethodGet, "", nil).requireStatus(t, http.StatusOK).body)
	}
	pageURL := strings.TrimSuffix(c.Controllers[0].MetricsURL, "metrics")
	require.Contains(t, fetchText(t, pageURL), "assets/page.js")
	require.Contains(t, fetchText(t, pageURL+"assets/page.js"), "status.json")
	waitUntil(t, func(collect *assert.CollectT) {
		gateway.checkBlobs(collect, blobs)
		require.Regexp(collect, `"read":[1-9].*"reads_per_second":[1-9]`, fetchText(collect, pageURL+"status.json"))
	})

	certificatePath, keyPath := filepath.Join(t.TempDir(), "chain.pem"), filepath.Join(t.TempDir(), "key.pem")
	writeServerCertificate(t, certificatePath, keyPath)
	c.restartEdge(t, "--tls-cert", certificatePath, "--tls-key", keyPath)

	// A labelled counter is exported only after its first increment.
	for _, node := range c.Nodes {
		killProcess(t, node)
	}
	waitForStatusCode(t, gateway, http.MethodGet, "/v1/blobs/"+blobs[0].getID(), http.StatusServiceUnavailable)
	metrics := fetchText(t, c.Controllers[0].MetricsURL) + fetchText(t, c.Gateways[0].MetricsURL) + fetchText(t, c.Edges[0].MetricsURL)
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`gimbal_\w+`).FindAllString(string(rules), -1) {
		// The tests of S3 check its metrics.
		require.True(t, strings.Contains(metrics, "\n"+name) || strings.HasPrefix(name, "gimbal_s3_"), "no process exports %s", name)
	}
	runbooks, err := os.ReadFile("../../docs/runbooks.md")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rules), -1) {
		require.Contains(t, string(runbooks), "## "+match[1]+"\n")
	}
}

// The first command may have failed after the leader accepted it, because too few nodes stored the revocation.
func TestTokenRevocationCanBeRepeatedBeforeRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	c.runOperatorCommand(t, "token", "create", "uploader")
	waitUntilSettled(t, c.directory)
	for _, process := range []processInfo{c.Nodes[0], c.Nodes[1], c.Controllers[0]} {
		killProcess(t, process)
	}
	startProcess(t, c.Controllers[0].Command...)
	getStatus(t, c.directory)
	c.runOperatorCommand(t, "token", "revoke", "uploader")
	c.runOperatorCommand(t, "token", "revoke", "uploader")
	require.NotContains(t, c.runOperatorCommand(t, "token", "list"), "uploader")
	requireFailure(t, "no token is named", "token", "revoke", "unknown", "--dir", c.directory)
}
