package e2e_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func (s *s3Server) writeBackup(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "backup.db")
	output, err := s.runCommand("backup", path)
	require.NoError(t, err, output)
	return path
}

// runServiceCommand is runCommand with the server's gateway and service token.
func (s *s3Server) runServiceCommand(arguments ...string) (string, error) {
	tokenPath := s.serveFlags[slices.Index(s.serveFlags, "--token-file")+1]
	return s.runCommand(slices.Concat(arguments, s.gatewayFlags, []string{"--token-file", tokenPath})...)
}

// copyWithCatalog returns a stopped server like s, whose catalog is a new copy of the backup at path.
func (s *s3Server) copyWithCatalog(t *testing.T, path string) *s3Server {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	copied := *s
	copied.catalogFlags = []string{"--dir", t.TempDir(), "--catalog", catalogtest.NewSQLiteLocation(t)}
	copied.serveFlags = slices.Clone(s.serveFlags)
	require.NoError(t, os.WriteFile(copied.catalogFlags[3], content, 0o600))
	return &copied
}

// replaceServiceToken kills the server, revokes its token and gives it a new one.
func (s *s3Server) replaceServiceToken(t *testing.T, c *localCluster) {
	s.process.stopWithSignal(t, syscall.SIGKILL)
	c.runOperatorCommand(t, "token", "revoke", s.tokenName)
	s.tokenName = "s3-" + strings.ToLower(rand.Text())
	s.serveFlags[slices.Index(s.serveFlags, "--token-file")+1] = c.createServiceToken(t, s.tokenName)
}

// restoreBackup restarts the server on a copy of the backup at path, and returns the output of finish-restore.
func (s *s3Server) restoreBackup(t *testing.T, c *localCluster, path string) string {
	s.replaceServiceToken(t, c)
	*s = *s.copyWithCatalog(t, path)
	output, err := s.runServiceCommand("finish-restore")
	require.NoError(t, err, output)
	s.startProcess(t)
	return output
}

func (s *s3Server) purgeOrphans(t *testing.T) {
	output, err := s.runCommand("orphans", "purge")
	require.NoError(t, err, output)
	s.waitUntilCollected(t)
}

// requireObject checks the object whose content is its key, by key and by ID.
func (s s3Setup) requireObject(t *testing.T, b s3Bucket, key string, isPublic bool) {
	t.Helper()
	require.Equal(t, computeID([]byte(key)), b.getContentID(t, key), key)
	if path := "/" + *b.name + "/" + key; isPublic {
		s.requireAnonymousStatuses(t, path, []byte(key), http.StatusOK, http.StatusOK)
	} else {
		s.requireAnonymousStatuses(t, path, []byte(key), http.StatusForbidden, http.StatusNotFound)
	}
}

func TestS3RestoreKeepsAnObjectPublicOnlyIfItHasStayedSo(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t), "--retention=1h")
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	// Each history has the ACL in the backup, and then the later ones.
	histories := map[string][]types.ObjectCannedACL{
		"unchanged": {publicACL}, "repeated": {publicACL, publicACL}, "private": {privateACL},
		"withdrawn": {publicACL, privateACL}, "republished": {publicACL, privateACL, publicACL},
		"published": {privateACL, publicACL}, "briefly-public": {privateACL, publicACL, privateACL},
		"deleted": {publicACL}, "replaced": {publicACL}, "self-copied": {privateACL}, "blocked": {privateACL, publicACL},
	}
	for key, history := range histories {
		require.NoError(t, b.putObject(key, []byte(key)))
		require.NoError(t, b.setACL(key, history[0]))
	}
	owner := newGatewayClient(s.Gateways[0].URL, s.createToken(t, "reader", "--owner=alice"))
	completion, err := b.uploadParts("upload", []byte("upload"))
	require.NoError(t, err)
	backupPath := s.server.writeBackup(t)
	for key, history := range histories {
		for _, acl := range history[1:] {
			require.NoError(t, b.setACL(key, acl))
		}
	}
	require.NoError(t, b.deleteObject("deleted"))
	for key, content := range map[string]string{"replaced": "replacement", "new": "new"} {
		s.sendSigned(t, http.MethodPut, "/bucket/"+key, content, "X-Amz-Acl", "public-read").requireStatus(t, http.StatusOK)
	}
	s.sendSigned(t, http.MethodPut, "/bucket/self-copied", "", "X-Amz-Copy-Source", "bucket/self-copied",
		"X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Acl", "public-read").requireStatus(t, http.StatusOK)
	s.runOperatorCommand(t, "block", computeID([]byte("blocked")))

	// A trial changes nothing while the catalog serves, even with a token of its own.
	trial := s.server.copyWithCatalog(t, backupPath)
	trial.serveFlags = []string{"--token-file", s.createServiceToken(t, "trial")}
	output, err := trial.runServiceCommand("finish-restore", "--dry-run")
	require.NoError(t, err, output)
	// The ended grant of briefly-public counts while one node lacks its tombstone.
	require.Regexp(t, "11 objects: 0 dropped, 4 withdrawn. Of the references without an object, 3 kept as orphans and [67] unpublished", output)
	output, err = trial.runServiceCommand("finish-restore")
	require.Error(t, err)
	require.Contains(t, output, s.server.tokenName)
	output, err = trial.runServiceCommand("serve", "--listen=127.0.0.1:0", "--metrics-listen=127.0.0.1:0", "--backup-interval=0s")
	require.Error(t, err)
	require.Contains(t, output, "finish-restore")
	s.requireObject(t, b, "published", true)

	require.Regexp(t, `orphan +`+computeID([]byte("new")), s.server.restoreBackup(t, s.localCluster, backupPath))
	s.runOperatorCommand(t, "unblock", computeID([]byte("blocked")))
	waitUntil(t, func(c *assert.CollectT) { require.NotEqual(c, "BlobBlocked", b.getContentID(c, "blocked")) })
	for key := range histories {
		s.requireObject(t, b, key, key == "unchanged" || key == "repeated")
	}
	requireOrphans := func() {
		output, err := s.server.runCommand("orphans", "list")
		require.NoError(t, err, output)
		for _, content := range []string{"replacement", "new"} {
			require.Contains(t, output, computeID([]byte(content)))
			s.requireAnonymousStatuses(t, "/bucket/new", []byte(content), http.StatusForbidden, http.StatusNotFound)
			owner.sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte(content)), nil).requireStatus(t, http.StatusOK)
		}
	}
	requireOrphans()
	_, err = b.CompleteMultipartUpload(b.ctx, completion)
	require.Equal(t, "NoSuchUpload", getErrorCode(err))

	// The same backup can be restored again, and each ACL change works at once.
	for key := range histories {
		require.NoError(t, b.setACL(key, publicACL))
		s.requireObject(t, b, key, true)
	}
	s.server.restoreBackup(t, s.localCluster, backupPath)
	s.server.restartWithFlag(t, "--retention=0s")
	s.server.waitUntilCollected(t)
	for key := range histories {
		s.requireObject(t, b, key, key == "unchanged" || key == "repeated")
		require.NoError(t, b.deleteObject(key))
		s.requireAnonymousStatuses(t, "/bucket/"+key, []byte(key), http.StatusForbidden, http.StatusNotFound)
	}
	output, err = s.server.runServiceCommand("prune", "--min-age=0s")
	require.NoError(t, err, output)
	_, err = s.server.runCommand("purge", "")
	require.Error(t, err)
	s.server.waitUntilCollected(t)
	requireOrphans()
	s.server.purgeOrphans(t)
	waitUntil(t, func(c *assert.CollectT) {
		for _, reference := range s.listObjectReferences(t, c) {
			require.NotNil(c, reference.ExpiresAt, reference.Name)
		}
	})
}

func TestS3RestoredObjectDoesNotDependOnTheReferenceOfAnother(t *testing.T) {
	t.Parallel()
	s := s3Setup{localCluster: startCluster(t, t.TempDir(), append([]string{"--gateways=2"}, smallClusterFlags...)...)}
	s.server = startS3Server(t, s.localCluster, s.Gateways[0].URL, catalogtest.NewSQLiteLocation(t))
	s.byKey, s.byID = newAnonymousS3Client(s.server), newGatewayClient(s.Gateways[0].URL, "")
	key := s.server.createKey(t, s.Token)
	b, drafts := createS3Bucket(t, s.server.url, key, "bucket", "public-read"), createS3Bucket(t, s.server.url, key, "drafts", "")
	for _, name := range []string{"moved", "lost"} {
		require.NoError(t, b.putObject(name, []byte(name)))
	}
	require.NoError(t, drafts.copyObject("moved", b, "moved"))
	backupPath := s.server.writeBackup(t)
	// The second gateway, which the restore uses, has cached the blob as public.
	newGatewayClient(s.Gateways[1].URL, "").sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte("moved")), nil).requireStatus(t, http.StatusOK)
	for _, name := range []string{"moved", "lost"} {
		require.NoError(t, b.deleteObject(name))
	}
	s.server.waitUntilCollected(t)
	s.server.gatewayFlags = []string{"--gateway", s.Gateways[1].URL}
	require.Regexp(t, `drop +\w+ +"bucket/lost"`, s.server.restoreBackup(t, s.localCluster, backupPath))

	// rclone move deletes its source once a listing shows the destination.
	listing, err := b.ListObjectsV2(b.ctx, &s3.ListObjectsV2Input{Bucket: b.name})
	require.NoError(t, err)
	require.Len(t, listing.Contents, 1)
	require.NoError(t, drafts.deleteObject("moved"))
	s.server.waitUntilCollected(t)
	s.requireObject(t, b, "moved", false)
	require.Equal(t, "NoSuchKey", b.getContentID(t, "lost"))
}

func TestS3RestoreDuringChangesOfVisibility(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	for _, key := range []string{"finished", "stalled", "withdrawn", "republished"} {
		require.NoError(t, b.putObject(key, []byte(key)))
	}
	// holdACLChange returns once the change has committed, and its request to the cluster is held.
	holdACLChange := func(key string, acl types.ObjectCannedACL) (finishChange func() error) {
		isHeld, release := s.proxy.holdNextWrite(t, map[types.ObjectCannedACL]string{publicACL: "/references", privateACL: computeID([]byte(key))}[acl])
		result := make(chan error, 1)
		go func() { result <- b.setACL(key, acl) }()
		<-isHeld
		return func() error { release(); return <-result }
	}
	require.NoError(t, b.setACL("withdrawn", publicACL))
	require.NoError(t, b.setACL("republished", publicACL))
	holdACLChange("republished", privateACL)
	s.server.process.stopWithSignal(t, syscall.SIGKILL)
	s.server.startProcess(t)
	require.NoError(t, b.setACL("republished", publicACL))

	finishPublication := holdACLChange("finished", publicACL)
	var isStalling atomic.Bool
	isStalling.Store(true)
	isStalled, resume, lateStatuses := make(chan struct{}, 100), make(chan struct{}), make(chan int, 100)
	s.proxy.setHandler(func(r *http.Request, forward func() int) {
		if !isStalling.Load() || r.Method == http.MethodHead || strings.Contains(r.URL.Path, computeID([]byte("finished"))) {
			forward()
			return
		}
		isStalled <- struct{}{}
		select {
		case <-resume:
			lateStatuses <- forward()
		case <-t.Context().Done():
		}
	})
	for key, acl := range map[string]types.ObjectCannedACL{"stalled": publicACL, "withdrawn": privateACL} {
		s.startSigned(t, http.MethodPut, "/bucket/"+key+"?acl", "X-Amz-Acl", string(acl))
		<-isStalled
	}
	backupPath := s.server.writeBackup(t)
	require.NoError(t, finishPublication())
	s.server.process.stopWithSignal(t, syscall.SIGKILL)
	isStalling.Store(false)
	s.server.restoreBackup(t, s.localCluster, backupPath)
	close(resume)
	require.Equal(t, http.StatusUnauthorized, <-lateStatuses)
	require.Equal(t, http.StatusUnauthorized, <-lateStatuses)
	// The request of this withdrawal never reached the cluster, so the restore has ended the grant.
	s.requireObject(t, b, "withdrawn", false)
	s.requireObject(t, b, "republished", true)
	s.requireObject(t, b, "finished", true)
	for _, key := range []string{"finished", "stalled"} {
		require.NoError(t, b.setACL(key, privateACL))
		s.requireObject(t, b, key, false)
	}
}

func TestS3RestoreSurvivesAFaultyLinkAndRevivesNoDeletedKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	link := startFaultyLink(t, c)
	link.handlesCheckpoints.Store(true)
	s := s3Setup{localCluster: c, byID: newGatewayClient(c.Gateways[0].URL, "")}
	s.server = startS3Server(t, c, link.url, catalogtest.NewSQLiteLocation(t))
	s.byKey = newAnonymousS3Client(s.server)
	deletedKey := s.server.createKey(t, c.Token)
	b := createS3Bucket(t, s.server.url, s.server.createKey(t, c.Token), "bucket", "")
	for _, key := range []string{"deleted", "published"} {
		require.NoError(t, b.putObject(key, []byte(key)))
	}
	require.NoError(t, b.copyObject("copy", b, "deleted"))
	backupPath := s.server.writeBackup(t)
	refuseRequests := func(status int, isRefused func(*http.Request) bool) {
		link.setHandler(func(w http.ResponseWriter, r *http.Request) {
			if isRefused(r) {
				http.Error(w, "no route", status)
				return
			}
			link.gateway.ServeHTTP(w, r)
		})
	}
	var isRecordRefused atomic.Bool
	refuseRequests(http.StatusForbidden, func(r *http.Request) bool {
		return strings.Contains(r.URL.RawQuery, "s3-deleted-key") && !isRecordRefused.Swap(true)
	})
	output, err := s.server.runCommand("key", "delete", deletedKey.AccessKey)
	require.NoError(t, err, output)
	waitUntil(t, func(collect *assert.CollectT) {
		require.Contains(collect, fmt.Sprint(c.listReferences(t, collect)), deletedKey.AccessKey)
	})
	require.True(t, isRecordRefused.Load())
	require.NoError(t, b.deleteObject("deleted"))
	require.NoError(t, b.setACL("published", publicACL))
	s.server.waitUntilCollected(t)

	// The 404 of a proxy proves nothing, so each attempt fails, at a later step than the one before.
	s.server.replaceServiceToken(t, c)
	*s.server = *s.server.copyWithCatalog(t, backupPath)
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodDelete} {
		refuseRequests(http.StatusNotFound, func(r *http.Request) bool { return r.Method == method && r.URL.Path != "/v1/token" })
		output, err = s.server.runServiceCommand("finish-restore")
		require.Error(t, err, output)
		require.Contains(t, output, "404", method)
	}
	link.setHandler(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	s.server.gatewayFlags = []string{"--gateway", link.url + "," + c.Gateways[0].URL}
	output, err = s.server.runServiceCommand("finish-restore")
	require.NoError(t, err, output)

	// A restored catalog serves reads while the cluster refuses writes and certificates.
	refuseRequests(http.StatusServiceUnavailable, func(r *http.Request) bool {
		return r.Method != http.MethodGet || strings.HasSuffix(r.URL.Path, "/certificate")
	})
	s.server.gatewayFlags = []string{"--gateway", link.url}
	s.server.startProcess(t)
	s.requireObject(t, b, "published", false)
	require.Equal(t, "InvalidAccessKeyId", newS3Bucket(t, s.server.url, deletedKey, "bucket").getContentID(t, "published"))
	link.setHandler(link.gateway.ServeHTTP)
	require.NoError(t, b.deleteObject("copy"))
	s.server.waitUntilCollected(t)
	s.requireObject(t, b, "deleted", false)
}

func TestS3RestoresABackupOfTheEarlierRelease(t *testing.T) {
	t.Parallel()
	old := startLegacyS3Setup(t, catalogtest.NewSQLiteLocation(t), "--deletion-delay=0s")
	b := createS3Bucket(t, old.server.url, old.alice, "bucket", "public-read")
	isPublic := map[string]bool{
		"public": true, "withdrawn-before-upgrade": true, "withdrawn-after-upgrade": true, "deleted-after-upgrade": true,
		"private": false, "published-before-upgrade": false, "published-after-upgrade": false,
	}
	for key := range isPublic {
		require.NoError(t, b.putObject(key, []byte(key)))
		if !isPublic[key] {
			require.NoError(t, b.setACL(key, privateACL))
		}
	}
	backupPath := old.server.writeBackup(t)
	require.NoError(t, b.setACL("withdrawn-before-upgrade", privateACL))
	require.NoError(t, b.setACL("published-before-upgrade", publicACL))
	old.server.process.stopWithSignal(t, syscall.SIGTERM)
	s := old.startUpgradedServer(t, "--retention=1h")
	s.server.waitUntilMigrated(t)
	b = newS3Bucket(t, s.server.url, s.alice, "bucket")
	require.NoError(t, b.setACL("withdrawn-after-upgrade", privateACL))
	require.NoError(t, b.setACL("published-after-upgrade", publicACL))
	require.NoError(t, b.deleteObject("deleted-after-upgrade"))
	waitUntil(t, func(c *assert.CollectT) {
		old.byID.sendRequest(c, http.MethodGet, "/v1/blobs/"+computeID([]byte("withdrawn-before-upgrade")), nil).requireStatus(c, http.StatusNotFound)
	})

	output, err := s.server.copyWithCatalog(t, backupPath).runServiceCommand("finish-restore")
	require.Error(t, err)
	require.Contains(t, output, s.server.tokenName)
	s.server.restoreBackup(t, s.localCluster, backupPath)
	s.server.waitUntilMigrated(t)
	s.server.restartWithFlag(t, "--retention=0s")
	s.server.purgeOrphans(t)
	for key := range isPublic {
		s.requireObject(t, b, key, key == "public")
	}
	waitUntil(t, func(c *assert.CollectT) { require.Len(c, s.listObjectReferences(t, c), len(isPublic)+1) })
}
