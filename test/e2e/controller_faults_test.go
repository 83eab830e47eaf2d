package e2e_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (c *localCluster) blockContent(t *testing.T, content string) string {
	id := computeID([]byte(content))
	waitUntil(t, func(collect *assert.CollectT) {
		result := runCommand(t, "", "block", id, "--dir", c.directory)
		require.NoError(collect, result.err, result.stderr)
	})
	return id
}

func TestControllersRecoverAfterAMajorityIsRolledBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--controllers=3")...)
	c.waitForHealth(t, "healthy", 1)
	// The first controller in every list of addresses is among those that keep answering.
	majority, paused, oldDisks := c.Controllers[:2], c.Controllers[2], t.TempDir()
	for _, controller := range majority {
		require.NoError(t, syscall.Kill(controller.PID, syscall.SIGSTOP))
		waitUntil(t, func(collect *assert.CollectT) {
			oldDisk := filepath.Join(oldDisks, controller.ID)
			require.NoError(collect, os.RemoveAll(oldDisk))
			require.NoError(collect, os.CopyFS(oldDisk, os.DirFS(controller.DataDirectory)))
		})
		require.NoError(t, syscall.Kill(controller.PID, syscall.SIGCONT))
	}
	var ids []string
	for index := range 20 {
		ids = append(ids, c.blockContent(t, strconv.Itoa(index)))
	}
	require.NoError(t, syscall.Kill(paused.PID, syscall.SIGSTOP))
	t.Cleanup(func() { _ = syscall.Kill(paused.PID, syscall.SIGCONT) })
	for _, controller := range majority {
		killProcess(t, controller)
		require.NoError(t, os.RemoveAll(controller.DataDirectory))
		require.NoError(t, os.Rename(filepath.Join(oldDisks, controller.ID), controller.DataDirectory))
	}
	for _, controller := range majority {
		startProcess(t, controller.Command...)
	}
	ids = append(ids, c.blockContent(t, "during the pause"))
	require.NoError(t, syscall.Kill(paused.PID, syscall.SIGCONT))
	// Healthy means that all three controllers run in one quorum.
	c.waitForHealth(t, "healthy", 1)
	ids = append(ids, c.blockContent(t, "after the pause"))
	require.ElementsMatch(t, ids, strings.Fields(c.runOperatorCommand(t, "block", "--list")))
}

func TestControllerThatKeepsCrashingAfterItsRejoinBacksOff(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--controllers=3")...)
	c.waitForHealth(t, "healthy", 1)
	isFollower := func(process versionedProcess) bool { return process.State == "follower" }
	controller := c.Controllers[slices.IndexFunc(c.readHealth(t).Controllers, isFollower)]
	killProcess(t, controller)
	// A loaded machine can prolong a run until it counts as stable.
	for range 5 {
		process := startProcess(t, controller.Command...)
		waitUntil(t, func(collect *assert.CollectT) { assert.Contains(collect, process.getOutput(), "copying the etcd log") })
		if strings.Contains(process.getOutput(), "delays joining a leader") {
			return
		}
		time.Sleep(6 * time.Second)
		process.stopWithSignal(t, syscall.SIGKILL)
	}
	require.Fail(t, "the controller deposed the leader at each start")
}
