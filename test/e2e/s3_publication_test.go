package e2e_test

import (
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// waitUntilPrivateByID ends before the default --commit-timeout, and before the minute for which a batch is claimed.
func (s s3Setup) waitUntilPrivateByID(t *testing.T, content string) {
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		s.byID.sendRequest(c, http.MethodGet, "/v1/blobs/"+computeID([]byte(content)), nil).requireStatus(c, http.StatusNotFound)
	}, 45*time.Second, 50*time.Millisecond)
}

// killDuringPublication kills the server after it has published the reference of the private object /bucket/key.
func (s s3Setup) killDuringPublication(t *testing.T) {
	s.createBucketWithObject(t, "bucket")
	isHeld, _ := s.proxy.holdNextWrite(t, "/extend")
	s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, http.MethodPut, "/bucket/key?acl", "", "X-Amz-Acl", "public-read")))
	<-isHeld
	s.server.process.stopWithSignal(t, syscall.SIGKILL)
}

func TestS3KilledPublicationLeavesAPrivateObjectPrivateByID(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	s.killDuringPublication(t)
	s.server.startProcess(t)
	s.byKey.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusForbidden)
	s.waitUntilPrivateByID(t, "bucket")
}

func TestS3PublicationOutlastsItsFirstLease(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	isHeld, release := s.proxy.holdNextWrite(t, "/extend")
	// The handler also holds the attempts that follow a timeout.
	isReleased, result := make(chan struct{}), make(chan error, 1)
	go func() { result <- b.setACL("key", types.ObjectCannedACLPublicRead) }()
	<-isHeld
	s.proxy.setHandler(func(r *http.Request, forward func() int) {
		if strings.HasSuffix(r.URL.Path, "/extend") {
			<-isReleased
		}
		forward()
	})
	time.Sleep(catalog.PublicationLeaseDuration + 3*time.Second)
	close(isReleased)
	release()
	require.NoError(t, <-result)
	s.server.waitUntilCollected(t)
	s.byKey.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusOK)
}

func TestS3PublicationWithAnExpiredLeaseIsRetryableUnlessItsObjectChanged(t *testing.T) {
	t.Parallel()
	s := startPostgresSetup(t)
	other := startS3Server(t, s.Gateways[0].URL, s.location)
	expectedStatuses := map[string]int{
		"unchanged": http.StatusServiceUnavailable, "withdrawn": http.StatusConflict, "replaced": http.StatusConflict,
	}
	for name := range expectedStatuses {
		s.createBucketWithObject(t, name)
	}
	var heldCount atomic.Int32
	isReleased := make(chan struct{})
	release := sync.OnceFunc(func() { close(isReleased) })
	defer release()
	s.proxy.setHandler(func(r *http.Request, forward func() int) {
		if strings.HasSuffix(r.URL.Path, "/extend") {
			heldCount.Add(1)
			<-isReleased
		}
		forward()
	})
	connections := map[string]net.Conn{}
	for name := range expectedStatuses {
		request := s.signRequest(t, http.MethodPut, "/"+name+"/key?acl", "", "X-Amz-Acl", "public-read")
		connections[name] = s.server.sendBytes(t, encodeRequest(t, request))
	}
	waitUntil(t, func(c *assert.CollectT) { require.GreaterOrEqual(c, int(heldCount.Load()), len(expectedStatuses)) })
	require.NoError(t, s.server.process.command.Process.Signal(syscall.SIGSTOP))
	defer s.server.process.command.Process.Signal(syscall.SIGCONT) //nolint:errcheck // This only follows a failure.
	other.waitUntilCollected(t)
	require.NoError(t, newS3Bucket(t, other.url, s.alice, "withdrawn").setACL("key", types.ObjectCannedACLPrivate))
	require.NoError(t, newS3Bucket(t, other.url, s.alice, "replaced").putObject("key", []byte("next")))
	release()
	require.NoError(t, s.server.process.command.Process.Signal(syscall.SIGCONT))
	for name, expectedStatus := range expectedStatuses {
		receiveResponse(t, connections[name]).requireStatus(t, expectedStatus)
		s.byKey.sendRequest(t, http.MethodGet, "/"+name+"/key", nil).requireStatus(t, http.StatusForbidden)
	}
	require.NoError(t, newS3Bucket(t, s.server.url, s.alice, "unchanged").setACL("key", types.ObjectCannedACLPublicRead))
	s.byKey.sendRequest(t, http.MethodGet, "/unchanged/key", nil).requireStatus(t, http.StatusOK)
}

func TestS3DelayedPublicationLeavesNoUnknownReference(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	for _, step := range []string{"references", "publish", "extend"} {
		b, _ := s.createBucketWithObject(t, step)
		isHeld, release := s.proxy.holdNextWrite(t, "/"+step)
		result := make(chan error)
		go func() { result <- b.setACL("key", types.ObjectCannedACLPublicRead) }()
		<-isHeld
		require.NoError(t, b.setACL("key", types.ObjectCannedACLPrivate))
		s.server.waitUntilCollected(t)
		release()
		if <-result == nil {
			s.byKey.sendRequest(t, http.MethodGet, "/"+step+"/key", nil).requireStatus(t, http.StatusOK)
		} else {
			s.waitUntilPrivateByID(t, step)
		}
		require.NoError(t, b.deleteObject("key"))
		s.waitUntilPrivateByID(t, step)
		s.server.waitUntilCollected(t)
	}
}

func TestS3DeletionEndsAnUnfinishedPublication(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	parent := t // The restarted process outlives its subtest.
	for name, removeObject := range map[string]func(s3Bucket) error{
		"deleted":  func(b s3Bucket) error { return b.deleteObject("key") },
		"replaced": func(b s3Bucket) error { return b.putObject("key", []byte("next")) },
	} {
		t.Run(name, func(t *testing.T) {
			b, _ := s.createBucketWithObject(t, name)
			isHeld, release := s.proxy.holdNextWrite(t, "/extend")
			s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, http.MethodPut, "/"+name+"/key?acl", "", "X-Amz-Acl", "public-read")))
			<-isHeld
			s.server.process.stopWithSignal(t, syscall.SIGKILL)
			release()
			s.server.startProcess(parent)
			require.NoError(t, removeObject(b))
			s.waitUntilPrivateByID(t, name)
		})
	}
	t.Run("deleted before the reservation", func(t *testing.T) {
		b, _ := s.createBucketWithObject(t, "early")
		isHeld, release := s.proxy.holdNextWrite(t, "/references")
		result := make(chan error)
		go func() { result <- b.setACL("key", types.ObjectCannedACLPublicRead) }()
		<-isHeld
		require.NoError(t, b.deleteObject("key"))
		var isPublished atomic.Bool
		s.proxy.setHandler(func(r *http.Request, forward func() int) {
			if forward(); strings.HasSuffix(r.URL.Path, "/publish") {
				isPublished.Store(true)
			}
		})
		release()
		require.Error(t, <-result)
		require.False(t, isPublished.Load())
	})
}

func TestS3CrashOfTheCollectorDelaysNoWithdrawalByAMinute(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", types.BucketCannedACLPublicRead)
	require.NoError(t, b.putObject("key", []byte("content")))
	isClaimed := make(chan struct{})
	s.proxy.setHandler(func(r *http.Request, forward func() int) {
		if r.Method != http.MethodDelete {
			forward()
			return
		}
		close(isClaimed)
		<-r.Context().Done()
	})
	require.NoError(t, b.setACL("key", types.ObjectCannedACLPrivate))
	<-isClaimed
	s.server.process.stopWithSignal(t, syscall.SIGKILL)
	s.proxy.setHandler(nil)
	s.server.startProcess(t)
	s.waitUntilPrivateByID(t, "content")
}

func TestS3PublicKeyMayStartWithAnAsterisk(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	for _, key := range []string{"*", "*NEW*cover.png", "***/clip.mp4"} {
		require.NoError(t, b.putObject(key, []byte(key)))
		s.byKey.sendRequest(t, http.MethodGet, "/bucket/"+key, nil).requireStatus(t, http.StatusForbidden)
		require.NoError(t, b.setACL(key, "public-read"))
		require.Equal(t, key, string(s.byKey.sendRequest(t, http.MethodGet, "/bucket/"+key, nil).requireStatus(t, http.StatusOK).body))
	}
	s.byKey.sendRequest(t, http.MethodGet, "/bucket", nil).requireStatus(t, http.StatusForbidden)
}

func TestS3StalledPublicationDoesNotUndoALaterRequest(t *testing.T) {
	t.Parallel()
	for name, makePrivate := range map[string]func(s3Bucket) error{
		"withdrawn": func(b s3Bucket) error { return b.setACL("key", privateACL) },
		"replaced": func(b s3Bucket) error {
			_, err := b.PutObject(b.ctx, &s3.PutObjectInput{Bucket: b.name, Key: new("key"), Body: strings.NewReader("next"), ACL: privateACL})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			link, server, b := startS3BehindLink(t, []byte("content"), false)
			server.restartWithFlag(t, "--deletion-delay=0s")
			var requestCount atomic.Int32
			isHeld, isReleased, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
			release := sync.OnceFunc(func() { close(isReleased) })
			defer release()
			link.setHandler(func(w http.ResponseWriter, r *http.Request) {
				if isContentCertificateRequest(r) && requestCount.Add(1) == 1 {
					close(isHeld)
					<-isReleased
				}
				link.gateway.ServeHTTP(w, r)
			})
			go func() { result <- b.setACL("key", types.ObjectCannedACLPublicRead) }()
			<-isHeld
			require.NoError(t, makePrivate(b))
			server.waitUntilCollected(t)
			release()
			require.Equal(t, "OperationAborted", getErrorCode(<-result))
			newAnonymousS3Client(server).sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusForbidden)
		})
	}
}

func TestS3PublicationWithAnIndeterminateAttemptIsNotRetryableAfterAWithdrawal(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	var attemptCount atomic.Int32
	isHeld, isReleased, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	release := sync.OnceFunc(func() { close(isReleased) })
	defer release()
	s.proxy.setHandler(func(r *http.Request, forward func() int) {
		if strings.HasSuffix(r.URL.Path, "/publish") {
			if attemptCount.Add(1) == 1 {
				close(isHeld)
				return // The first attempt gets 502.
			}
			<-isReleased
		}
		forward()
	})
	go func() { result <- b.setACL("key", types.ObjectCannedACLPublicRead) }()
	<-isHeld
	require.NoError(t, b.setACL("key", privateACL))
	s.server.waitUntilCollected(t)
	release()
	require.Equal(t, "OperationAborted", getErrorCode(<-result))
	s.byKey.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusForbidden)
}
