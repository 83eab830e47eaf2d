package e2e_test

import (
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// previousS3Commit is the last release that stores no identifying records on blobs of their own.
const previousS3Commit = "d74b435e"

var buildPreviousS3Executable = sync.OnceValues(func() (string, error) { return buildS3Release(previousS3Commit) })

// startPreviousServer starts an instance of previousS3Commit on the catalog of s, which is stopped.
func (s s3Setup) startPreviousServer(t *testing.T) *s3Server {
	if exec.Command("git", "cat-file", "-e", previousS3Commit+"^{commit}").Run() != nil {
		t.Skipf("the git history lacks commit %s", previousS3Commit)
	}
	path, err := buildPreviousS3Executable()
	require.NoError(t, err)
	server := *s.server
	server.executablePath = path
	server.serveFlags = slices.Concat(s.server.serveFlags, []string{"--backup-interval=0s", "--token-file", s.createServiceToken(t, "previous")})
	server.startProcess(t)
	return &server
}

// snapshotSetup is an instance whose private bucket has the object "key".
type snapshotSetup struct {
	*localCluster
	link   *faultyLink
	server *s3Server
	key    s3Key
	bucket s3Bucket
}

// startSnapshotSetup returns an instance that ends no checkpoint before crashInstance, as if all its writes had come within 10 s.
func startSnapshotSetup(t *testing.T) snapshotSetup {
	s := snapshotSetup{localCluster: startCluster(t, t.TempDir(), smallClusterFlags...)}
	s.link = startFaultyLink(t, s.localCluster)
	s.link.handlesCheckpoints.Store(true)
	s.server = startS3Server(t, s.localCluster, s.link.url, catalogtest.NewSQLiteLocation(t))
	s.key = s.server.createKey(t, s.Token)
	s.bucket = createS3Bucket(t, s.server.url, s.key, "bucket", "")
	require.NoError(t, s.bucket.putObject("key", []byte("key")))
	s.server.stopAfterCheckpoint(t)
	s.refuseRequests(func(*http.Request) bool { return false })
	s.server.startProcess(t)
	return s
}

// refuseRequests makes the link refuse the deletion of a checkpoint, and each request that matches.
func (s snapshotSetup) refuseRequests(matches func(*http.Request) bool) {
	s.link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if matches(r) || r.Method == http.MethodDelete && isCheckpointRequest(r) {
			http.Error(w, "no quorum", http.StatusServiceUnavailable)
			return
		}
		s.link.gateway.ServeHTTP(w, r)
	})
}

// crashInstance ends the instance. After SIGTERM, its catalog names a new checkpoint, and the previous one is still live.
func (s snapshotSetup) crashInstance(t *testing.T, signal syscall.Signal) {
	s.server.process.stopWithSignal(t, signal)
	s.link.setHandler(s.link.gateway.ServeHTTP)
}

func (s snapshotSetup) requirePrivateByID(t *testing.T, content string) {
	waitForStatusCode(t, newGatewayClient(s.Gateways[0].URL, ""), http.MethodGet, "/v1/blobs/"+computeID([]byte(content)), http.StatusNotFound)
}

// Bug 7520.
func TestS3RefusesOneOfTwoCopiesThatHaveReplacedTheSameCheckpoint(t *testing.T) {
	t.Parallel()
	s := startSnapshotSetup(t)
	copied := s.server.copyWithCatalog(t, s.server.writeUnmarkedCopy(t))
	require.NoError(t, s.bucket.putObject("original", nil))
	s.crashInstance(t, syscall.SIGTERM)
	for _, key := range []string{"first", "second"} {
		copied.startProcess(t)
		require.NoError(t, s.bucket.putObject(key, nil))
		copied.stopAfterCheckpoint(t)
	}
	s.server.requireOutdated(t)
}

// Bug 7521.
func TestS3SnapshotRepeatsNoWithdrawnPublication(t *testing.T) {
	t.Parallel()
	s := startSnapshotSetup(t)
	// The link drops the tombstones of markers, since each repetition of the add would otherwise make the copy outdated.
	var acceptsGrants atomic.Bool
	s.link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodDelete && isCheckpointRequest(r):
			w.WriteHeader(http.StatusNoContent)
		case r.Method != http.MethodGet && strings.Contains(r.URL.Query().Get("reference"), "/grant-") && !acceptsGrants.Load():
			http.Error(w, "no quorum", http.StatusServiceUnavailable)
		default:
			s.link.gateway.ServeHTTP(w, r)
		}
	})
	var publication sync.WaitGroup
	publication.Go(func() {
		_, err := s.bucket.PutObject(t.Context(), &s3.PutObjectInput{Bucket: s.bucket.name, Key: new("key"), Body: strings.NewReader("new"), ACL: "public-read"})
		assert.NoError(t, err)
	})
	anonymous := newAnonymousS3Client(s.server)
	waitForStatusCode(t, anonymous, http.MethodGet, "/bucket/key", http.StatusOK)
	copied := s.server.copyWithCatalog(t, s.server.writeUnmarkedCopy(t))
	acceptsGrants.Store(true)
	publication.Wait()
	require.NoError(t, s.bucket.setACL("key", privateACL))
	s.crashInstance(t, syscall.SIGKILL)

	copied.startProcess(t)
	anonymous.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusGone)
	copied.waitUntilCollected(t)
	anonymous.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusGone)
	s.requirePrivateByID(t, "new")
}

// Bug 7522.
func TestS3InstanceOfThePreviousReleaseDropsNoWithdrawal(t *testing.T) {
	t.Parallel()
	old := startLegacyS3Setup(t, catalogtest.NewSQLiteLocation(t))
	require.NoError(t, createS3Bucket(t, old.server.url, old.alice, "bucket", "public-read").putObject("key", []byte("key")))
	old.server.process.stopWithSignal(t, syscall.SIGTERM)
	old.proxy.setHandler(func(r *http.Request, forward func() int) {
		if !strings.Contains(r.URL.Query().Get("reference"), "/0-") {
			forward()
		}
	})
	previous := old.startPreviousServer(t)
	s := old.startUpgradedServer(t)
	s.startSigned(t, http.MethodPut, "/bucket/key?acl", "X-Amz-Acl", "private")
	waitForStatusCode(t, s.byKey, http.MethodGet, "/bucket/key", http.StatusForbidden)
	s.server.process.stopWithSignal(t, syscall.SIGKILL)

	// The previous release acknowledges no repeated withdrawal while the grant is live.
	require.Error(t, newS3Bucket(t, previous.url, s.alice, "bucket").setACL("key", privateACL))
	previous.process.stopWithSignal(t, syscall.SIGKILL)
	old.proxy.setHandler(nil)
	s.server.startProcess(t)
	s.server.waitUntilCollected(t)
	s.requireObject(t, newS3Bucket(t, s.server.url, s.alice, "bucket"), "key", false)
}

// Bug 7523.
func TestS3RefusesACopyWithAnotherOldestBucketThanThePreviousReleaseHasServed(t *testing.T) {
	t.Parallel()
	old := startLegacyS3Setup(t, catalogtest.NewSQLiteLocation(t))
	oldest := createS3Bucket(t, old.server.url, old.alice, "oldest", "")
	b := createS3Bucket(t, old.server.url, old.alice, "bucket", "")
	copyPath := old.server.writeUnmarkedCopy(t)
	_, err := oldest.DeleteBucket(oldest.ctx, &s3.DeleteBucketInput{Bucket: oldest.name})
	require.NoError(t, err)
	old.server.process.stopWithSignal(t, syscall.SIGTERM)
	previous := old.startPreviousServer(t)
	require.NoError(t, b.putObject("key", nil))
	previous.stopAfterCheckpoint(t)
	previous.executablePath, err = buildS3Executable()
	require.NoError(t, err)
	previous.copyWithCatalog(t, copyPath).requireOutdated(t)
	previous.startProcess(t)
}

// Bug 7524.
func TestS3RestoreNeedsARevocationAfterTheTakedownOfAnObject(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	content := []byte("The references of this blob describe the catalogs of gimbal-s3.\n")
	require.NoError(t, createS3Bucket(t, s.server.url, s.alice, "bucket", "").putObject("key", content))
	waitUntil(t, func(c *assert.CollectT) {
		require.True(c, slices.ContainsFunc(s.listReferences(t, c), func(listed listedReference) bool { return strings.Contains(listed.Name, "/token/") }))
	})
	operator := newGatewayClient(s.Gateways[0].URL, s.createToken(t, "takedown", "--allow-delete-all"))
	waitForStatusCode(t, operator, http.MethodDelete, "/v1/blobs/"+computeID(content)+"?all=true", http.StatusNoContent)
	output, err := s.server.copyWithCatalog(t, s.server.writeUnmarkedCopy(t)).runServiceCommand("finish-restore", "--force")
	require.Error(t, err, output)
	require.Contains(t, output, "unrevoked service tokens")
}

// Bug 7525.
func TestS3RefusesASnapshotThatLacksAPublication(t *testing.T) {
	t.Parallel()
	s := startSnapshotSetup(t)
	copied := s.server.copyWithCatalog(t, s.server.writeUnmarkedCopy(t))
	s.link.setHandler(s.link.gateway.ServeHTTP)
	require.NoError(t, s.bucket.setACL("key", "public-read"))
	s.crashInstance(t, syscall.SIGKILL)
	copied.requireOutdated(t)
}

// Bug 7525.
func TestS3PublishesNothingByIDThatASnapshotCannotWithdraw(t *testing.T) {
	t.Parallel()
	s := startSnapshotSetup(t)
	copied := s.server.copyWithCatalog(t, s.server.writeUnmarkedCopy(t))
	require.Error(t, s.bucket.setACL("key", "public-read"))
	s.crashInstance(t, syscall.SIGKILL)
	copied.startProcess(t)
	require.NoError(t, s.bucket.setACL("key", privateACL))
	newGatewayClient(s.Gateways[0].URL, "").sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte("key")), nil).requireStatus(t, http.StatusNotFound)
}

// isMarkerRequest reports whether r names a marker, whose name is that of a checkpoint and a number.
func isMarkerRequest(r *http.Request) bool {
	return isCheckpointRequest(r) && strings.Count(r.URL.Query().Get("reference"), "/") == 4
}

// uploadBeforeCrash uploads public content that the returned copy lacks. The instance ends markers, but no checkpoint.
func (s snapshotSetup) uploadBeforeCrash(t *testing.T) *s3Server {
	copied := s.server.copyWithCatalog(t, s.server.writeUnmarkedCopy(t))
	s.link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete && isCheckpointRequest(r) && !isMarkerRequest(r) {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		s.link.gateway.ServeHTTP(w, r)
	})
	s.bucket.putWithHeaders(t, "key", s3.PutObjectInput{ACL: "public-read"})
	s.crashInstance(t, syscall.SIGKILL)
	return copied
}

// Bug 7941.
func TestS3RefusesASnapshotThatLacksAPublicUpload(t *testing.T) {
	t.Parallel()
	startSnapshotSetup(t).uploadBeforeCrash(t).requireOutdated(t)
}

// Bug 7941. A read of the checkpoint's blob does not show that its marker has ended.
func TestS3SnapshotThatOnlyAReadHasConfirmedAcknowledgesNoWithdrawal(t *testing.T) {
	t.Parallel()
	s := startSnapshotSetup(t)
	copied := s.uploadBeforeCrash(t)
	s.refuseRequests(isMarkerRequest)
	copied.startProcess(t)
	waitUntil(t, func(c *assert.CollectT) {
		_, err := s.bucket.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: s.bucket.name, Key: new("key")})
		require.NoError(c, err)
	})
	require.Error(t, s.bucket.setACL("key", privateACL))
	copied.process.stopWithSignal(t, syscall.SIGKILL)
}

func TestS3RefusesACatalogThatCrashedDuringACheckpointBeforeARestore(t *testing.T) {
	t.Parallel()
	s := startSnapshotSetup(t)
	backupPath := s.server.writeUnmarkedCopy(t)
	require.NoError(t, s.bucket.putObject("original", nil))
	s.crashInstance(t, syscall.SIGTERM)
	original := *s.server
	s.server.restoreBackup(t, s.localCluster, backupPath)
	original.serveFlags = s.server.serveFlags
	output, err := original.runServiceCommand("prune", "--dry-run")
	require.Error(t, err, output)
	require.Contains(t, output, "outdated copy")
}
