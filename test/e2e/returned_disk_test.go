package e2e_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestRunbookRecoversLostBlobsFromReturnedDisks follows GimbalBlobsLost in docs/runbooks.md.
func TestRunbookRecoversLostBlobsFromReturnedDisks(t *testing.T) {
	t.Parallel()
	for name, returnedCount := range map[string]int{"f shards": 1, "more than f shards": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
			gateway, spareDirectory := c.getGateway(0), t.TempDir()
			blobs := gateway.putBlobs(t, 8)
			waitUntilSettled(t, c.directory)
			for _, node := range c.Nodes[:3] {
				killProcess(t, node)
				require.NoError(t, os.Rename(node.DataDirectory, filepath.Join(spareDirectory, node.ID)))
				require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
			}
			var processes []*backgroundProcess
			for _, node := range c.Nodes[:3] {
				processes = append(processes, startProcess(t, node.Command...))
			}
			c.waitForHealth(t, "reads_unavailable", 0, "nodes n0, n1, n2: missing data")
			c.runOperatorCommand(t, "nodes", "declare-lost", "n0", "n1", "n2")
			c.waitForHealth(t, "reads_unavailable", 0, "blobs that cannot be rebuilt: 8;")

			for index, node := range c.Nodes[:returnedCount] {
				processes[index].stopWithSignal(t, syscall.SIGTERM)
				require.NoError(t, os.RemoveAll(node.DataDirectory))
				require.NoError(t, os.Rename(filepath.Join(spareDirectory, node.ID), node.DataDirectory))
			}
			for _, node := range c.Nodes[:returnedCount] {
				startProcess(t, node.Command...)
			}
			if returnedCount > 1 {
				c.waitForHealth(t, "reads_unavailable", 0, "nodes n0, n1, n2: started on an old disk")
				c.runOperatorCommand(t, "nodes", "declare-lost", "n0", "n1", "n2")
			}
			c.waitForHealth(t, "healthy", 1)
			gateway.checkBlobs(t, blobs)
			gateway.putBlobs(t, len(blobs)+1)
		})
	}
}
