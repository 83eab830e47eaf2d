package e2e_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAtRiskListsBlobsThatOnlyOldDisksHold(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	blobs := c.getGateway(0).putBlobs(t, 8)
	waitUntilSettled(t, c.directory)
	snapshotDirectory := t.TempDir()
	for _, node := range c.Nodes[:3] {
		killProcess(t, node)
		require.NoError(t, os.CopyFS(filepath.Join(snapshotDirectory, node.ID), os.DirFS(node.DataDirectory)))
	}
	var processes []*backgroundProcess
	for _, node := range c.Nodes[:3] {
		processes = append(processes, startProcess(t, node.Command...))
	}
	c.waitForHealth(t, "healthy", 1)
	// A write advances the store counters beyond those of the snapshots.
	c.getGateway(0).putBlobs(t, len(blobs))
	waitUntilSettled(t, c.directory)
	for index, node := range c.Nodes[:3] {
		processes[index].stopWithSignal(t, syscall.SIGTERM)
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Rename(filepath.Join(snapshotDirectory, node.ID), node.DataDirectory))
	}
	for _, node := range c.Nodes[:3] {
		startProcess(t, node.Command...)
	}
	c.waitForHealth(t, "reads_unavailable", 0, "nodes n0, n1, n2: started on an old disk")
	require.Equal(t, formatRiskLines(blobs, "1 unreadable (3 more on old disks)"), c.listBlobsAtRiskInOutage(t))
}

func TestAtRiskWorksAfterAControllerRestartInAnOutage(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	blobs := c.getGateway(0).putBlobs(t, 8)
	waitUntilSettled(t, c.directory)
	for _, process := range []processInfo{c.Nodes[0], c.Nodes[1], c.Controllers[0]} {
		killProcess(t, process)
	}
	startProcess(t, c.Controllers[0].Command...)
	getStatus(t, c.directory)
	require.Equal(t, formatRiskLines(blobs, "2 readable (only 1 if f shards lie)"), c.listBlobsAtRisk(t))
	require.Contains(t, c.runOperatorCommand(t, "at-risk", "--json"), `"certain_shard_count":1,`)
}
