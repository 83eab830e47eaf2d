package e2e_test

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 7000.
func TestS3RefusesACopyFromBeforeTheFirstStart(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	s.server.process.stopWithSignal(t, syscall.SIGTERM)
	s.server.catalogFlags[3] = filepath.Join(t.TempDir(), "new.db")
	output, err := s.server.runCommand(append([]string{"key", "create", "--token", s.Token}, s.server.gatewayFlags...)...)
	require.NoError(t, err, output)
	require.Contains(t, output, "Created a new, empty catalog in "+s.server.catalogFlags[3])
	copyPath := s.server.writeUnmarkedCopy(t)
	s.server.startProcess(t)
	require.NoError(t, createS3Bucket(t, s.server.url, s.server.createKey(t, s.Token), "bucket", "").putObject("key", []byte("key")))
	s.server.stopAfterCheckpoint(t)
	output, err = s.server.copyWithCatalog(t, copyPath).runServiceCommand("prune", "--min-age=0s")
	require.Error(t, err, output)
	require.Contains(t, output, "outdated copy")
	s.server.copyWithCatalog(t, copyPath).requireOutdated(t)
}

// Bug 7000.
func TestS3RefusesACopyOfTheEarlierReleaseWithAnotherOldestBucket(t *testing.T) {
	t.Parallel()
	old := startLegacyS3Setup(t, catalogtest.NewSQLiteLocation(t))
	oldest := createS3Bucket(t, old.server.url, old.alice, "oldest", "")
	copyPath := old.server.writeUnmarkedCopy(t)
	createS3Bucket(t, old.server.url, old.alice, "bucket", "")
	_, err := oldest.DeleteBucket(oldest.ctx, &s3.DeleteBucketInput{Bucket: oldest.name})
	require.NoError(t, err)
	old.server.process.stopWithSignal(t, syscall.SIGTERM)
	s := old.startUpgradedServer(t)
	waitUntil(t, func(c *assert.CollectT) {
		require.True(c, slices.ContainsFunc(s.listReferences(t, c), func(listed listedReference) bool { return strings.Contains(listed.Name, "/token/") }))
	})
	s.server.stopAfterCheckpoint(t)
	s.server.copyWithCatalog(t, copyPath).requireOutdated(t)
	s.server.restoreBackup(t, s.localCluster, copyPath)
}

// Bug 7005.
func TestS3UsesNoCatalogThatTheClusterHasNotConfirmed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	link := startFaultyLink(t, c)
	link.handlesCheckpoints.Store(true)
	server := startS3Server(t, c, link.url, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, server.url, server.createKey(t, c.Token), "bucket", "public-read")
	require.NoError(t, b.putObject("key", []byte("key")))
	server.stopAfterCheckpoint(t)
	outdated := server.copyWithCatalog(t, server.writeUnmarkedCopy(t))
	server.startProcess(t)
	require.NoError(t, b.setACL("key", privateACL))
	server.stopAfterCheckpoint(t)

	// Without certificates, a read confirms the current catalog.
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/certificate") {
			http.Error(w, "no quorum", http.StatusServiceUnavailable)
			return
		}
		link.gateway.ServeHTTP(w, r)
	})
	process := startProcess(t, slices.Concat([]string{outdated.executablePath}, outdated.catalogFlags, outdated.serveFlags, outdated.gatewayFlags)...)
	waitUntil(t, func(c *assert.CollectT) { require.Contains(c, process.getOutput(), "listening") })
	newGatewayClient(outdated.url, "").sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusServiceUnavailable)
	require.Equal(t, "ServiceUnavailable", getErrorCode(b.deleteObject("key")))
	newGatewayClient(outdated.metricsURL, "").sendRequest(t, http.MethodGet, "/readyz", nil).requireStatus(t, http.StatusServiceUnavailable)
	process.stopWithSignal(t, syscall.SIGKILL)

	server.startProcess(t)
	require.Equal(t, computeID([]byte("key")), b.getContentID(t, "key"))
}
