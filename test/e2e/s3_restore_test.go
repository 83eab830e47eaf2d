package e2e_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// writeBackup returns a function that restarts the server on a new copy of the backup.
func (s *s3Server) writeBackup(t *testing.T) (restoreBackup func()) {
	path := filepath.Join(t.TempDir(), "backup.db")
	output, err := s.runCommand("backup", path)
	require.NoError(t, err, output)
	return func() {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		copyPath := filepath.Join(t.TempDir(), "catalog.db")
		require.NoError(t, os.WriteFile(copyPath, content, 0o600))
		s.process.stopWithSignal(t, syscall.SIGTERM)
		s.catalogFlags[len(s.catalogFlags)-1] = copyPath
		s.startProcess(t)
	}
}

func TestS3RestoreRevivesNoDeletedKey(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	kept, _ := s.createBucketWithObject(t, "bucket")
	deletedKey := s.server.createKey(t, s.createToken(t, "alice-2", "--owner=alice", "--allow-delete"))
	restoreBackup := s.server.writeBackup(t)
	output, err := s.server.runCommand("key", "delete", deletedKey.AccessKey)
	require.NoError(t, err, output)
	if strings.Contains(output, "warning") {
		waitUntil(t, func(c *assert.CollectT) { require.Len(c, s.listReferences(t, c), 2, "the object and the key's record") })
	}
	restoreBackup()
	require.Equal(t, "InvalidAccessKeyId", newS3Bucket(t, s.server.url, deletedKey, "bucket").getContentID(t, "key"))
	require.Equal(t, computeID([]byte("bucket")), kept.getContentID(t, "key"))
	output, err = s.server.runCommand("key", "list")
	require.NoError(t, err, output)
	require.NotContains(t, output, deletedKey.AccessKey)
}

func TestS3ChangesTheACLOfAnObjectWhoseACLChangedAfterTheBackup(t *testing.T) {
	t.Parallel()
	const public, private = types.ObjectCannedACLPublicRead, types.ObjectCannedACLPrivate
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	// Each history has the ACL in the backup, and then the later ones.
	histories := map[string][]types.ObjectCannedACL{
		"withdrawn": {public, private}, "published": {private, public}, "republished": {public, private, public},
	}
	for key, history := range histories {
		require.NoError(t, b.putObject(key, []byte(key)))
		require.NoError(t, b.setACL(key, history[0]))
	}
	restoreBackup := s.server.writeBackup(t)
	for key, history := range histories {
		for _, acl := range history[1:] {
			require.NoError(t, b.setACL(key, acl))
		}
	}
	s.server.waitUntilCollected(t)
	restoreBackup()

	assert.Equal(t, computeID([]byte("withdrawn")), b.getContentID(t, "withdrawn"))
	s.requireAnonymousStatuses(t, "/bucket/withdrawn", []byte("withdrawn"), http.StatusGone, http.StatusNotFound)
	for key, acl := range map[string]types.ObjectCannedACL{"withdrawn": public, "published": private, "republished": private} {
		require.NoError(t, b.setACL(key, acl))
	}
	s.server.waitUntilCollected(t)
	s.requireAnonymousStatuses(t, "/bucket/withdrawn", []byte("withdrawn"), http.StatusOK, http.StatusOK)
	for _, key := range []string{"published", "republished"} {
		s.requireAnonymousStatuses(t, "/bucket/"+key, []byte(key), http.StatusForbidden, http.StatusNotFound)
		require.Equal(t, computeID([]byte(key)), b.getContentID(t, key))
	}
	waitUntil(t, func(c *assert.CollectT) { require.Len(c, s.listReferences(t, c), len(histories)) })
}

func TestS3DeletesAnObjectThatWasPublishedAfterTheBackup(t *testing.T) {
	t.Parallel()
	const public, private = types.ObjectCannedACLPublicRead, types.ObjectCannedACLPrivate
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	require.NoError(t, b.putObject("replaced", []byte("replaced")))
	require.NoError(t, b.putObject("kept", []byte("kept")))
	restoreBackup := s.server.writeBackup(t)
	for _, acl := range []types.ObjectCannedACL{public, private, public} {
		require.NoError(t, b.setACL("replaced", acl))
	}
	s.server.waitUntilCollected(t)
	require.NoError(t, b.setACL("key", public))
	restoreBackup()
	require.NoError(t, b.deleteObject("key"))
	require.NoError(t, b.putObject("replaced", []byte("next")))
	require.NoError(t, b.setACL("kept", public))
	s.server.waitUntilCollected(t)
	s.requireAnonymousStatuses(t, "/bucket/key", []byte("bucket"), http.StatusForbidden, http.StatusNotFound)
	s.requireAnonymousStatuses(t, "/bucket/replaced", []byte("replaced"), http.StatusForbidden, http.StatusNotFound)
	s.requireAnonymousStatuses(t, "/bucket/kept", []byte("kept"), http.StatusOK, http.StatusOK)
}

func TestS3RestoredObjectDoesNotDependOnTheReferenceOfAnother(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	drafts := createS3Bucket(t, s.server.url, s.alice, "drafts", "")
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	sharedNames := []string{"private", "public"}
	for _, name := range sharedNames {
		require.NoError(t, drafts.putObject(name, []byte(name)))
		require.NoError(t, b.putObject(name, []byte(name)))
	}
	require.NoError(t, drafts.setACL("public", "public-read"))
	require.NoError(t, b.putObject("lost", []byte("lost")))
	restoreBackup := s.server.writeBackup(t)
	for _, name := range append(sharedNames, "lost") {
		require.NoError(t, b.deleteObject(name))
	}
	s.server.waitUntilCollected(t)
	restoreBackup()
	assert.Eventually(t, func() bool { return strings.Contains(s.server.process.getOutput(), "checked all restored objects") },
		testTimeout, 50*time.Millisecond)
	for _, name := range sharedNames {
		require.NoError(t, drafts.deleteObject(name))
		s.server.waitUntilCollected(t)
		require.Equal(t, computeID([]byte(name)), b.getContentID(t, name))
	}
	require.Equal(t, "BlobDeleted", b.getContentID(t, "lost"))
	s.requireAnonymousStatuses(t, "/bucket/private", []byte("private"), http.StatusForbidden, http.StatusNotFound)
	s.requireAnonymousStatuses(t, "/bucket/public", []byte("public"), http.StatusOK, http.StatusOK)
}

func TestS3RepeatsAnInterruptedRepairOfARestoredObject(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	require.NoError(t, b.copyObject("copy", b, "key"))
	restoreBackup := s.server.writeBackup(t)
	require.NoError(t, b.deleteObject("key"))
	s.server.waitUntilCollected(t)
	isHeld, _ := s.proxy.holdNextWrite(t, "/extend")
	restoreBackup()
	<-isHeld
	s.server.process.stopWithSignal(t, syscall.SIGKILL)
	s.server.startProcess(t)
	waitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, s.server.process.getOutput(), "checked all restored objects")
	})
	require.Contains(t, s.server.process.getOutput(), "restored reference")
	require.NoError(t, b.deleteObject("copy"))
	waitUntil(t, func(c *assert.CollectT) {
		permanent := slices.DeleteFunc(s.listReferences(t, c), func(r listedReference) bool { return r.ExpiresAt != nil })
		require.Len(c, permanent, 1)
		require.Regexp(c, `^s3/\w+/\d+$`, permanent[0].Name)
	})
	require.Equal(t, computeID([]byte("bucket")), b.getContentID(t, "key"))
}

func TestS3RestoreCheckKeepsAnAcknowledgedACLChange(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	startPublication := func(b s3Bucket) (finishPublication func() error) {
		isHeld, release := s.proxy.holdNextWrite(t, "/extend")
		result := make(chan error, 1)
		go func() { result <- b.setACL("key", types.ObjectCannedACLPublicRead) }()
		<-isHeld
		return func() error { release(); return <-result }
	}
	overlapping, _ := s.createBucketWithObject(t, "overlapping")
	repeated, _ := s.createBucketWithObject(t, "repeated")
	finishOverlapping := startPublication(overlapping)
	restoreBackup := s.server.writeBackup(t)
	require.NoError(t, finishOverlapping())
	finishFirst, finishSecond := startPublication(repeated), startPublication(repeated)
	require.NoError(t, finishFirst())
	require.Equal(t, "OperationAborted", getErrorCode(finishSecond()))
	s.server.waitUntilCollected(t)
	restoreBackup()
	waitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, s.server.process.getOutput(), "checked all restored objects")
	})
	s.server.waitUntilCollected(t)
	for _, name := range []string{"overlapping", "repeated"} {
		t.Run(name, func(t *testing.T) {
			s.requireAnonymousStatuses(t, "/"+name+"/key", []byte(name), http.StatusForbidden, http.StatusOK)
		})
	}
}

// createBucketThatBlocksTheRestoreCheck returns the bucket of createBucketWithObject, and the function that refuses the
// repair of the objects before "key". It must be called between the backup and the restore.
func (s s3Setup) createBucketThatBlocksTheRestoreCheck(t *testing.T) (b s3Bucket, blockCheck func(writeDelay time.Duration)) {
	const blockerCount = 16
	b, _ = s.createBucketWithObject(t, "bucket")
	for index := range blockerCount + 1 {
		require.NoError(t, b.putObject(fmt.Sprint("blocker-", index), []byte("blocker")))
	}
	return b, func(writeDelay time.Duration) {
		for index := range blockerCount {
			require.NoError(t, b.deleteObject(fmt.Sprint("blocker-", index)))
		}
		s.server.waitUntilCollected(t)
		s.proxy.setHandler(func(r *http.Request, forward func() int) {
			if strings.Contains(r.URL.Path, computeID([]byte("blocker"))) {
				return
			} else if strings.HasSuffix(r.URL.Path, "/references") {
				time.Sleep(writeDelay)
			}
			forward()
		})
	}
}

func TestS3RestoredObjectOutlivesACopyThatIsDeletedBeforeItsCheck(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, blockCheck := s.createBucketThatBlocksTheRestoreCheck(t)
	require.NoError(t, b.copyObject("copy", b, "key"))
	restoreBackup := s.server.writeBackup(t)
	require.NoError(t, b.deleteObject("key"))
	blockCheck(0)
	restoreBackup()
	connection := s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, http.MethodGet, "/bucket/blocker-0", "")))
	assert.Equal(t, http.StatusServiceUnavailable, receiveResponse(t, connection).status, "an object whose repair fails")
	expected := computeID([]byte("bucket"))
	require.Equal(t, expected, b.getContentID(t, "key"))
	require.NoError(t, b.deleteObject("copy"))
	s.server.waitUntilCollected(t)
	require.NotContains(t, s.server.process.getOutput(), "checked a restored bucket")
	s.proxy.setHandler(nil)
	waitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, s.server.process.getOutput(), "checked all restored objects")
	})
	require.Equal(t, expected, b.getContentID(t, "key"))
}

func TestS3WithdrawalBeforeTheRestoreCheckKeepsAnObjectThatWasPublishedDuringTheBackup(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, blockCheck := s.createBucketThatBlocksTheRestoreCheck(t)
	isHeld, release := s.proxy.holdNextWrite(t, "/extend")
	result := make(chan error, 1)
	go func() { result <- b.setACL("key", types.ObjectCannedACLPublicRead) }()
	<-isHeld
	restoreBackup := s.server.writeBackup(t)
	release()
	require.NoError(t, <-result)
	blockCheck(3 * time.Second) // The collector runs every second.
	restoreBackup()
	err := b.setACL("key", privateACL)
	for attempt := 0; attempt < 10 && getErrorCode(err) == "ServiceUnavailable"; attempt++ {
		err = b.setACL("key", privateACL)
	}
	require.NoError(t, err)
	s.waitUntilPrivateByID(t, "bucket")
	require.Equal(t, computeID([]byte("bucket")), b.getContentID(t, "key"))
}

func (s *s3Server) restartWithDeletionDelay(t *testing.T) {
	s.restartWithFlag(t, "--deletion-delay=15s")
}

func (s *s3Server) restartWithFlag(t *testing.T, flag string) {
	s.process.stopWithSignal(t, syscall.SIGTERM)
	s.serveFlags = append(s.serveFlags, flag)
	s.startProcess(t)
}

func TestS3RestoreKeepsAQueuedWithdrawal(t *testing.T) {
	t.Parallel()
	const public, private = types.ObjectCannedACLPublicRead, types.ObjectCannedACLPrivate
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	// Each history has the ACL in the backup, and then those whose deletions are queued at the restore.
	histories := map[string][]types.ObjectCannedACL{
		"withdrawn": {public, private}, "republished": {public, private, public}, "unchanged": {public},
		"briefly-public": {private, public, private}, "published-earlier": {private, private},
	}
	for key, history := range histories {
		require.NoError(t, b.putObject(key, []byte(key)))
		require.NoError(t, b.setACL(key, history[0]))
	}
	restoreBackup := s.server.writeBackup(t)
	require.NoError(t, b.setACL("published-earlier", public))
	s.server.waitUntilCollected(t)
	s.server.restartWithDeletionDelay(t)
	for key, history := range histories {
		for _, acl := range history[1:] {
			require.NoError(t, b.setACL(key, acl))
		}
	}
	restoreBackup()
	for _, key := range []string{"withdrawn", "briefly-public", "published-earlier"} {
		s.waitUntilPrivateByID(t, key)
		s.requireAnonymousStatuses(t, "/bucket/"+key, []byte(key), http.StatusForbidden, http.StatusNotFound)
	}
	s.server.waitUntilCollected(t)
	for _, key := range []string{"republished", "unchanged"} {
		s.requireAnonymousStatuses(t, "/bucket/"+key, []byte(key), http.StatusOK, http.StatusOK)
	}
	for key := range histories {
		require.Equal(t, computeID([]byte(key)), b.getContentID(t, key))
	}
}

func TestS3RestoreRevivesNoDeletedKeyAfterTheRefusalsOfAProxy(t *testing.T) {
	t.Parallel()
	for name, refusal := range map[string]struct {
		method string
		status int
	}{"record": {http.MethodPut, http.StatusForbidden}, "lookup": {http.MethodGet, http.StatusNotFound}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, t.TempDir(), smallClusterFlags...)
			link := startFaultyLink(t, c)
			server := startS3Server(t, link.url, catalogtest.NewSQLiteLocation(t))
			key := server.createKey(t, c.Token)
			restoreBackup := server.writeBackup(t)
			var isRefused, isRecorded atomic.Bool
			link.setHandler(func(w http.ResponseWriter, r *http.Request) {
				isAboutRecord := strings.Contains(r.URL.RawQuery, "s3-deleted-key")
				if isAboutRecord && r.Method == refusal.method && !isRefused.Swap(true) {
					http.Error(w, "no route", refusal.status)
					return
				}
				link.gateway.ServeHTTP(w, r)
				if isAboutRecord && r.Method == http.MethodPut {
					isRecorded.Store(true)
				}
			})
			output, err := server.runCommand("key", "delete", key.AccessKey)
			require.NoError(t, err, output)
			waitUntil(t, func(c *assert.CollectT) { require.True(c, isRecorded.Load(), "the cluster has the record") })
			restoreBackup()
			require.Equal(t, "InvalidAccessKeyId", newS3Bucket(t, server.url, key, "bucket").getContentID(t, "key"))
			require.True(t, isRefused.Load())
		})
	}
}
