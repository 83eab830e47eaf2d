package e2e_test

import (
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func restartOnEmptyDisks(t *testing.T, hosts []*testHost) {
	for _, host := range hosts {
		host.process.stopWithSignal(t, syscall.SIGKILL)
		dataDirectory := filepath.Join(host.directory, "data")
		require.NoError(t, os.RemoveAll(dataDirectory))
		require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	}
	for _, host := range hosts {
		host.startProcess(t)
	}
	for _, host := range hosts[:3] {
		host.waitUntilReady(t)
	}
}

func declareAllDisksLost(t *testing.T, operatorDirectory string) {
	waitUntil(t, func(c *assert.CollectT) {
		assert.Empty(c, runCommand(t, "", "nodes", "declare-lost", "a", "b", "c", "d", "--dir", operatorDirectory).stderr)
	})
}

// enrollAdmin returns the directory of a new operator with the given name.
func enrollAdmin(t *testing.T, operatorDirectory, name string, approveFlags ...string) string {
	directory := t.TempDir()
	request := requireSuccess(t, "", "enroll", "request", "admin", name, "--dir", directory)
	grant := requireSuccess(t, request, append([]string{"enroll", "approve", "--dir", operatorDirectory}, approveFlags...)...)
	requireSuccess(t, grant, "enroll", "accept", "--dir", directory)
	return directory
}

func TestRestoreAfterTotalLossKeepsThePolicyAndLaterRevocations(t *testing.T) {
	t.Parallel()
	directory, hosts, gateway := deployCluster(t)
	blockedID, backupPath := computeID([]byte("blocked")), filepath.Join(t.TempDir(), "backup")
	requireSuccess(t, "", "block", blockedID, "--dir", directory)
	requireSuccess(t, "", "backup", backupPath, "--dir", directory)
	for range 6 {
		requireSuccess(t, "", "revoke", "admin", "unused", "--force", "--dir", directory)
	}
	adminDirectory := enrollAdmin(t, directory, "second")

	restartOnEmptyDisks(t, hosts)
	requireFailure(t, "gimbal restore", "token", "create", "early", "--dir", directory)
	requireSuccess(t, "", "restore", backupPath, "--dir", directory)
	declareAllDisksLost(t, directory)
	gateway.waitUntilWritable(t)
	waitForStatusCode(t, gateway, http.MethodGet, "/v1/blobs/"+blockedID, http.StatusUnavailableForLegalReasons)
	requireFailure(t, "not on the list of admins", "token", "list", "--dir", adminDirectory)
	requireSuccess(t, "", "revoke", "admin", "second", "--force", "--dir", directory)
	requireFailure(t, "revoked", "token", "list", "--dir", adminDirectory)
}

func TestRestoreRefusesABackupAfterTheClusterStartedAnew(t *testing.T) {
	t.Parallel()
	directory, hosts, gateway := deployCluster(t)
	backupPath := filepath.Join(t.TempDir(), "backup")
	requireSuccess(t, "", "backup", backupPath, "--dir", directory)
	restartOnEmptyDisks(t, hosts)
	declareAllDisksLost(t, directory)
	gateway.waitUntilWritable(t)
	blobs := gateway.putBlobs(t, 3)
	requireFailure(t, "has run from another state", "restore", backupPath, "--dir", directory)
	gateway.checkBlobs(t, blobs)
}

func TestBackupDoesNotOverwriteTheGenesisFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	requireFailure(t, "refusing to overwrite", "backup", filepath.Join(c.directory, "controllers", "c0", "genesis"), "--dir", c.directory)
}
