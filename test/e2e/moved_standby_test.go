package e2e_test

import (
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStandbyThatMovedBeforeItsOldProcessStoppedResumesHeartbeats(t *testing.T) {
	t.Parallel()
	directory, _, _ := deployCluster(t)
	waitForState := func(state string) {
		waitForStatus(t, directory, func(s clusterStatus) bool { return slices.Contains(s.getNodeIDs(state), "moved") })
	}
	oldHost, movedHost := newHost(t, "node", "moved"), newHost(t, "node", "moved")
	grant := requireSuccess(t, oldHost.createRequest(t), "enroll", "approve", "--dir", directory)
	requireSuccess(t, grant, "enroll", "accept", "--dir", oldHost.directory)
	oldHost.startProcess(t)
	oldHost.waitUntilReady(t)
	waitForState("standby")

	require.NoError(t, os.CopyFS(movedHost.directory, os.DirFS(oldHost.directory)))
	request := movedHost.createRequest(t)
	movedHost.flags = []string{"--listen", movedHost.ip + testPort}
	movedHost.startProcess(t)
	movedHost.waitUntilReady(t)
	oldHost.process.stopWithSignal(t, syscall.SIGKILL)
	waitForState("down")
	requireSuccess(t, request, "enroll", "approve", "--dir", directory)
	waitForState("standby")
}
