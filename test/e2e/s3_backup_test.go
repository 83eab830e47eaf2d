package e2e_test

import (
	"crypto/rand"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// waitForBackups returns once the server has logged backupCount backups.
func waitForBackups(t *testing.T, getLog func() string, backupCount int) {
	waitUntil(t, func(c *assert.CollectT) {
		require.GreaterOrEqual(c, strings.Count(getLog(), "backed up the catalog"), backupCount)
	})
}

func TestS3FetchesALostCatalogFromTheCluster(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	catalogPath, keyPath, otherKeyPath := filepath.Join(directory, "catalog.db"), filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "key")
	s := startS3Setup(t, catalogPath)
	output, err := s.server.runServiceCommand("serve")
	require.Error(t, err)
	require.Contains(t, output, "--backup-key")
	output, err = s.server.runServiceCommand("fetch-backup", "--list")
	require.Error(t, err, output)
	require.Contains(t, output, "holds no backup")
	_, err = s.server.runCommand("create-backup-key", otherKeyPath)
	require.NoError(t, err)
	publicKey, err := s.server.runCommand("create-backup-key", keyPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "key.pub"), []byte(publicKey), 0o600))
	s.server.serveFlags = append(s.server.serveFlags, "--backup-key", filepath.Join(directory, "key.pub"))

	// Each start makes a backup, and so does each interval with a change.
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	s.server.restartWithFlag(t, "--backup-interval=100ms")
	for index := range 6 {
		waitForBackups(t, s.server.process.getOutput, index+1)
		require.NoError(t, b.putObject(fmt.Sprint(index), fmt.Append(nil, index)))
	}
	waitForMetric := func(line string) {
		waitUntil(t, func(c *assert.CollectT) {
			require.Contains(c, string(newGatewayClient(s.server.metricsURL, "").sendRequest(c, http.MethodGet, "/metrics", nil).body), line)
		})
	}
	waitForBackups(t, s.server.process.getOutput, 7)
	// A file replaces --dir, so that no copy fits there.
	scratchPath := s.server.catalogFlags[1]
	require.NoError(t, errors.Join(os.RemoveAll(scratchPath), os.WriteFile(scratchPath, nil, 0o600)))
	createS3Bucket(t, s.server.url, s.alice, "other", "")
	waitForMetric("\ngimbal_s3_is_backup_failing 1\n")
	require.NoError(t, errors.Join(os.Remove(scratchPath), os.Mkdir(scratchPath, 0o700)))
	waitForMetric("\ngimbal_s3_is_backup_failing 0\n")
	s.server.process.stopWithSignal(t, syscall.SIGTERM)
	database, err := sql.Open("sqlite", catalogPath)
	require.NoError(t, err)
	padding := make([]byte, 33<<20) // The last backup needs two parts.
	_, _ = rand.Read(padding)
	_, err = database.Exec("CREATE TABLE padding AS SELECT ? AS content", padding)
	require.NoError(t, err)
	require.NoError(t, database.Close())
	s.server.startProcess(t)
	waitForBackups(t, s.server.process.getOutput, 1)
	var names []string
	waitUntil(t, func(c *assert.CollectT) {
		output, err := s.server.runServiceCommand("fetch-backup", "--list")
		require.NoError(c, err, output)
		names = strings.Fields(output)
		require.Contains(c, []int{4, 5}, len(names), "the newest three, and the first of each day")
	})

	s.server.replaceServiceToken(t, s.localCluster)
	output, err = s.server.runServiceCommand("fetch-backup", "--backup-key", keyPath)
	require.Error(t, err)
	require.Contains(t, output, "catalog.db exists")
	require.NoError(t, os.RemoveAll(directory))
	output, err = s.server.runServiceCommand("fetch-backup", "--backup-key", otherKeyPath)
	require.Error(t, err)
	require.Contains(t, output, "another key")
	require.NoFileExists(t, catalogPath)
	output, err = s.server.runServiceCommand("fetch-backup", "--backup-key", keyPath, names[0])
	require.NoError(t, err, output)
	output, err = s.server.runServiceCommand("finish-restore", "--dry-run")
	require.NoError(t, err, output)
	require.Contains(t, output, "Checked 0 objects")
	require.NoError(t, os.RemoveAll(directory))
	for _, command := range [][]string{{"fetch-backup", "--backup-key", keyPath}, {"finish-restore"}} {
		output, err = s.server.runServiceCommand(command...)
		require.NoError(t, err, output)
	}
	s.server.restartWithFlag(t, "--backup-key="+keyPath)
	for index := range 6 {
		s.requireObject(t, b, fmt.Sprint(index), true)
	}
}

// localS3 is the entry of gimbal-s3 in cluster.json.
type localS3 struct {
	processInfo
	s3Key
}

// startClusterWithS3 runs gimbal up beside gimbal-s3.
func startClusterWithS3(t *testing.T, directory string) (*backgroundProcess, localS3) {
	s3Path, err := buildS3Executable()
	require.NoError(t, err)
	up := startProcess(t, append([]string{
		filepath.Join(filepath.Dir(s3Path), "gimbal"), "up", "--dir", directory, "--listen=127.0.0.1:0",
	}, smallClusterFlags...)...)
	var manifest struct{ S3 localS3 }
	waitUntil(t, func(c *assert.CollectT) {
		content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		require.NoError(c, err, up.getOutput())
		require.NoError(c, json.Unmarshal(content, &manifest))
	})
	return up, manifest.S3
}

func TestUpRestoresItsS3CatalogWithoutOtherSteps(t *testing.T) {
	t.Parallel()
	directory, backupPath := t.TempDir(), filepath.Join(t.TempDir(), "backup.db")
	up, server := startClusterWithS3(t, directory)
	runS3Command := func(arguments ...string) (string, error) {
		command := exec.Command(server.Command[0], append(arguments, "--dir", server.DataDirectory)...)
		command.Env = []string{"GIMBAL_TOKEN=of-the-operator"}
		output, err := command.CombinedOutput()
		return string(output), err
	}
	b := createS3Bucket(t, server.URL, server.s3Key, "bucket", "public-read")
	require.NoError(t, b.putObject("key", []byte("content")))
	output, err := runS3Command("backup", backupPath)
	require.NoError(t, err, output)
	backup, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	output, err = runS3Command("finish-restore")
	require.Error(t, err)
	require.Contains(t, output, "stop it first")
	output, err = runS3Command("finish-restore", "--catalog", backupPath)
	require.Error(t, err, "a copy must not replace the token: %s", output)
	output, err = runS3Command("prune")
	require.NoError(t, err, output)

	var restarted *backgroundProcess
	for _, runsFinishRestore := range []bool{true, false} {
		require.NoError(t, b.putObject("later", []byte("later")))
		if restarted == nil {
			killProcess(t, server.processInfo)
		} else {
			restarted.stopWithSignal(t, syscall.SIGKILL)
		}
		for _, suffix := range []string{"-wal", "-shm"} {
			require.NoError(t, os.RemoveAll(filepath.Join(server.DataDirectory, "catalog.db"+suffix)))
		}
		require.NoError(t, os.WriteFile(filepath.Join(server.DataDirectory, "catalog.db"), backup, 0o600))
		if runsFinishRestore {
			output, err = runS3Command("finish-restore")
			require.NoError(t, err, output)
		}
		restarted = startProcess(t, server.Command...)
		waitUntil(t, func(c *assert.CollectT) { require.Equal(c, computeID([]byte("content")), b.getContentID(c, "key")) })
		require.Equal(t, "NoSuchKey", b.getContentID(t, "later"))
	}
	require.Equal(t, 1, strings.Count(requireSuccess(t, "", "token", "list", "--dir", directory), "s3-service"))

	waitForBackups(t, restarted.getOutput, 1)
	// The backup at a stop has a timeout, which a starved machine may exceed.
	for attemptCount, hasFailed := 0, true; hasFailed; attemptCount++ {
		require.Less(t, attemptCount, 5)
		require.NoError(t, b.putObject("last", []byte("last")))
		restarted.stopWithSignal(t, syscall.SIGTERM)
		if hasFailed = strings.Contains(restarted.getOutput(), "in no backup"); hasFailed {
			restarted = startProcess(t, server.Command...)
			waitForBackups(t, restarted.getOutput, 1)
		}
	}
	up.stopWithSignal(t, syscall.SIGTERM)
	require.NoError(t, os.RemoveAll(server.DataDirectory))
	oldKey := server.s3Key
	_, server = startClusterWithS3(t, directory)
	for _, key := range []s3Key{oldKey, server.s3Key} {
		require.Equal(t, computeID([]byte("last")), newS3Bucket(t, server.URL, key, "bucket").getContentID(t, "last"))
	}
}
