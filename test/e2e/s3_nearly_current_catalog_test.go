package e2e_test

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 7013.
func TestS3ServesNoWithdrawnContentFromANearlyCurrentCatalog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	link := startFaultyLink(t, c)
	link.handlesCheckpoints.Store(true)
	server := startS3Server(t, c, link.url, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, server.url, server.createKey(t, c.Token), "bucket", "public-read")
	for _, key := range []string{"withdrawn", "kept"} {
		require.NoError(t, b.putObject(key, []byte(key)))
	}
	server.stopAfterCheckpoint(t)
	copied := server.copyWithCatalog(t, server.writeUnmarkedCopy(t))

	// The instance crashes before it has ended the copy's checkpoint.
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete && isCheckpointRequest(r) {
			http.Error(w, "no quorum", http.StatusServiceUnavailable)
			return
		}
		link.gateway.ServeHTTP(w, r)
	})
	server.startProcess(t)
	require.NoError(t, b.setACL("withdrawn", privateACL))
	server.process.stopWithSignal(t, syscall.SIGKILL)

	copied.startProcess(t)
	anonymous := newAnonymousS3Client(copied)
	anonymous.sendRequest(t, http.MethodGet, "/bucket/withdrawn", nil).requireStatus(t, http.StatusGone)
	anonymous.sendRequest(t, http.MethodGet, "/bucket/kept", nil).requireStatus(t, http.StatusOK)
	require.Equal(t, computeID([]byte("withdrawn")), b.getContentID(t, "withdrawn"))
}
