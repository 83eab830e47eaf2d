package e2e_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// waitForLayout waits until status shows layout as applied to the 8 pairs of two large blobs.
func (c *localCluster) waitForLayout(t *testing.T, layout string) {
	t.Helper()
	type layoutStatus struct {
		Layout             string `json:"layout"`
		RequiredShardCount int    `json:"required_shard_count"`
		IsApplied          bool   `json:"is_layout_applied"`
		PairCount          int    `json:"convertible_pair_count"`
	}
	waitUntil(t, func(collect *assert.CollectT) {
		var actual layoutStatus
		require.NoError(collect, json.Unmarshal([]byte(runCommand(t, "", "status", "--json", "--dir", c.directory).stdout), &actual))
		require.Equal(collect, layoutStatus{layout, 4, true, 8}, actual)
	})
}

func TestLayoutChangesWhileTheClusterServes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	gateway, blobs := c.getGateway(0), []testBlob{{seed: 1, size: 4 << 20}, {seed: 2, size: 4<<20 + 1}, {seed: 3, size: 9 << 20}}
	for _, stored := range blobs {
		gateway.putBlob(t, stored)
	}
	c.waitForLayout(t, "lean")
	for _, layout := range []string{"full", "lean"} {
		require.Contains(t, requireSuccess(t, "", "layout", "set", layout, "--dir", c.directory), "layout: "+layout)
		gateway.checkBlobs(t, blobs)
		c.waitForLayout(t, layout)
		gateway.checkBlobs(t, blobs)
	}
	requireFailure(t, `expected "full" or "lean"`, "layout", "set", "thin", "--dir", c.directory)
	requireFailure(t, "gimbal layout set full", "up", "--layout=full", "--dir", c.directory)
}

func TestHealthCommandsCountPairsOfBothLayouts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0", "--layout=full")...)
	gateway, blobs := c.getGateway(0), []testBlob{{seed: 1, size: 4<<20 + 1}, {seed: 2, size: 9 << 20}}
	for _, stored := range blobs {
		gateway.putBlob(t, stored)
	}
	c.waitForLayout(t, "full")
	fullSegments := filepath.Join(t.TempDir(), "segments")
	killProcess(t, c.Nodes[0])
	require.NoError(t, os.CopyFS(fullSegments, os.DirFS(filepath.Join(c.Nodes[0].DataDirectory, "store", "segments"))))
	c.runOperatorCommand(t, "layout", "set", "lean")
	waitUntil(t, func(collect *assert.CollectT) {
		require.Contains(collect, c.runOperatorCommand(t, "status"), "lean; 6 of 8 pairs converted; waiting for node n0\n")
	})
	c.waitForHealth(t, "degraded", 0, "node n0: down")
	require.Equal(t, formatRiskLines(blobs, "3 readable"), c.listBlobsAtRisk(t, "--below=4"))
	requireFailure(t, "writes_unavailable", "nodes", "ok-to-stop", "n1", "--dir", c.directory)

	// One lean pair of each blob remains. An imported full pair makes that f + 1.
	for _, node := range c.Nodes[1:3] {
		killProcess(t, node)
	}
	for _, node := range c.Nodes[:3] {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "store", "segments")))
		startProcess(t, node.Command...)
	}
	c.waitForHealth(t, "reads_unavailable", 0, "blobs that cannot be rebuilt: 2;")
	require.Equal(t, formatRiskLines(blobs, "1 unreadable"), c.listBlobsAtRisk(t))
	require.Contains(t, c.runOperatorCommand(t, "import", fullSegments), "2 stored")
	c.waitForHealth(t, "healthy", 1)
	c.waitForLayout(t, "lean")
	gateway.checkBlobs(t, blobs)
	c.runOperatorCommand(t, "nodes", "ok-to-stop", "n1")
}
