package e2e_test

import (
	"crypto/rand"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// damageLargeSegments overwrites each segment of node, except for marginSize bytes at either end.
func damageLargeSegments(t *testing.T, node processInfo, marginSize int64) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "store", "segments", "*.segment"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if size := int64(len(data)); size > 2*marginSize {
			_, _ = rand.Read(data[marginSize : size-marginSize])
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	}
}

// Bug 7981.
func TestS3DeletesAnObjectWhoseBlobIsLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append([]string{"--cache-bytes=0"}, smallClusterFlags...)...)
	server := startS3Server(t, c, c.Gateways[0].URL, catalogtest.NewSQLiteLocation(t), "--retention=1h")
	token := c.createToken(t, "alice", "--allow-delete")
	b := createS3Bucket(t, server.url, server.createKey(t, token), "bucket", "")
	content := make([]byte, 4<<20)
	_, _ = rand.Read(content)
	require.NoError(t, b.putObject("key", content))

	waitUntilSettled(t, c.directory)
	for _, node := range c.Nodes {
		killProcess(t, node)
	}
	for _, node := range c.Nodes {
		damageLargeSegments(t, node, 256<<10)
		startProcess(t, node.Command...)
	}
	// A read makes the nodes drop the damaged pairs.
	owner, path := newGatewayClient(c.Gateways[0].URL, token), "/v1/blobs/"+computeID(content)
	waitUntil(t, func(collect *assert.CollectT) {
		owner.sendRequest(t, http.MethodGet, path, nil)
		assert.Contains(collect, runCommand(t, "", "status", "--dir", c.directory).stdout, "blobs that cannot be rebuilt: 1")
	})
	waitUntil(t, func(collect *assert.CollectT) { require.NoError(collect, b.deleteObject("key")) })
}
