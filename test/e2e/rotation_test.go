package e2e_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/cluster"
)

func TestTrafficSurvivesTenRotationsAndFiveFailures(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), "--gateways=2", "--cache-bytes=0")
	stopTraffic := startTraffic(t, c.getGateway(0), c.getGateway(1), c.getGateway(0).putBlobs(t, 20))
	for i := range 10 {
		previous := getStatus(t, c.directory)
		mode := []string{"replace", "reshuffle"}[i%2]
		requireSuccess(t, "", "rotate", "--dir", c.directory, "--mode", mode, "--wait")
		require.Greater(t, getStatus(t, c.directory).Epoch, previous.Epoch)
	}
	blobs := stopTraffic()

	status := waitUntilSettled(t, c.directory)
	standbyIDs, activeIDs := status.getNodeIDs("standby"), status.getNodeIDs("active")
	require.Len(t, standbyIDs, 2)
	require.Len(t, activeIDs, 16)
	for _, node := range c.Nodes {
		if slices.Contains(standbyIDs, node.ID) {
			killProcess(t, node)
			require.NoError(t, cluster.EmptyDataDirectory(node.DataDirectory))
		} else if slices.Contains(activeIDs[:5], node.ID) {
			killProcess(t, node)
		}
	}
	c.getGateway(0).checkBlobs(t, blobs)
	c.getGateway(1).putBlob(t, testBlob{seed: -2, size: 300_000})
}

func TestReplaceSwapsMemberForStandby(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	blobs := c.getGateway(0).putBlobs(t, 10)
	require.Equal(t, []string{"n4"}, getStatus(t, c.directory).getNodeIDs("standby"))
	requireSuccess(t, "", "rotate", "--dir", c.directory, "--mode=replace", "--fraction=0.25", "--notice=1s", "--wait")
	require.True(t, getStatus(t, c.directory).IsHandoverComplete)
	status := waitUntilSettled(t, c.directory)
	require.Contains(t, status.getNodeIDs("active"), "n4")
	require.Len(t, status.getNodeIDs("standby"), 1)

	// Without --wait, each rotation starts during the handover of the one before.
	for range 3 {
		requireSuccess(t, "", "rotate", "--dir", c.directory, "--mode=reshuffle", "--fraction=1")
	}
	require.GreaterOrEqual(t, waitUntilSettled(t, c.directory).Epoch, status.Epoch+3)
	c.getGateway(0).checkBlobs(t, blobs)

	for _, flag := range []string{"--fraction=0", "--fraction=1.01", "--fraction=NaN"} {
		requireFailure(t, "fraction", "rotate", "--dir", c.directory, flag)
	}
	requireFailure(t, "mode", "rotate", "--dir", c.directory, "--mode=other")
}

func TestScheduledRotationsRunUnderTraffic(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--epoch=2s", "--cache-bytes=0")...)
	stopTraffic := startTraffic(t, c.getGateway(0), c.getGateway(0), c.getGateway(0).putBlobs(t, 5))
	firstEpoch := getStatus(t, c.directory).Epoch
	waitForStatus(t, c.directory, func(s clusterStatus) bool { return s.Epoch >= firstEpoch+4 })
	c.getGateway(0).checkBlobs(t, stopTraffic())
}

func TestClusterWith4096PartitionsRotatesAndRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), "--nodes=4", "--standby=1", "--shards=4", "--partitions=4096", "--cache-bytes=0")
	blobs := c.getGateway(0).putBlobs(t, 40)
	requireSuccess(t, "", "rotate", "--dir", c.directory, "--mode=replace", "--fraction=0.25", "--wait")
	require.Contains(t, waitUntilSettled(t, c.directory).getNodeIDs("active"), "n4")
	require.Zero(t, c.up.stopWithSignal(t, syscall.SIGTERM))

	c = startCluster(t, c.directory)
	// Every write now needs the new owner.
	activeID := waitUntilSettled(t, c.directory).getNodeIDs("active")[0]
	for _, node := range c.Nodes {
		if node.ID == activeID {
			killProcess(t, node)
		}
	}
	c.getGateway(0).checkBlobs(t, blobs)
	c.getGateway(0).putBlob(t, testBlob{seed: -2, size: 300_000})
}
