package e2e_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 8741.
func TestDeletedAccessKeyStaysDeletedAfterTheLossOfItsRecord(t *testing.T) {
	t.Parallel()
	checkRestoreAfterLossOfKeyRecord(t, true)
}

func TestDeletedAccessKeyStaysDeletedAfterTheLossOfItsRecordAndCatalog(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8760)
	checkRestoreAfterLossOfKeyRecord(t, false)
}

func checkRestoreAfterLossOfKeyRecord(t *testing.T, restartsBeforeRestore bool) {
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	server := startS3Server(t, c, c.Gateways[0].URL, catalogtest.NewSQLiteLocation(t))
	key := server.createKey(t, c.Token)
	bucket := createS3Bucket(t, server.url, key, "bucket", "")
	backupPath := server.writeBackup(t)
	server.deleteKey(t, key, bucket)
	waitForRecord := func() {
		waitUntil(t, func(collect *assert.CollectT) {
			require.Contains(collect, runCommand(t, "", "list", "--dir", c.directory).stdout, computeID([]byte("s3-deleted-key/"+key.AccessKey)))
		})
	}
	waitForRecord()
	server.stopAfterCheckpoint(t)
	for _, node := range c.Nodes {
		killProcess(t, node)
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
	}
	for _, node := range c.Nodes {
		startProcess(t, node.Command...)
	}
	c.waitForHealth(t, "reads_unavailable", 0, "nodes n0, n1, n2, n3: missing data")
	c.runOperatorCommand(t, "nodes", "declare-lost", "n0", "n1", "n2", "n3")
	waitUntilSettled(t, c.directory)

	if restartsBeforeRestore {
		server.startProcess(t) // Step 6 of GimbalBlobsLost.
		laterKey := server.createKey(t, c.Token)
		require.NoError(t, createS3Bucket(t, server.url, laterKey, "later", "").putObject("key", []byte("content")))
		waitForRecord()
	}
	server.restoreBackup(t, c, backupPath)
	output, err := server.runCommand("key", "list")
	require.NoError(t, err, output)
	require.NotContains(t, output, key.AccessKey)
}
