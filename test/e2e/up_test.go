package e2e_test

import (
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/cluster"
)

func (c *localCluster) getProcesses() []processInfo {
	return slices.Concat(c.Gateways, c.Controllers, c.Nodes)
}

func TestBlobsOfAllSizesSurviveRestart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	first := startCluster(t, directory)
	require.Len(t, first.Nodes, 18)
	require.Len(t, first.Gateways, 1)
	require.Len(t, first.Controllers, 1)
	status := getStatus(t, directory)
	require.Len(t, status.getNodeIDs("standby"), 2)
	for _, node := range status.Nodes {
		require.Contains(t, []int{0, 64 * 256 / 16}, node.SlotCount)
	}

	const stripeSize, groupSize, bufferedSize = 256 << 10, 4 << 20, 16 << 20
	var blobs []testBlob
	for _, size := range []int{0, 1, 1024, 1025, stripeSize - 1, stripeSize, stripeSize + 1, groupSize, groupSize + 1, 2*bufferedSize + 12345} {
		blobs = append(blobs, testBlob{size: size})
		first.getGateway(0).putBlob(t, testBlob{size: size})
	}
	first.getGateway(0).checkBlobs(t, blobs)

	require.Zero(t, first.up.stopWithSignal(t, syscall.SIGINT))
	require.NoFileExists(t, filepath.Join(directory, "cluster.json"))
	for _, process := range first.getProcesses() {
		require.False(t, isRunning(process.PID), process.ID)
	}

	second := startCluster(t, directory)
	require.Equal(t, first.Token, second.Token)
	second.getGateway(0).checkBlobs(t, blobs)
	second.getGateway(0).putBlobs(t, 3)
	require.Zero(t, second.up.stopWithSignal(t, syscall.SIGTERM))
}

func TestManifestDescribesEveryProcess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--gateways=2", "--controllers=3")...)
	require.Len(t, c.getProcesses(), 2+3+5)
	for _, process := range c.getProcesses() {
		require.True(t, isRunning(process.PID), process.ID)
		require.True(t, strings.HasPrefix(process.DataDirectory, c.directory+"/"), process.DataDirectory)
		require.DirExists(t, process.DataDirectory)
		metricsURL, err := url.Parse(process.MetricsURL)
		require.NoError(t, err)
		require.True(t, net.ParseIP(metricsURL.Hostname()).IsLoopback())
		metrics := newGatewayClient("http://"+metricsURL.Host, "")
		require.Contains(t, string(metrics.sendRequest(t, http.MethodGet, metricsURL.Path, nil).body), "\ngimbal_")
		metrics.sendRequest(t, http.MethodGet, "/debug/pprof/heap", nil).requireStatus(t, http.StatusOK)
	}
	for _, path := range []string{"/metrics", "/debug/pprof/heap"} {
		c.getGateway(0).sendRequest(t, http.MethodGet, path, nil).requireStatus(t, http.StatusNotFound)
	}
	c.getGateway(1).checkBlobs(t, c.getGateway(0).putBlobs(t, 3))
}

func TestPrintedCurlCommandsWork(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	c := startCluster(t, filepath.Join(t.TempDir(), "it's a $directory"), smallClusterFlags...)
	commands := regexp.MustCompile(`(?m)^  curl .*$`).FindAllString(c.up.getOutput(), -1)
	require.Len(t, commands, 2)
	for i, expected := range []string{computeID([]byte("Hello, Gimbal")), "Hello, Gimbal"} {
		output, err := exec.Command("sh", "-c", commands[i]+" --fail --noproxy '*'").Output()
		require.NoError(t, err)
		require.Contains(t, string(output), expected)
	}
}

func TestSecretsStayInPrivateFiles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	c.getGateway(0).putBlobs(t, 1)
	newGatewayClient(c.Gateways[0].URL, c.Token+"x").sendRequest(t, http.MethodPut, "/v1/blobs", nil).requireStatus(t, http.StatusUnauthorized)
	require.NotContains(t, c.up.getOutput(), c.Token)
	for _, process := range c.getProcesses() {
		require.NotContains(t, strings.Join(process.Command, " "), c.Token)
	}
	var tokenPaths []string
	require.NoError(t, filepath.WalkDir(c.directory, func(path string, entry fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path)
		hasToken := strings.Contains(string(content), c.Token)
		if hasToken {
			tokenPaths = append(tokenPaths, entry.Name())
		}
		if hasToken || strings.Contains(string(content), "PRIVATE KEY") {
			info, err := entry.Info()
			require.NoError(t, err)
			require.Equal(t, fs.FileMode(0o600), info.Mode(), path)
		}
		return nil
	}))
	require.Equal(t, []string{"cluster.json", "token"}, tokenPaths)
}

func TestUpRefusesConflicts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	requireFailure(t, "already running", "up", "--dir", c.directory, "--listen=127.0.0.1:0")
	requireFailure(t, "already running", c.Nodes[0].Command[1:]...)
	requireFailure(t, "created with --nodes 4", "up", "--dir", c.directory, "--nodes=5")
	requireFailure(t, "already", "init", "--dir", c.directory)
	requireFailure(t, "--listen", append([]string{"up", "--dir", t.TempDir(), "--listen", strings.TrimPrefix(c.Gateways[0].URL, "http://")}, smallClusterFlags...)...)
	require.FileExists(t, filepath.Join(c.directory, "cluster.json"))
	c.getGateway(0).putBlobs(t, 1)
}

func TestUpRejectsInvalidFlagsBeforeCreatingAnything(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "cluster")
	for flag, expectedCause := range map[string]string{
		"--nodes=0": "--nodes", "--nodes=100000": "node count", "--standby=-1": "standby count", "--gateways=0": "--gateways",
		"--controllers=2": "1, 3 or 5", "--shards=5": "shard count", "--partitions=4097": "partition count",
		"--epoch=-1s": "--epoch", "--cache-bytes=-1": "byte count", "--listen=8080": "HOST:PORT",
	} {
		requireFailure(t, expectedCause, "up", "--dir", directory, flag)
		require.NoDirExists(t, directory, flag)
	}
}

func TestUpResumesWithoutNodeThatCannotStart(t *testing.T) {
	t.Parallel()
	first := startCluster(t, t.TempDir(), smallClusterFlags...)
	blobs := first.getGateway(0).putBlobs(t, 5)
	require.Zero(t, first.up.stopWithSignal(t, syscall.SIGTERM))
	require.NoError(t, os.Remove(filepath.Join(first.directory, "nodes", "n1", "identity", "tls.key")))

	second := startCluster(t, first.directory)
	require.Contains(t, second.up.getOutput(), "node/n1")
	second.getGateway(0).checkBlobs(t, blobs)
	second.getGateway(0).putBlob(t, testBlob{seed: -2, size: 1000})
	require.Zero(t, second.up.stopWithSignal(t, syscall.SIGTERM))

	require.NoError(t, os.Remove(filepath.Join(first.directory, "controllers", "c0", "genesis")))
	requireFailure(t, "controller/c0 exited", "up", "--dir", first.directory, "--listen=127.0.0.1:0")
}

func TestChildrenDieWithKilledParent(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	first := startCluster(t, t.TempDir(), smallClusterFlags...)
	blobs := first.getGateway(0).putBlobs(t, 5)
	first.up.stopWithSignal(t, syscall.SIGKILL)
	for _, process := range first.getProcesses() {
		waitUntil(t, func(c *assert.CollectT) { assert.False(c, isRunning(process.PID), process.ID) })
	}
	startCluster(t, first.directory).getGateway(0).checkBlobs(t, blobs)
}

func TestManifestCommandsRestartProcessesWithLostDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	gateway := c.getGateway(0)
	blobs := gateway.putBlobs(t, 20)

	killProcess(t, c.Nodes[0])
	waitForStatus(t, c.directory, func(s clusterStatus) bool { return slices.Equal(s.getNodeIDs("down"), []string{"n0"}) })
	gateway.checkBlobs(t, blobs)

	// With k = 2, the final reads depend on the two rebuilt nodes.
	for _, process := range []processInfo{c.Nodes[0], c.Nodes[1], c.Controllers[0], c.Gateways[0]} {
		if process.ID != "n0" {
			killProcess(t, process)
		}
		require.NoError(t, cluster.EmptyDataDirectory(process.DataDirectory))
		startProcess(t, process.Command...)
		waitUntil(t, func(c *assert.CollectT) {
			newGatewayClient(strings.TrimSuffix(process.MetricsURL, "/metrics"), "").sendRequest(c, http.MethodGet, "/readyz", nil).requireStatus(c, http.StatusOK)
		})
		waitUntilSettled(t, c.directory)
	}
	gateway.waitUntilWritable(t)
	killProcess(t, c.Nodes[2])
	killProcess(t, c.Nodes[3])
	gateway.checkBlobs(t, blobs)
}
