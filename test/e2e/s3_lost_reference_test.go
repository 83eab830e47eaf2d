package e2e_test

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
	refuseMethod := func(method string) {
		link.setHandler(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == method || r.Method == http.MethodDelete {
				w.WriteHeader(http.StatusInternalServerError)
				return
			}
			link.gateway.ServeHTTP(w, r)
		})
	}
	publishAfterFailures := func(b s3Bucket, failureCount int) {
		refuseMethod(http.MethodPost)
		for range failureCount {
			require.Equal(t, "ServiceUnavailable", getErrorCode(b.setACL("key", publicACL)))
		}
		refuseMethod(http.MethodDelete)
		require.NoError(t, b.setACL("key", publicACL))
	}
	// The collector deletes the references of these failures, but not the replaced one.
	publishAfterFailures(withdrawn, 20)
	link.setHandler(link.gateway.ServeHTTP)
	waitUntil(t, func(c *assert.CollectT) {
		metrics := newGatewayClient(s.server.metricsURL, "").sendRequest(c, http.MethodGet, "/metrics", nil).body
		require.Contains(c, string(metrics), "\ngimbal_s3_unused_references 1\n")
	})
	publishAfterFailures(deleted, 3)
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
