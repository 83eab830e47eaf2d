package e2e_test

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3WriteAbandonedBehindAProxyDoesNotUndoALaterConditionalOne(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 120)
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	finishAbandoned := s.abandonBehindProxy(t, s.signRequest(t, http.MethodPut, "/bucket/key", "abandoned"))
	s.sendSigned(t, http.MethodPut, "/bucket/key", "later", "If-Match", "*").requireStatus(t, http.StatusOK)
	finishAbandoned()
	require.Equal(t, computeID([]byte("later")), b.getContentID(t, "key"))
}

func TestS3KilledPublicationLeavesAPrivateObjectPrivateByIDAtOnce(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 226)
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	s.killDuringPublication(t)
	s.byID.sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte("bucket")), nil).requireStatus(t, http.StatusNotFound)
}

func TestS3RestoreKeepsAQueuedDeletion(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 264)
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	require.NoError(t, b.putObject("deleted", []byte("deleted")))
	restoreBackup := s.server.writeBackup(t)
	s.server.restartWithDeletionDelay(t)
	require.NoError(t, b.deleteObject("deleted"))
	restoreBackup()
	s.waitUntilPrivateByID(t, "deleted")
	require.Equal(t, "BlobDeleted", b.getContentID(t, "deleted"))
}

// rclone move deletes its source if a listing or HeadObject shows the destination.
func TestS3RestoredObjectThatWasOnlyListedOutlivesItsCopy(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 178)
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, blockCheck := s.createBucketThatBlocksTheRestoreCheck(t)
	require.NoError(t, b.copyObject("copy", b, "key"))
	restoreBackup := s.server.writeBackup(t)
	require.NoError(t, b.deleteObject("key"))
	blockCheck(0)
	restoreBackup()
	require.Contains(t, string(s.sendSigned(t, http.MethodGet, "/bucket", "").requireStatus(t, http.StatusOK).body), "<Key>key</Key>")
	require.NoError(t, b.deleteObject("copy"))
	s.server.waitUntilCollected(t)
	s.proxy.setHandler(nil)
	s.server.waitUntilRestoreChecked(t)
	require.Equal(t, computeID([]byte("bucket")), b.getContentID(t, "key"))
}

func TestS3RestoreKeepsAPublicationThatFollowedAKilledWithdrawal(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 286)
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	require.NoError(t, b.putObject("key", []byte("content")))
	victim := s.server.process
	s.proxy.setHandler(func(r *http.Request, forward func() int) {
		if forward() < http.StatusMultipleChoices && strings.HasSuffix(r.URL.Path, "/extend") {
			s.proxy.setHandler(nil)
			victim.stopWithSignal(t, syscall.SIGKILL)
		}
	})
	s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, http.MethodPut, "/bucket/key?acl", "", "X-Amz-Acl", "private")))
	<-victim.exited
	s.server.startProcess(t)
	require.NoError(t, b.setACL("key", publicACL))
	s.server.writeBackup(t)()
	s.server.waitUntilRestoreChecked(t)
	s.byKey.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusOK)
}

func TestS3RestoreCheckDoesNotPublishABlobThatIsOnlyCachedAsPublic(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 289)
	c := startCluster(t, t.TempDir(), append([]string{"--gateways=2"}, smallClusterFlags...)...)
	server := startS3Server(t, c.Gateways[0].URL, catalogtest.NewSQLiteLocation(t), "--deletion-delay=0s")
	key := server.createKey(t, c.Token)
	b := createS3Bucket(t, server.url, key, "bucket", "public-read")
	require.NoError(t, b.putObject("key", []byte("content")))
	restoreBackup := server.writeBackup(t)
	require.NoError(t, createS3Bucket(t, server.url, key, "drafts", "").copyObject("key", b, "key"))
	viewer := newGatewayClient(c.Gateways[1].URL, "")
	viewer.sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte("content")), nil).requireStatus(t, http.StatusOK)
	require.NoError(t, b.deleteObject("key"))
	server.waitUntilCollected(t)
	server.gatewayFlags = []string{"--gateway", c.Gateways[1].URL}
	restoreBackup()
	server.waitUntilRestoreChecked(t)
	newAnonymousS3Client(server).sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusForbidden)
}

func TestS3ReadRepairsARestoredObjectThroughTheFallbackGateway(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 4015)
	link, server, b := startS3BehindLink(t, []byte("content"), true)
	server.restartWithFlag(t, "--deletion-delay=0s")
	require.NoError(t, b.copyObject("copy", b, "key"))
	restoreBackup := server.writeBackup(t)
	require.NoError(t, b.deleteObject("key"))
	server.waitUntilCollected(t)
	link.ignoreContentCertificateRequests()
	restoreBackup()
	require.Equal(t, computeID([]byte("content")), b.getContentID(t, "key"))
	require.Contains(t, server.process.getOutput(), "restored reference")
}

func TestS3SignedReadOfARestoredCatalogNeedsNoCertificate(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 3044)
	link, server, b := startS3BehindLink(t, []byte("content"), false)
	restoreBackup := server.writeBackup(t)
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/certificate") {
			writeUnavailable(w)
			return
		}
		link.gateway.ServeHTTP(w, r)
	})
	restoreBackup()
	newAnonymousS3Client(server).sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusOK)
	require.Equal(t, computeID([]byte("content")), b.getContentID(t, "key"))
}
