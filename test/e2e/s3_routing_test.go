package e2e_test

import (
	"net/http"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/route"
)

func TestRoutedS3ReadsItsOwnWritesAndSurvivesTheOwner(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--gateways=2")...)
	large := testBlob{size: route.ChunkSize + 300_000}
	ownerIndex := c.findOwnerIndex(t, large, 0)
	// Writes go to the first URL, which is not the owner.
	urls := c.Gateways[1-ownerIndex].URL + "," + c.Gateways[ownerIndex].URL
	server := startS3Server(t, c, urls, filepath.Join(t.TempDir(), "catalog.db"), "--route")
	bucket := createS3Bucket(t, server.url, server.createKey(t, c.createToken(t, "alice", "--allow-delete")), "bucket", "private")
	anonymous := newAnonymousS3Client(server)
	for range 2 {
		require.NoError(t, bucket.putObject("key", large.getContent()))
		require.Equal(t, large.getID(), bucket.getContentID(t, "key"))
		require.NoError(t, bucket.setACL("key", publicACL))
		anonymous.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusOK)
		require.NoError(t, bucket.setACL("key", privateACL))
		anonymous.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusForbidden)
		require.NoError(t, bucket.deleteObject("key"))
		require.Equal(t, "NoSuchKey", bucket.getContentID(t, "key"))
		server.waitUntilCollected(t)
	}
	metrics := newGatewayClient(c.Gateways[ownerIndex].MetricsURL, "").sendRequest(t, http.MethodGet, "", nil).body
	require.NotContains(t, string(metrics), "\ngimbal_gateway_cache_misses_total 0\n")

	require.NoError(t, bucket.putObject("key", large.getContent()))
	require.NoError(t, syscall.Kill(c.Gateways[ownerIndex].PID, syscall.SIGSTOP))
	require.Equal(t, large.getID(), bucket.getContentID(t, "key"))
	killProcess(t, c.Gateways[ownerIndex])
	require.Equal(t, large.getID(), bucket.getContentID(t, "key"))
}
