package e2e_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (g gatewayClient) requireAbsentBlob(t *testing.T, absent testBlob) {
	waitForStatusCode(t, g, http.MethodGet, "/v1/blobs/"+absent.getID(), http.StatusNotFound)
}

func (g gatewayClient) waitForBlobs(t *testing.T, blobs []testBlob) {
	for _, expected := range blobs {
		waitForStatusCode(t, g, http.MethodGet, "/v1/blobs/"+expected.getID(), http.StatusOK)
	}
	g.checkBlobs(t, blobs)
}

// TestReturnedSegmentsAreSetAsideAndImported follows GimbalFilesSetAside in docs/runbooks.md.
func TestReturnedSegmentsAreSetAsideAndImported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	gateway, spareDirectory, nodes := c.getGateway(0), t.TempDir(), c.Nodes[:4]
	blobs := append(gateway.putBlobs(t, 6), testBlob{seed: 100, size: 9 << 20}, testBlob{seed: 101})
	gateway.putBlob(t, blobs[6])
	gateway.putBlob(t, blobs[7])
	waitUntil(t, func(collect *assert.CollectT) { assert.Empty(collect, c.listBlobsAtRisk(t, "--below=4")) })
	for _, node := range nodes {
		killProcess(t, node)
		require.NoError(t, os.Rename(filepath.Join(node.DataDirectory, "store", "segments"), filepath.Join(spareDirectory, node.ID)))
	}
	for _, node := range nodes {
		startProcess(t, node.Command...)
	}
	c.waitForHealth(t, "reads_unavailable", 0, "blobs that cannot be rebuilt: 8;")
	gateway.sendRequest(t, http.MethodDelete, "/v1/blobs/"+blobs[0].getID(), nil).requireStatus(t, http.StatusNoContent)

	var lostFoundPaths []string
	for _, node := range nodes[:2] {
		storeDirectory := filepath.Join(node.DataDirectory, "store")
		require.NoError(t, os.CopyFS(filepath.Join(storeDirectory, "segments"), os.DirFS(filepath.Join(spareDirectory, node.ID))))
		lostFoundPaths = append(lostFoundPaths, filepath.Join(storeDirectory, "lost+found"))
	}
	c.waitForHealth(t, "reads_unavailable", 0, "nodes n0, n1: unknown files are in store/lost+found")
	waitUntil(t, func(collect *assert.CollectT) {
		for _, node := range nodes[:2] {
			names, _ := os.ReadDir(filepath.Join(node.DataDirectory, "store", "segments"))
			assert.Empty(collect, names)
		}
	})
	before := describeFiles(t, lostFoundPaths[0])
	require.Equal(t, "Pairs: 14 stored, 2 deleted. The input can be deleted.\n", c.runOperatorCommand(t, append([]string{"import"}, lostFoundPaths...)...))
	require.Contains(t, c.runOperatorCommand(t, "import", lostFoundPaths[0]), "0 stored, 7 present, 1 deleted")
	require.Equal(t, before, describeFiles(t, lostFoundPaths[0]))
	gateway.waitForBlobs(t, blobs[1:])
	gateway.requireAbsentBlob(t, blobs[0])

	textPath := filepath.Join(lostFoundPaths[0], "notes.txt")
	require.NoError(t, os.WriteFile(textPath, []byte("no segment"), 0o600))
	requireFailure(t, "1 failed", "import", textPath, "--dir", c.directory)
	requireFailure(t, "no such file", "import", textPath+".absent", "--dir", c.directory)
	for _, path := range lostFoundPaths {
		require.NoError(t, os.RemoveAll(path))
	}
	c.waitForHealth(t, "healthy", 1)
}

// Exit status 0 tells the operator to delete the input.
func TestImportRefusesAnInputThatMustNotBeDeleted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	c.getGateway(0).putBlobs(t, 2)
	waitUntil(t, func(collect *assert.CollectT) { assert.Empty(collect, c.listBlobsAtRisk(t, "--below=4")) })
	segmentDirectory, copyDirectory := filepath.Join(c.Nodes[0].DataDirectory, "store", "segments"), t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(segmentDirectory)))
	linkToSegments, linkToCopy := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, errors.Join(os.Symlink(segmentDirectory, linkToSegments), os.Symlink(copyDirectory, linkToCopy)))
	t.Run("store of a running node", func(t *testing.T) {
		for _, path := range []string{c.Nodes[0].DataDirectory, segmentDirectory, linkToSegments, filepath.Join(segmentDirectory, "0000000001.segment")} {
			requireFailure(t, "belongs to a running node", "import", path, "--dir", c.directory)
		}
	})
	t.Run("empty mount point", func(t *testing.T) {
		requireFailure(t, "contains no file", "import", copyDirectory, t.TempDir(), "--dir", c.directory)
	})
	t.Run("parent of the output", func(t *testing.T) {
		for _, path := range []string{copyDirectory, filepath.Join(copyDirectory, "new", "output"), filepath.Join(linkToCopy, "output")} {
			requireFailure(t, "is inside the input", "import", copyDirectory, "--output", path, "--dir", c.directory)
		}
	})
	c.runOperatorCommand(t, "import", copyDirectory, "--output", copyDirectory+"-output")
}

// The nodes e to h enroll after the backup, own every slot, and are down while the cluster is restored.
func TestForgottenNodesGiveTheirDataBack(t *testing.T) {
	t.Parallel()
	directory, hosts, gateway := deployCluster(t)
	c, backupPath := &localCluster{directory: directory}, filepath.Join(t.TempDir(), "backup")
	c.runOperatorCommand(t, "backup", backupPath)
	var laterHosts []*testHost
	for _, id := range []string{"e", "f", "g", "h"} {
		host := newHost(t, "node", id)
		host.enrollProcess(t, directory)
		host.startProcess(t)
		laterHosts = append(laterHosts, host)
	}
	waitUntilSettled(t, directory)
	c.runOperatorCommand(t, "nodes", "activate", "e", "f", "g", "h")
	c.runOperatorCommand(t, "nodes", "drain", "a", "b", "c", "d", "--force")
	waitUntilSettled(t, directory)
	blobs := gateway.putBlobs(t, 6)
	deletedBefore, deletedAfter, takenDown := blobs[0], blobs[1], gateway.putBlobs(t, 1)[0]
	// The second reference of deletedAfter has a higher generation than the tombstone that the restored cluster writes.
	for range 2 {
		for _, deleted := range blobs[:2] {
			gateway.putBlob(t, deleted)
			gateway.sendRequest(t, http.MethodDelete, "/v1/blobs/"+deleted.getID(), nil).requireStatus(t, http.StatusNoContent)
		}
	}
	gateway.putBlob(t, deletedAfter)
	for _, host := range laterHosts {
		host.process.stopWithSignal(t, syscall.SIGKILL)
	}
	restartOnEmptyDisks(t, hosts)
	c.runOperatorCommand(t, "restore", backupPath)
	declareAllDisksLost(t, directory)
	gateway.waitUntilWritable(t)
	gateway.sendRequest(t, http.MethodDelete, "/v1/blobs/"+deletedAfter.getID(), nil).requireStatus(t, http.StatusNotFound)
	gateway.sendRequest(t, http.MethodDelete, "/v1/blobs/"+takenDown.getID()+"?all=true", nil).requireStatus(t, http.StatusNoContent)

	var dataDirectories, segmentDirectories []string
	for _, host := range laterHosts {
		host.startProcess(t)
		dataDirectories = append(dataDirectories, filepath.Join(host.directory, "data"))
		segmentDirectories = append(segmentDirectories, filepath.Join(host.directory, "data", "store", "segments"))
	}
	const warning = "nodes e, f, g, h: holding data, but not in the committee"
	c.waitForHealth(t, "degraded", 1, warning)
	for _, host := range laterHosts {
		host.process.stopWithSignal(t, syscall.SIGTERM)
	}
	before := describeFiles(t, dataDirectories[0])
	requireFailure(t, "--restore restores them", "import", dataDirectories[0], "--dir", directory)
	indexDirectory := filepath.Join(dataDirectories[0], "store", "index")
	requireFailure(t, "--restore restores them", "import", indexDirectory, "--dir", directory)
	// The damaged index may be the only one that knows of a deletion.
	damagedDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(damagedDirectory, "MANIFEST-000001"), []byte("damaged"), 0o600))
	requireFailure(t, damagedDirectory, "import", "--restore", dataDirectories[0], damagedDirectory, "--dir", directory)
	// As a member, the node would spread records that override later deletions.
	result := runCommand(t, laterHosts[0].createRequest(t), "enroll", "approve", "--dir", directory)
	require.Contains(t, result.stderr, "gimbal import --restore")
	require.Error(t, result.err)
	gateway.requireAbsentBlob(t, blobs[2])

	outputDirectory := filepath.Join(t.TempDir(), "output")
	runCommand(t, "", slices.Concat([]string{"import", "--dir", directory, "--output", outputDirectory}, segmentDirectories)...)
	for _, expected := range blobs[2:] {
		expectedContent, err := io.ReadAll(expected.newReader())
		require.NoError(t, err)
		content, err := os.ReadFile(filepath.Join(outputDirectory, expected.getID()))
		require.NoError(t, err)
		require.Equal(t, expectedContent, content)
	}
	// Without the indexes, nothing shows that no other owner had a reference to deletedAfter.
	require.FileExists(t, filepath.Join(outputDirectory, deletedAfter.getID()))
	require.NoFileExists(t, filepath.Join(outputDirectory, takenDown.getID()))
	c.waitForHealth(t, "degraded", 1, warning)

	for _, dataDirectory := range dataDirectories {
		c.runOperatorCommand(t, "import", "--restore", dataDirectory)
	}
	require.Equal(t, before, describeFiles(t, dataDirectories[0]))
	gateway.waitForBlobs(t, blobs[2:])
	gateway.requireAbsentBlob(t, deletedBefore)
	gateway.requireAbsentBlob(t, deletedAfter)
	gateway.requireAbsentBlob(t, takenDown)
	for _, host := range laterHosts {
		require.NoError(t, os.RemoveAll(filepath.Join(host.directory, "data")))
		require.NoError(t, os.Mkdir(filepath.Join(host.directory, "data"), 0o700))
		host.startProcess(t)
	}
	c.waitForHealth(t, "healthy", 1)
	laterHosts[0].enrollProcess(t, directory)
}
