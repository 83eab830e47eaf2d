package e2e_test

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 8686. The last step of GimbalBlobsLost in docs/runbooks.md deletes each blob that is still unreadable.
func TestRunbookRepairsTheRecordOfADeletedAccessKey(t *testing.T) {
	t.Parallel()
	runbooks, err := os.ReadFile("../../docs/runbooks.md")
	require.NoError(t, err)
	script := regexp.MustCompile("`(gimbal list .*s3-deleted-key.*)`").FindStringSubmatch(string(runbooks))
	require.NotNil(t, script, "the runbook has no command for the records of deleted keys")

	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	server := startS3Server(t, c, c.Gateways[0].URL, catalogtest.NewSQLiteLocation(t))
	key := server.createKey(t, c.Token)
	server.deleteKey(t, key, createS3Bucket(t, server.url, key, "bucket", ""))
	recordID := computeID([]byte("s3-deleted-key/" + key.AccessKey))
	waitUntil(t, func(collect *assert.CollectT) {
		require.Contains(collect, runCommand(t, "", "list", "--dir", c.directory).stdout, recordID)
	})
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

	const prelude = `program=$1 directory=$2; gimbal() { "$program" "$@" --dir "$directory"; }; `
	waitUntil(t, func(collect *assert.CollectT) {
		output, err := exec.CommandContext(t.Context(), "sh", "-c", prelude+script[1], "sh", executablePath, c.directory).CombinedOutput()
		require.NoError(collect, err, string(output))
		result := runCommand(t, "", "get", recordID, "--dir", c.directory)
		require.Equal(collect, "s3-deleted-key/"+key.AccessKey, result.stdout, result.stderr)
	})
}
