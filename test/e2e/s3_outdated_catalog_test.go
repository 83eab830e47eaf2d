package e2e_test

import (
	"database/sql"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// writeUnmarkedCopy copies the server's SQLite catalog as a snapshot of its disk would.
func (s *s3Server) writeUnmarkedCopy(t *testing.T) (path string) {
	address := url.URL{Scheme: "file", Path: s.catalogFlags[3], RawQuery: "_pragma=busy_timeout(20000)"}
	database, err := sql.Open("sqlite", address.String())
	require.NoError(t, err)
	defer database.Close()
	path = filepath.Join(t.TempDir(), "copy.db")
	_, err = database.Exec("VACUUM INTO ?", path)
	require.NoError(t, err)
	return path
}

// requireOutdated checks that serve ends with an error. It may listen first if the cluster is slow.
func (s *s3Server) requireOutdated(t *testing.T) {
	process := startProcess(t, append(append(append([]string{s.executablePath}, s.catalogFlags...), s.serveFlags...), s.gatewayFlags...)...)
	waitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, process.getOutput(), "error: the catalog is an outdated copy")
	})
	process.stopWithSignal(t, syscall.SIGKILL)
}

// stopAfterCheckpoint repeats a stop whose checkpoint has exceeded its timeout on a starved machine.
func (s *s3Server) stopAfterCheckpoint(t *testing.T) {
	for attemptCount := 0; ; attemptCount++ {
		require.Less(t, attemptCount, 5)
		if s.process.stopWithSignal(t, syscall.SIGTERM); !strings.Contains(s.process.getOutput(), "in no checkpoint") {
			return
		}
		s.startProcess(t)
		s.waitUntilCollected(t)
	}
}

func TestS3RefusesAnOutdatedCopyOfItsCatalog(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	require.NoError(t, b.putObject("withdrawn", []byte("withdrawn")))
	copyPath := s.server.writeUnmarkedCopy(t)
	require.NoError(t, b.setACL("withdrawn", privateACL))
	require.NoError(t, b.putObject("later", []byte("later")))
	s.server.stopAfterCheckpoint(t)

	output, err := s.server.copyWithCatalog(t, copyPath).runServiceCommand("prune", "--min-age=0s")
	require.Error(t, err, output)
	require.Contains(t, output, "outdated copy")
	s.server.copyWithCatalog(t, copyPath).requireOutdated(t)
	// The refusals have not affected the current catalog.
	s.server.startProcess(t)
	s.server.pruneReferences(t)
	s.requireObject(t, b, "later", true)

	// After a restore, the catalog that it has replaced is the outdated one.
	replacedPath := s.server.writeUnmarkedCopy(t)
	s.server.restoreBackup(t, s.localCluster, copyPath)
	s.requireObject(t, b, "withdrawn", false)
	s.server.stopAfterCheckpoint(t)
	s.server.copyWithCatalog(t, replacedPath).requireOutdated(t)
	s.server.restoreBackup(t, s.localCluster, replacedPath)
	s.requireObject(t, b, "later", false)
}

func TestS3RefusesAnOutdatedCopyFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	old := startLegacyS3Setup(t, catalogtest.NewSQLiteLocation(t))
	createS3Bucket(t, old.server.url, old.alice, "bucket", "")
	copyPath := old.server.writeUnmarkedCopy(t)
	old.server.process.stopWithSignal(t, syscall.SIGTERM)
	s := old.startUpgradedServer(t)
	require.NoError(t, newS3Bucket(t, s.server.url, s.alice, "bucket").putObject("later", []byte("later")))
	s.server.stopAfterCheckpoint(t)
	s.server.copyWithCatalog(t, copyPath).requireOutdated(t)
}

func TestS3StopsWhenItsCatalogBecomesOutdated(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	content, err := os.ReadFile(s.server.writeUnmarkedCopy(t))
	require.NoError(t, err)
	copyPath := catalogtest.NewSQLiteLocation(t)
	require.NoError(t, os.WriteFile(copyPath, content, 0o600))
	copied := startS3Server(t, s.localCluster, s.Gateways[0].URL, copyPath)
	require.NoError(t, b.putObject("later", []byte("later")))
	waitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, copied.process.getOutput(), "error: the catalog is an outdated copy")
	})
	s.requireObject(t, b, "later", false)
}

// Bug 5421.
func TestS3ReplacesACheckpointWhoseBlobWasDeleted(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	s.server.stopAfterCheckpoint(t)
	copyPath := s.server.writeUnmarkedCopy(t)
	copied, err := catalog.Open(t.Context(), copyPath)
	require.NoError(t, err)
	checkpoint, err := copied.GetCheckpoint(t.Context())
	require.NoError(t, err)
	require.NoError(t, copied.Close())
	token := strings.TrimSpace(s.runOperatorCommand(t, "token", "create", "takedown", "--allow-delete-all"))
	waitForStatusCode(t, newGatewayClient(s.Gateways[0].URL, token), http.MethodDelete,
		"/v1/blobs/"+checkpoint.GetReference().BlobID.String()+"?all=true", http.StatusNoContent)

	s.server.startProcess(t)
	require.NoError(t, b.putObject("later", []byte("later")))
	s.server.stopAfterCheckpoint(t)
	s.server.copyWithCatalog(t, copyPath).requireOutdated(t)
}
