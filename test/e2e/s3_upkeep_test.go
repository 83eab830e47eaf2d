package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bugs 7006 and 7012.
func TestS3BackupsSurviveTakedowns(t *testing.T) {
	t.Parallel()
	s, keyPath := startS3Setup(t, catalogtest.NewSQLiteLocation(t)), filepath.Join(t.TempDir(), "key")
	require.NoError(t, createS3Bucket(t, s.server.url, s.alice, "bucket", "").putObject("empty", nil))
	output, err := s.server.runCommand("create-backup-key", keyPath)
	require.NoError(t, err, output)
	s.server.serveFlags = append(s.server.serveFlags, "--backup-key", keyPath)
	s.server.restartWithFlag(t, "--backup-interval=100ms")
	waitForBackups(t, s.server.process.getOutput, 1)
	operator := newGatewayClient(s.Gateways[0].URL, s.createToken(t, "takedown", "--allow-delete-all"))
	deleteBlob := func(blobID string) {
		waitForStatusCode(t, operator, http.MethodDelete, "/v1/blobs/"+blobID+"?all=true", http.StatusNoContent)
	}
	fetchBackup := func() {
		fetcher := *s.server
		fetcher.catalogFlags = []string{"--dir", t.TempDir()}
		output, err := fetcher.runServiceCommand("fetch-backup", "--backup-key", keyPath)
		require.NoError(t, err, output)
	}
	deleteBlob(computeID(nil))
	fetchBackup()

	// The catalog has not changed, but its only backup is replaced.
	var parts []listedReference
	waitUntil(t, func(c *assert.CollectT) { parts = s.listReferences(t, c) })
	for _, part := range parts {
		if strings.Contains(part.Name, "/backup/") {
			require.NotEqual(t, computeID(nil), part.BlobID)
			if strings.HasSuffix(part.Name, "/0") {
				deleteBlob(part.BlobID)
			}
		}
	}
	waitForBackups(t, s.server.process.getOutput, 2)
	fetchBackup()
}

// Bug 7008.
func TestS3DryRunsChangeNoCatalog(t *testing.T) {
	t.Parallel()
	old := startLegacyS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, old.server.url, old.alice, "bucket", "")
	require.NoError(t, b.putObject("first", []byte("first")))
	commands := *old.server
	commands.executablePath, _ = buildS3Executable()
	commands.serveFlags = []string{"--token-file", old.createServiceToken(t, "trial")}
	output, err := commands.runServiceCommand("finish-restore", "--dry-run")
	require.NoError(t, err, output)
	require.Contains(t, output, "Checked 1 objects")
	output, err = commands.runCommand(append([]string{"finish-restore", "--token", old.Token}, commands.gatewayFlags...)...)
	require.Error(t, err, output)
	require.NoError(t, b.putObject("second", []byte("second")))

	old.server.process.stopWithSignal(t, syscall.SIGTERM)
	s := old.startUpgradedServer(t)
	outdated := s.server.copyWithCatalog(t, s.server.writeUnmarkedCopy(t))
	require.NoError(t, newS3Bucket(t, s.server.url, s.alice, "bucket").putObject("third", []byte("third")))
	s.server.stopAfterCheckpoint(t)
	output, err = outdated.runServiceCommand("prune", "--dry-run")
	require.Error(t, err, output)
	require.Contains(t, output, "outdated copy")
	opened, err := catalog.Open(t.Context(), outdated.catalogFlags[3])
	require.NoError(t, err)
	defer opened.Close()
	isBackup, err := opened.IsBackup(t.Context())
	require.NoError(t, err)
	require.False(t, isBackup)
}

// Bug 7009.
func TestUpRestoresItsS3CatalogWithoutItsServiceToken(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	up, server := startClusterWithS3(t, directory)
	waitUntil(t, func(c *assert.CollectT) {
		log, _ := os.ReadFile(filepath.Join(server.DataDirectory, "log"))
		require.Contains(c, string(log), "backed up the catalog")
		require.Contains(c, runCommand(t, "", "list", "--by=reference", "--json", "--dir", directory).stdout, "/token/")
	})
	up.stopWithSignal(t, syscall.SIGTERM)
	require.NoError(t, os.RemoveAll(server.DataDirectory))
	require.NoError(t, os.Remove(filepath.Join(directory, "s3-token")))
	oldKey := server.s3Key
	up, server = startClusterWithS3(t, directory)
	createS3Bucket(t, server.URL, oldKey, "bucket", "")
	require.Equal(t, 1, strings.Count(requireSuccess(t, "", "token", "list", "--dir", directory), "s3-service"))

	// If gimbal-s3 cannot start, the cluster still does.
	up.stopWithSignal(t, syscall.SIGTERM)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "identity", "s3-backup.key"), []byte("no key"), 0o600))
	up, server = startClusterWithS3(t, directory)
	require.Empty(t, server.URL)
	waitUntil(t, func(c *assert.CollectT) { require.Contains(c, up.getOutput(), "S3 is not started") })
}
