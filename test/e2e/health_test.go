package e2e_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type versionedProcess struct{ ID, State, Version string }

type healthStatus struct {
	Health                       string
	SpareShardCount              int `json:"spare_shard_count"`
	Warnings                     []string
	Nodes, Gateways, Controllers []versionedProcess
}

func (c *localCluster) readHealth(t *testing.T) (status healthStatus) {
	require.NoError(t, json.Unmarshal([]byte(c.runOperatorCommand(t, "status", "--json")), &status))
	return status
}

// waitForHealth waits for a status with each of expectedWarnings, and with no warning if there is none.
func (c *localCluster) waitForHealth(t *testing.T, expected string, spareShardCount int, expectedWarnings ...string) {
	t.Helper()
	waitUntil(t, func(collect *assert.CollectT) {
		result := runCommand(t, "", "status", "--json", "--dir", c.directory)
		var status healthStatus
		require.NoError(collect, json.Unmarshal([]byte(result.stdout), &status), result.stderr)
		require.Equal(collect, expected, status.Health, status.Warnings)
		require.Equal(collect, spareShardCount, status.SpareShardCount)
		require.Equal(collect, len(expectedWarnings) == 0, len(status.Warnings) == 0, status.Warnings)
		for _, warning := range expectedWarnings {
			require.Contains(collect, strings.Join(status.Warnings, "\n"), warning)
		}
	})
}

// listBlobsAtRisk returns the lines of gimbal at-risk, with single spaces.
func (c *localCluster) listBlobsAtRisk(t *testing.T, flags ...string) []string {
	return splitRiskLines(c.runOperatorCommand(t, append([]string{"at-risk"}, flags...)...))
}

// listBlobsAtRiskInOutage is listBlobsAtRisk while at most f shards have a synced index.
func (c *localCluster) listBlobsAtRiskInOutage(t *testing.T) []string {
	result := runCommand(t, "", "at-risk", "--dir", c.directory)
	require.Error(t, result.err)
	require.Contains(t, result.stderr, "the listing may be incomplete")
	return splitRiskLines(result.stdout)
}

func splitRiskLines(output string) (lines []string) {
	for line := range strings.Lines(output) {
		lines = append(lines, strings.Join(strings.Fields(line), " "))
	}
	return lines
}

func formatRiskLines(blobs []testBlob, suffix string) (lines []string) {
	for _, blob := range blobs {
		lines = append(lines, blob.getID()+" "+suffix)
	}
	slices.Sort(lines)
	return lines
}

func TestHealthMatchesWhatClientsGetAsNodesStop(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	gateway := c.getGateway(0)
	blobs := gateway.putBlobs(t, 10)
	waitUntilSettled(t, c.directory)
	c.waitForHealth(t, "healthy", 1)
	require.Empty(t, c.listBlobsAtRisk(t, "--below=4"))

	killProcess(t, c.Nodes[0])
	c.waitForHealth(t, "degraded", 0, "node n0: down")
	gateway.putBlob(t, blobs[0])
	require.Empty(t, c.listBlobsAtRisk(t))
	require.Equal(t, formatRiskLines(blobs, "3 readable"), c.listBlobsAtRisk(t, "--below=4"))

	killProcess(t, c.Controllers[0])
	startProcess(t, c.Controllers[0].Command...)
	waitForStatusCode(t, newGatewayClient(c.Controllers[0].MetricsURL, ""), http.MethodGet, "", http.StatusOK)
	first := c.readHealth(t)
	require.Equal(t, "down", first.Nodes[0].State, "in the first status of a new leader")
	require.Zero(t, first.SpareShardCount)
	c.waitForHealth(t, "degraded", 0, "node n0: down")

	killProcess(t, c.Nodes[1])
	c.waitForHealth(t, "writes_unavailable", 0, "nodes n0, n1: down", "writes fail in 8 of 8 partitions")
	gateway.checkBlobs(t, blobs)
	gateway.sendRequest(t, http.MethodPut, "/v1/blobs", strings.NewReader("new")).
		requireStatus(t, http.StatusServiceUnavailable)

	killProcess(t, c.Nodes[2])
	c.waitForHealth(t, "reads_unavailable", 0, "reads fail in 8 of 8 partitions")
	waitUntil(t, func(collect *assert.CollectT) {
		gateway.sendRequest(collect, http.MethodGet, "/v1/blobs/"+blobs[0].getID(), nil).
			requireStatus(collect, http.StatusServiceUnavailable)
		output := runCommand(t, "", "status", "--dir", c.directory).stdout
		require.Regexp(collect, `gateway g0: \d+ of \d+ recent reads failed`, output)
	})
	require.Equal(t, formatRiskLines(blobs, "1 unreadable"), c.listBlobsAtRiskInOutage(t))
	require.Regexp(t, `^health +reads_unavailable\n`, c.runOperatorCommand(t, "status"))
	metrics := newGatewayClient(c.Controllers[0].MetricsURL, "").sendRequest(t, http.MethodGet, "", nil)
	require.Contains(t, string(metrics.body), `gimbal_controller_health{state="reads_unavailable"} 1`)

	for _, node := range c.Nodes[:3] {
		startProcess(t, node.Command...)
	}
	c.waitForHealth(t, "healthy", 1)
}

func TestHealthCountsEmptyDisksOfNodesThatAreUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	blobs := c.getGateway(0).putBlobs(t, 30)
	waitUntilSettled(t, c.directory)
	for _, node := range c.Nodes[:3] {
		killProcess(t, node)
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
	}
	for _, node := range c.Nodes[:3] {
		startProcess(t, node.Command...)
	}
	c.waitForHealth(t, "reads_unavailable", 0, "nodes n0, n1, n2: missing data")
	require.Equal(t, formatRiskLines(blobs, "1 unreadable"), c.listBlobsAtRiskInOutage(t))

	c.runOperatorCommand(t, "nodes", "declare-lost", "n0", "n1", "n2")
	c.waitForHealth(t, "reads_unavailable", 0, "blobs that cannot be rebuilt: 30;")
	require.Equal(t, formatRiskLines(blobs, "1 unreadable"), c.listBlobsAtRisk(t))
	requireFailure(t, "503", "stat", blobs[1].getID(), "--retry-budget=0s", "--dir", c.directory)
	c.getGateway(0).putBlobs(t, len(blobs))
	c.waitForHealth(t, "healthy", 1)
	require.Empty(t, c.listBlobsAtRisk(t))
}

func TestHealthCoversGatewaysAndControllers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--gateways=2", "--controllers=3")...)
	c.waitForHealth(t, "healthy", 1)
	status := c.readHealth(t)
	processes := slices.Concat(status.Controllers, status.Gateways, status.Nodes)
	require.Len(t, processes, 10)
	for _, process := range processes {
		require.Equal(t, strings.Fields(requireSuccess(t, "", "version"))[1], process.Version, process.ID)
	}
	require.Equal(t, 3, strings.Count(c.up.getOutput(), "status page"))

	killProcess(t, c.Gateways[1])
	c.waitForHealth(t, "degraded", 1, "gateway g1: down")
	isLeader := func(process versionedProcess) bool { return process.State == "leader" }
	leader := c.Controllers[slices.IndexFunc(status.Controllers, isLeader)]
	killProcess(t, leader)
	c.waitForHealth(t, "degraded", 1, "gateway g1: down", fmt.Sprintf("controller %s: down", leader.ID))

	require.NoError(t, syscall.Kill(c.Gateways[0].PID, syscall.SIGSTOP))
	t.Cleanup(func() { _ = syscall.Kill(c.Gateways[0].PID, syscall.SIGCONT) })
	c.waitForHealth(t, "reads_unavailable", 1, "no gateway is up")
	require.NoError(t, syscall.Kill(c.Gateways[0].PID, syscall.SIGCONT))
	startProcess(t, leader.Command...)
	c.waitForHealth(t, "degraded", 1, "gateway g1: down")
	c.runOperatorCommand(t, "revoke", "gateway", "g1")
	c.waitForHealth(t, "healthy", 1)
}

func TestDrainWaitsUntilTheNodeMayBeWiped(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), "--nodes=5", "--standby=0", "--shards=4", "--partitions=8")
	c.getGateway(0).putBlobs(t, 20)
	c.runOperatorCommand(t, "nodes", "drain", "n0", "--wait")
	require.Equal(t, "standby", c.readHealth(t).Nodes[0].State)
}

func TestAuditLogRecordsOperatorCallsButNoSecret(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	id := computeID([]byte("blocked"))
	c.runOperatorCommand(t, "status")
	c.runOperatorCommand(t, "block", id)
	secret := strings.TrimSpace(c.runOperatorCommand(t, "token", "create", "uploader"))
	requireFailure(t, "n99", "nodes", "drain", "n99", "--dir", c.directory)

	content, err := os.ReadFile(filepath.Join(c.directory, "controllers", "c0", "audit.log"))
	require.NoError(t, err)
	require.NotContains(t, string(content), secret)
	var calls []string
	for line := range strings.Lines(string(content)) {
		var record struct {
			Time, Operator, Call, Error string
			Request                     json.RawMessage
			Status                      int
		}
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		require.NotEmpty(t, record.Time)
		require.NotEmpty(t, record.Operator)
		calls = append(calls, fmt.Sprintf("%s %d %s %s", record.Call, record.Status, record.Request, record.Error))
	}
	require.Contains(t, calls, fmt.Sprintf(`policy 200 {"block":[%q]} `, id))
	require.Regexp(t, `(?s)policy 200 \{"add_token":\{"name":"uploader".*change 400 \{"drain":\["n99"\]\} .*n99`,
		strings.Join(calls, "\n"))
	require.NotContains(t, string(content), `"call":"status"`)
}
