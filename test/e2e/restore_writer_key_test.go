package e2e_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestStatusNamesAGatewayWhoseKeyTheRestoredBackupLacks(t *testing.T) {
	t.Parallel()
	directory, hosts, _ := deployCluster(t)
	backupPath := filepath.Join(t.TempDir(), "backup")
	requireSuccess(t, "", "backup", backupPath, "--dir", directory)
	replaced, successor := hosts[7], newHost(t, "gateway", hosts[7].id)
	grant := requireSuccess(t, successor.createRequest(t), "enroll", "approve", "--replace", "--force", "--dir", directory)
	requireSuccess(t, grant, "enroll", "accept", "--dir", successor.directory)
	replaced.process.stopWithSignal(t, syscall.SIGKILL)

	restartOnEmptyDisks(t, hosts[:7])
	requireSuccess(t, "", "restore", backupPath, "--dir", directory)
	declareAllDisksLost(t, directory)
	successor.startProcess(t)
	waitUntil(t, func(c *assert.CollectT) {
		output := runCommand(t, "", "status", "--json", "--dir", directory).stdout
		assert.Contains(c, output, "writes_unavailable")
		assert.Contains(c, output, "signing with a key that is not enrolled")
	})
}
