package e2e_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// waitForLayout waits until status shows layout as applied to pairCount pairs of large blobs.
func (c *localCluster) waitForLayout(t *testing.T, layout string, pairCount int) {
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
		require.Equal(collect, layoutStatus{layout, 4, true, pairCount}, actual)
	})
}

func TestLayoutChangesWhileTheClusterServes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0", "--layout=lean")...)
	gateway, blobs := c.getGateway(0), []testBlob{{seed: 1, size: 4 << 20}, {seed: 2, size: 4<<20 + 1}, {seed: 3, size: 9 << 20}}
	for _, stored := range blobs {
		gateway.putBlob(t, stored)
	}
	c.waitForLayout(t, "lean", 8)
	for _, layout := range []string{"full", "lean"} {
		require.Contains(t, requireSuccess(t, "", "layout", "set", layout, "--dir", c.directory), "layout: "+layout)
		gateway.checkBlobs(t, blobs)
		c.waitForLayout(t, layout, 8)
		gateway.checkBlobs(t, blobs)
	}
	requireFailure(t, `expected "full" or "lean"`, "layout", "set", "thin", "--dir", c.directory)
	requireFailure(t, "gimbal layout set full", "up", "--layout=full", "--dir", c.directory)
}
