package e2e_test

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// holdContentCertificateRequests counts those requests, and delays them until release is called.
func (l *faultyLink) holdContentCertificateRequests() (requestCount *atomic.Int32, release func()) {
	requestCount, isReleased := new(atomic.Int32), make(chan struct{})
	l.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if isContentCertificateRequest(r) {
			requestCount.Add(1)
			<-isReleased
		}
		l.gateway.ServeHTTP(w, r)
	})
	return requestCount, sync.OnceFunc(func() { close(isReleased) })
}

func (b s3Bucket) replaceWithPrivateObject(t *testing.T, key string) {
	_, err := b.PutObject(b.ctx, &s3.PutObjectInput{Bucket: b.name, Key: &key, Body: strings.NewReader("next"), ACL: privateACL})
	require.NoError(t, err)
}

func TestS3StalledPublicationOfAPrivateObjectFailsAfterAWithdrawal(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 292)
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	isHeld, release := s.proxy.holdNextWrite(t, "/references")
	result := make(chan error, 1)
	go func() { result <- b.setACL("key", types.ObjectCannedACLPublicRead) }()
	<-isHeld
	require.NoError(t, b.setACL("key", privateACL))
	release()
	err := <-result
	s.byKey.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusForbidden)
	require.Equal(t, "OperationAborted", getErrorCode(err))
}

func TestS3PublicationThatStallsInTheRestoreCheckKeepsAReplacementPrivate(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 293)
	link, server, b := startS3BehindLink(t, []byte("content"), false)
	restoreBackup := server.writeBackup(t)
	requestCount, release := link.holdContentCertificateRequests()
	defer release()
	restoreBackup()
	// The first request belongs to the check in the background, and the second to the publication.
	waitUntil(t, func(c *assert.CollectT) { require.Positive(c, requestCount.Load()) })
	result := make(chan error, 1)
	go func() { result <- b.setACL("key", types.ObjectCannedACLPublicRead) }()
	waitUntil(t, func(c *assert.CollectT) { require.Greater(c, requestCount.Load(), int32(1)) })
	b.replaceWithPrivateObject(t, "key")
	release()
	err := <-result
	newAnonymousS3Client(server).sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusForbidden)
	require.Equal(t, "OperationAborted", getErrorCode(err))
}

func TestS3PublicationThatFailsBeforeItsAllocationIsNotRetryableAfterAReplacement(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 294)
	link, _, b := startS3BehindLink(t, []byte("content"), false)
	require.NoError(t, b.setACL("key", privateACL))
	var requestCount atomic.Int32
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if isContentCertificateRequest(r) {
			requestCount.Add(1)
			writeUnavailable(w)
			return
		}
		link.gateway.ServeHTTP(w, r)
	})
	result := make(chan error, 1)
	go func() { result <- b.setACL("key", types.ObjectCannedACLPublicRead) }()
	waitUntil(t, func(c *assert.CollectT) { require.Positive(c, requestCount.Load()) })
	b.replaceWithPrivateObject(t, "key")
	require.Equal(t, "OperationAborted", getErrorCode(<-result))
}

func TestS3WithdrawalWaitsForARepairThroughTheFallbackGateway(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 4016)
	link, server, b := startS3BehindLink(t, []byte("content"), true)
	server.restartWithFlag(t, "--deletion-delay=0s")
	require.NoError(t, b.copyObject("copy", b, "key"))
	restoreBackup := server.writeBackup(t)
	require.NoError(t, b.deleteObject("key"))
	server.waitUntilCollected(t)
	link.ignoreContentCertificateRequests()
	restoreBackup()
	require.NoError(t, b.setACL("key", privateACL))
	newAnonymousS3Client(server).sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusForbidden)
}

func TestS3PublicationSucceedsWhileTheRestoreCheckRepeatsAnEarlierWithdrawal(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 4017)
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	require.NoError(t, b.putObject("key", []byte("content")))
	restoreBackup := s.server.writeBackup(t)
	s.server.restartWithFlag(t, "--deletion-delay=1h")
	require.NoError(t, b.setACL("key", privateACL))
	isCheckHeld, releaseCheck := s.proxy.holdNextWrite(t, "/extend")
	restoreBackup()
	<-isCheckHeld
	isRequestHeld, releaseRequest := s.proxy.holdNextWrite(t, "/extend")
	result := make(chan error, 1)
	go func() { result <- b.setACL("key", types.ObjectCannedACLPublicRead) }()
	<-isRequestHeld
	s.server.waitForLogLine(t, "repeated withdrawal", releaseCheck)
	releaseRequest()
	require.NoError(t, <-result)
	s.byKey.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusOK)
}
