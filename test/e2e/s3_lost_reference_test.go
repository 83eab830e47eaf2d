package e2e_test

import (
	"net/http"
	"path"
	"slices"
	"strconv"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

const publicACL, privateACL = types.ObjectCannedACLPublicRead, types.ObjectCannedACLPrivate

func TestS3WithdrawsAnObjectThatWasBeingPublishedDuringTheBackup(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	withdrawn, _ := s.createBucketWithObject(t, "withdrawn")
	deleted, _ := s.createBucketWithObject(t, "deleted")
	results := make(chan error)
	var releases []func()
	for _, b := range []s3Bucket{withdrawn, deleted} {
		isHeld, release := s.proxy.holdNextWrite(t, "/extend")
		go func() { results <- b.setACL("key", publicACL) }()
		<-isHeld
		releases = append(releases, release)
	}
	restoreBackup := s.server.writeBackup(t)
	// The replaced references stay live, as they do within --deletion-delay.
	s.proxy.setHandler(func(r *http.Request, forward func() int) {
		if r.Method != http.MethodDelete {
			forward()
		}
	})
	for _, release := range releases {
		release()
		require.NoError(t, <-results)
	}
	restoreBackup()
	s.proxy.setHandler(nil)
	require.NoError(t, withdrawn.setACL("key", privateACL))
	require.NoError(t, deleted.deleteObject("key"))
	s.waitUntilPrivateByID(t, "withdrawn")
	s.waitUntilPrivateByID(t, "deleted")
	require.Equal(t, computeID([]byte("withdrawn")), withdrawn.getContentID(t, "key"))
}

func TestS3RepairsAnACLAfterSeveralRestoresOfOneBackup(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	withdrawn, _ := s.createBucketWithObject(t, "withdrawn")
	deleted, _ := s.createBucketWithObject(t, "deleted")
	restoreBackup := s.server.writeBackup(t)
	for range 4 {
		require.NoError(t, withdrawn.setACL("key", publicACL))
		require.NoError(t, deleted.setACL("key", publicACL))
		s.server.waitUntilCollected(t)
		restoreBackup()
	}
	require.NoError(t, withdrawn.setACL("key", privateACL))
	require.NoError(t, deleted.deleteObject("key"))
	s.waitUntilPrivateByID(t, "withdrawn")
	s.waitUntilPrivateByID(t, "deleted")
	require.Equal(t, computeID([]byte("withdrawn")), withdrawn.getContentID(t, "key"))
}

// checkRepairAfterBlockedChanges withdraws a blocked object changeCount times after a backup, and then publishes it.
func checkRepairAfterBlockedChanges(t *testing.T, isRestored bool, changeCount int) {
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	id := computeID([]byte("bucket"))
	if isRestored {
		s.server.writeBackup(t)()
	}
	restoreBackup := s.server.writeBackup(t)
	s.runOperatorCommand(t, "block", id)
	waitUntil(t, func(c *assert.CollectT) { require.Equal(c, "BlobBlocked", b.getContentID(c, "key")) })
	for range changeCount {
		require.NoError(t, b.setACL("key", privateACL))
	}
	s.runOperatorCommand(t, "unblock", id)
	waitUntil(t, func(c *assert.CollectT) { require.Equal(c, id, b.getContentID(c, "key")) })
	require.NoError(t, b.setACL("key", publicACL))
	s.server.waitUntilCollected(t)
	restoreBackup()
	require.NoError(t, b.deleteObject("key"))
	s.server.waitUntilCollected(t)
	s.byID.sendRequest(t, http.MethodGet, "/v1/blobs/"+id, nil).requireStatus(t, http.StatusNotFound)
}

func TestS3RepairsAnACLThatChangedWhileItsBlobWasBlocked(t *testing.T) {
	t.Parallel()
	checkRepairAfterBlockedChanges(t, false, 3)
}

func TestS3RepairsAnACLThatChangedOnceInARestoredCatalogWhileItsBlobWasBlocked(t *testing.T) {
	t.Parallel()
	checkRepairAfterBlockedChanges(t, true, 1)
}

func TestS3RepairsAnACLThatChangedTwiceInARestoredCatalogWhileItsBlobWasBlocked(t *testing.T) {
	t.Parallel()
	checkRepairAfterBlockedChanges(t, true, 2)
}

func TestS3RepairsManyACLChangesWhileTheBlobIsBlocked(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	withdrawn, _ := s.createBucketWithObject(t, "withdrawn")
	deleted, _ := s.createBucketWithObject(t, "deleted")
	restoreBackup := s.server.writeBackup(t)
	for _, b := range []s3Bucket{withdrawn, deleted} {
		for i := range 131 {
			require.NoError(t, b.setACL("key", []types.ObjectCannedACL{publicACL, privateACL}[i%2]))
		}
		s.runOperatorCommand(t, "block", computeID([]byte(*b.name)))
		waitUntil(t, func(c *assert.CollectT) { require.Equal(c, "BlobBlocked", b.getContentID(c, "key")) })
	}
	s.server.waitUntilCollected(t)
	restoreBackup()
	require.NoError(t, withdrawn.setACL("key", privateACL))
	require.NoError(t, deleted.deleteObject("key"))
	s.server.waitUntilCollected(t)
	for _, name := range []string{"withdrawn", "deleted"} {
		s.runOperatorCommand(t, "unblock", computeID([]byte(name)))
		s.waitUntilPrivateByID(t, name)
	}
	require.Equal(t, computeID([]byte("withdrawn")), withdrawn.getContentID(t, "key"))
}

// publishAfterFailures publishes the object "key" after failureCount attempts that add no reference. It leaves a handler
// that refuses the deletion of every reference but a marker.
func (l *faultyLink) publishAfterFailures(t *testing.T, b s3Bucket, failureCount int) {
	refuseMethod := func(method string) {
		l.setHandler(func(w http.ResponseWriter, r *http.Request) {
			number, err := strconv.Atoi(path.Base(r.URL.Query().Get("reference")))
			isMarker := err == nil && number%catalog.MarkerInterval == 0
			if r.Method == method || r.Method == http.MethodDelete && !isMarker {
				w.WriteHeader(http.StatusInternalServerError)
				return
			}
			l.gateway.ServeHTTP(w, r)
		})
	}
	refuseMethod(http.MethodPost)
	for range failureCount {
		require.Equal(t, "ServiceUnavailable", getErrorCode(b.setACL("key", publicACL)))
	}
	refuseMethod("")
	require.NoError(t, b.setACL("key", publicACL))
}

func TestS3RepairsAPublicationThatFollowedAFailedOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	link := startFaultyLink(t, c)
	s := s3Setup{localCluster: c, byID: newGatewayClient(c.Gateways[0].URL, "")}
	s.server = startS3Server(t, link.url, catalogtest.NewSQLiteLocation(t), "--deletion-delay=1h")
	s.alice = s.server.createKey(t, c.Token)
	withdrawn, _ := s.createBucketWithObject(t, "withdrawn")
	deleted, _ := s.createBucketWithObject(t, "deleted")
	restoreBackup := s.server.writeBackup(t)
	// The collector deletes the references of these failures, but not the replaced one.
	link.publishAfterFailures(t, withdrawn, 20)
	link.setHandler(link.gateway.ServeHTTP)
	waitUntil(t, func(c *assert.CollectT) {
		metrics := newGatewayClient(s.server.metricsURL, "").sendRequest(c, http.MethodGet, "/metrics", nil).body
		require.Contains(c, string(metrics), "\ngimbal_s3_unused_references 1\n")
	})
	link.publishAfterFailures(t, deleted, 3)
	s.server.serveFlags = append(s.server.serveFlags, "--deletion-delay=1s")
	restoreBackup()
	link.setHandler(link.gateway.ServeHTTP)
	require.NoError(t, withdrawn.setACL("key", privateACL))
	require.NoError(t, deleted.deleteObject("key"))
	s.waitUntilPrivateByID(t, "withdrawn")
	s.waitUntilPrivateByID(t, "deleted")
}

func TestS3RefusesAnACLChangeThatALaterOneHasOvertaken(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	isHeld, release := s.proxy.holdNextWrite(t, "/references")
	result := make(chan error)
	go func() { result <- b.setACL("key", publicACL) }()
	<-isHeld
	// The deletion of the skipped reference stays queued.
	s.proxy.setHandler(func(r *http.Request, forward func() int) {
		if r.Method != http.MethodDelete {
			forward()
		}
	})
	require.NoError(t, b.setACL("key", publicACL))
	release()
	require.Equal(t, "OperationAborted", getErrorCode(<-result))
}

func TestS3RepairsAPublicationThatFollowedManyFailuresWithoutTheCollector(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	link := startFaultyLink(t, c)
	s := s3Setup{localCluster: c, byID: newGatewayClient(c.Gateways[0].URL, "")}
	s.server = startS3Server(t, link.url, catalogtest.NewSQLiteLocation(t), "--deletion-delay=0s")
	s.alice = s.server.createKey(t, c.Token)
	withdrawn, _ := s.createBucketWithObject(t, "withdrawn")
	deleted, _ := s.createBucketWithObject(t, "deleted")
	restoreBackup := s.server.writeBackup(t)
	link.publishAfterFailures(t, withdrawn, 16)
	link.publishAfterFailures(t, deleted, 150)
	restoreBackup()
	link.setHandler(link.gateway.ServeHTTP)
	require.NoError(t, withdrawn.setACL("key", privateACL))
	require.NoError(t, deleted.deleteObject("key"))
	s.waitUntilPrivateByID(t, "withdrawn")
	s.waitUntilPrivateByID(t, "deleted")
}

func TestS3RestoreKeepsTheListedReferenceOfASelfCopy(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	s.alice = s.server.createKey(t, s.Token)
	b, _ := s.createBucketWithObject(t, "bucket")
	restoreBackup := s.server.writeBackup(t)
	s.sendSigned(t, http.MethodPut, "/bucket/key", "", "X-Amz-Copy-Source", "bucket/key",
		"X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Acl", "public-read").requireStatus(t, http.StatusOK)
	s.server.waitUntilCollected(t)
	restoreBackup()
	require.NoError(t, b.setACL("key", privateACL))
	s.server.waitUntilCollected(t)
	s.requireAnonymousStatuses(t, "/bucket/key", []byte("bucket"), http.StatusForbidden, http.StatusOK)
	var public []listedReference
	waitUntil(t, func(c *assert.CollectT) {
		public = slices.DeleteFunc(s.listReferences(t, c), func(r listedReference) bool { return r.Visibility != "public" })
		require.Len(c, public, 1)
	})
	requireSuccess(t, "", "delete", public[0].BlobID, "--reference", public[0].Name, "--dir", s.directory)
	s.waitUntilPrivateByID(t, "bucket")
	require.Equal(t, computeID([]byte("bucket")), b.getContentID(t, "key"))
}
