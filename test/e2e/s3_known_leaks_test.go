package e2e_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// signedURLSetup has the empty bucket b, and a gateway without a cache, which learns of a deletion at once.
type signedURLSetup struct {
	cluster *localCluster
	link    *faultyLink
	server  *s3Server
	b       s3Bucket
	// readContent requests the blob with the content "content", with a signed token.
	readContent func() httpResponse
}

func startSignedURLSetup(t *testing.T) signedURLSetup {
	skipWithoutPyJWT(t)
	c := startCluster(t, t.TempDir(), append([]string{"--edges=1", "--cache-bytes=0"}, smallClusterFlags...)...)
	link := startFaultyLink(t, c)
	server := startS3Server(t, c, link.url, catalogtest.NewSQLiteLocation(t), "--retention=1h")
	id := computeID([]byte("content"))
	token := c.addIssuer(t, "EdDSA").signToken(t, "alice", "read", map[string]any{"blob": id})
	b := createS3Bucket(t, server.url, server.createKey(t, c.createToken(t, "alice", "--allow-delete")), "bucket", "")
	return signedURLSetup{c, link, server, b, func() httpResponse {
		return newGatewayClient(c.Gateways[0].URL, token).sendRequest(t, http.MethodGet, "/v1/blobs/"+id, nil)
	}}
}

func (s signedURLSetup) putReadableObject(t *testing.T) {
	waitUntil(t, func(collect *assert.CollectT) {
		require.NoError(collect, s.b.putObject("key", []byte("content")))
		s.readContent().requireStatus(collect, http.StatusOK)
	})
}

func TestS3SignedURLEndsWithTheDeletion(t *testing.T) {
	t.Parallel()
	s := startSignedURLSetup(t)
	s.putReadableObject(t)
	require.NoError(t, s.b.deleteObject("key"))
	s.readContent().requireStatus(t, http.StatusNotFound)
}

func TestS3SignedURLEndsWithTheReplacement(t *testing.T) {
	t.Parallel()
	s := startSignedURLSetup(t)
	s.putReadableObject(t)
	s.putReadableObject(t) // This write leaves the move of the first reference to a later one.
	require.NoError(t, s.b.putObject("key", []byte("other")))
	s.readContent().requireStatus(t, http.StatusNotFound)
}

func TestS3RepeatedDeletionWaitsForTheEndOfTheSignedURL(t *testing.T) {
	t.Parallel()
	s := startSignedURLSetup(t)
	s.putReadableObject(t)
	s.link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			http.Error(w, "no quorum", http.StatusServiceUnavailable)
			return
		}
		s.link.gateway.ServeHTTP(w, r)
	})
	for range 2 {
		require.Error(t, s.b.deleteObject("key"))
	}
	s.link.setHandler(s.link.gateway.ServeHTTP)
	waitUntil(t, func(c *assert.CollectT) { require.NoError(c, s.b.deleteObject("key")) })
	s.readContent().requireStatus(t, http.StatusNotFound)
}

// Bug 7942.
func TestS3SignedURLDoesNotReadAnInterruptedWrite(t *testing.T) {
	t.Parallel()
	s := startSignedURLSetup(t)
	s.link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut {
			s.link.gateway.ServeHTTP(w, r)
			return
		}
		s.link.gateway.ServeHTTP(httptest.NewRecorder(), r)
		http.Error(w, "the reply is lost", http.StatusBadGateway)
	})
	require.Error(t, s.b.putObject("key", []byte("content")))
	s.server.waitUntilCollected(t)
	s.readContent().requireStatus(t, http.StatusNotFound)
}

// Bug 7942.
func TestS3SignedURLDoesNotReadTheWriteOfACrashedInstance(t *testing.T) {
	t.Parallel()
	s := startSignedURLSetup(t)
	s.link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut || !strings.HasPrefix(r.URL.Query().Get("reference"), "s3/") {
			s.link.gateway.ServeHTTP(w, r)
			return
		}
		s.link.gateway.ServeHTTP(httptest.NewRecorder(), r)
		<-r.Context().Done()
	})
	var upload sync.WaitGroup
	upload.Go(func() { assert.Error(t, s.b.putObject("key", []byte("content"))) })
	waitUntil(t, func(c *assert.CollectT) { s.readContent().requireStatus(c, http.StatusOK) })
	s.server.process.stopWithSignal(t, syscall.SIGKILL)
	upload.Wait()
	s.link.setHandler(s.link.gateway.ServeHTTP)
	s.server.startProcess(t)
	time.Sleep(catalog.PendingWriteTimeout)
	waitUntil(t, func(c *assert.CollectT) { s.readContent().requireStatus(c, http.StatusNotFound) })
	output, err := s.server.runCommand("orphans", "list")
	require.NoError(t, err, output)
	require.Contains(t, output, computeID([]byte("content")))
}

func TestS3SignedURLDoesNotReadAnOrphan(t *testing.T) {
	t.Parallel()
	s := startSignedURLSetup(t)
	backupPath := s.server.writeBackup(t)
	s.putReadableObject(t)
	s.server.restoreBackup(t, s.cluster, backupPath)
	s.server.waitUntilCollected(t)
	s.readContent().requireStatus(t, http.StatusNotFound)
}
