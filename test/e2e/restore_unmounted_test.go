package e2e_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreKeepsTheStateOnUnmountedDisks(t *testing.T) {
	t.Parallel()
	directory, hosts, gateway := deployCluster(t)
	backupPath := filepath.Join(t.TempDir(), "backup")
	requireSuccess(t, "", "backup", backupPath, "--dir", directory)
	adminDirectory := enrollAdmin(t, directory, "revoked")
	requireSuccess(t, "", "revoke", "admin", "revoked", "--dir", directory)
	blobs := gateway.putBlobs(t, 3)

	for _, host := range hosts {
		host.process.stopWithSignal(t, syscall.SIGKILL)
		require.NoError(t, os.Rename(filepath.Join(host.directory, "data"), filepath.Join(host.directory, "unmounted")))
	}
	restartOnEmptyDisks(t, hosts)
	requireSuccess(t, "", "restore", backupPath, "--dir", directory)
	waitForStatus(t, directory, func(s clusterStatus) bool { return len(s.getNodeIDs("down")) == 0 })

	for _, host := range slices.Backward(hosts[3:]) {
		host.process.stopWithSignal(t, syscall.SIGKILL)
		require.NoError(t, os.RemoveAll(filepath.Join(host.directory, "data")))
		require.NoError(t, os.Rename(filepath.Join(host.directory, "unmounted"), filepath.Join(host.directory, "data")))
		host.startProcess(t)
	}
	waitUntilSettled(t, directory)
	gateway.waitUntilWritable(t)
	gateway.checkBlobs(t, blobs)
	requireFailure(t, "revoked", "token", "list", "--dir", adminDirectory)
}
