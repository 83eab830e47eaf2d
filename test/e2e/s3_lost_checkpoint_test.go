package e2e_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 7650.
func TestS3StartsAfterTheBlobOfItsCheckpointIsLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	server := startS3Server(t, c, c.Gateways[0].URL, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, server.url, server.createKey(t, c.Token), "bucket", "")
	server.stopAfterCheckpoint(t)
	outdated := server.copyWithCatalog(t, server.writeUnmarkedCopy(t))
	server.startProcess(t)
	require.NoError(t, b.putObject("earlier", []byte("earlier")))
	server.stopAfterCheckpoint(t)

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
	c.runOperatorCommand(t, "nodes", "declare-lost", "n0", "n1", "n2")
	c.waitForHealth(t, "reads_unavailable", 0, "blobs that cannot be rebuilt")

	outdated.requireOutdated(t)
	server.startProcess(t)
	require.NoError(t, b.putObject("later", []byte("later")))
	require.Equal(t, computeID([]byte("later")), b.getContentID(t, "later"))
}
