package e2e_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyOfAStoppedNodeAtAnotherAddressIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	waitUntilSettled(t, c.directory)
	killProcess(t, c.Nodes[0])
	directory := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(c.directory, "nodes", "n0"))))
	startProcess(t, executablePath, "node", "--dir", directory, "--listen=127.0.0.1:0", "--metrics-listen=127.0.0.1:0")
	c.waitForHealth(t, "degraded", 0, "node n0: unreachable from other nodes")
	status := waitForStatus(t, c.directory, func(s clusterStatus) bool { return slices.Contains(s.getNodeIDs("down"), "n0") })
	require.False(t, status.IsHandoverComplete)
}

func TestEnrollingAgainKeepsAWeightOfZero(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	address := newHost(t, "node", "added").ip + testPort
	request := requireSuccess(t, "", "enroll", "request", "node", "added", "--dir", t.TempDir(), "--address", address)
	requireSuccess(t, request, "enroll", "approve", "--dir", c.directory)
	c.runOperatorCommand(t, "nodes", "weigh", "added", "--weight=0")
	requireSuccess(t, request, "enroll", "approve", "--dir", c.directory)
	type member struct {
		ID     string
		Weight int
	}
	var status struct{ Nodes []member }
	require.NoError(t, json.Unmarshal([]byte(c.runOperatorCommand(t, "status", "--json")), &status))
	require.Contains(t, status.Nodes, member{ID: "added"})
}
