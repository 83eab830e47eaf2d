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
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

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

func (s s3Setup) waitUntilPrivateByID(t *testing.T, content string) {
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		s.byID.sendRequest(c, http.MethodGet, "/v1/blobs/"+computeID([]byte(content)), nil).requireStatus(c, http.StatusNotFound)
	}, 45*time.Second, 50*time.Millisecond)
}

func (s s3Setup) waitForStatusByKey(t *testing.T, path string, expectedStatus int) {
	waitUntil(t, func(c *assert.CollectT) {
		s.byKey.sendRequest(c, http.MethodGet, path, nil).requireStatus(c, expectedStatus)
	})
}

// startSigned sends a request without a body, and does not wait for its response.
func (s s3Setup) startSigned(t *testing.T, method, target string, headers ...string) net.Conn {
	return s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, method, target, "", headers...)))
}

func isGrantAddition(r *http.Request) bool { return r.URL.Query().Get("visibility") == "public" }

// holdWrites delays each write to the cluster that matches, also one that is repeated, until release is called. That returns
// once they have been forwarded.
func (p *interceptor) holdWrites(t *testing.T, matches func(*http.Request) bool) (isHeld <-chan struct{}, release func()) {
	var heldWrites sync.RWMutex
	held, released := make(chan struct{}), make(chan struct{})
	reportHeld := sync.OnceFunc(func() { close(held) })
	release = sync.OnceFunc(func() {
		close(released)
		heldWrites.Lock()
		defer heldWrites.Unlock()
	})
	t.Cleanup(release)
	p.setHandler(func(r *http.Request, forward func() int) {
		if matches(r) {
			heldWrites.RLock()
			defer heldWrites.RUnlock()
			reportHeld()
			<-released
		}
		forward()
	})
	return held, release
}

// laterWrites each leave a key that has a private object without a public one.
var laterWrites = map[string]func(s3Bucket) error{
	"withdrawn": func(b s3Bucket) error { return b.setACL("key", privateACL) },
	"replaced":  func(b s3Bucket) error { return b.putObject("key", []byte("next")) },
	"deleted":   func(b s3Bucket) error { return b.deleteObject("key") },
}

func TestS3KilledPublicationIsPublicByIDOnlyIfItHasCommitted(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	s.createBucketWithObject(t, "bucket")
	for _, isCommitted := range []bool{false, true} {
		victim := s.server.process
		s.proxy.setHandler(func(r *http.Request, forward func() int) {
			if !isGrantAddition(r) {
				forward()
			}
			if isGrantAddition(r) == isCommitted {
				s.proxy.setHandler(nil)
				victim.stopWithSignal(t, syscall.SIGKILL)
			}
		})
		s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, http.MethodPut, "/bucket/key", "next", "X-Amz-Acl", "public-read")))
		<-victim.exited
		s.byID.sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte("next")), nil).requireStatus(t, http.StatusNotFound)
		s.server.startProcess(t)
		s.server.waitUntilCollected(t)
		if isCommitted {
			s.requireAnonymousStatuses(t, "/bucket/key", []byte("next"), http.StatusOK, http.StatusOK)
		} else {
			s.requireAnonymousStatuses(t, "/bucket/key", []byte("next"), http.StatusForbidden, http.StatusNotFound)
		}
	}
}

func TestS3ReadsAndCopiesAPublicObjectBeforeItsGrantExists(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	isHeld, release := s.proxy.holdNextWrite(t, "/references")
	publication := s.startSigned(t, http.MethodPut, "/bucket/key?acl", "X-Amz-Acl", "public-read")
	<-isHeld
	require.Equal(t, "bucket", string(s.byKey.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusOK).body))
	require.NoError(t, createS3Bucket(t, s.server.url, s.bob, "bob", "").copyObject("key", b, "key"))
	release()
	receiveResponse(t, publication).requireStatus(t, http.StatusOK)
}

func TestS3LateGrantDoesNotUndoALaterWrite(t *testing.T) {
	t.Parallel()
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		s := startS3Setup(t, newLocation(t), "--retention=1h")
		for name, writeKey := range laterWrites {
			for _, fault := range []string{"stall", "follow-up", "refusal", "crash"} {
				bucketName := name + "-" + fault
				if fault == "follow-up" { // Afterwards even an unused name needs a reservation.
					b, _ := s.createBucketWithObject(t, bucketName)
					s.runOperatorCommand(t, "delete", "--all", "--force", computeID([]byte(bucketName)))
					require.NoError(t, b.deleteObject("key"))
				}
				b, _ := s.createBucketWithObject(t, bucketName)
				isHeld, release := s.proxy.holdWrites(t, func(r *http.Request) bool {
					return isGrantAddition(r) && (fault != "follow-up" || len(r.Header.Values("X-Reservation")) > 1)
				})
				if fault == "refusal" {
					refused := make(chan struct{})
					reportRefusal := sync.OnceFunc(func() { close(refused) })
					isHeld, release = refused, func() { s.proxy.setHandler(nil) }
					s.proxy.setHandler(func(r *http.Request, forward func() int) {
						if isGrantAddition(r) {
							reportRefusal()
						} else {
							forward()
						}
					})
				}
				publication := s.startSigned(t, http.MethodPut, "/"+bucketName+"/key?acl", "X-Amz-Acl", "public-read")
				if <-isHeld; fault == "crash" {
					s.server.process.stopWithSignal(t, syscall.SIGKILL)
					s.server.startProcess(t)
				}
				require.NoError(t, writeKey(b))
				if release(); fault != "crash" { // The publication precedes the later write, so its client must not repeat it.
					receiveResponse(t, publication).requireStatus(t, http.StatusOK)
				}
				s.requireAnonymousStatuses(t, "/"+bucketName+"/key", []byte(bucketName), http.StatusForbidden, http.StatusNotFound)
			}
		}
	})
}

func TestS3PublicationThatFailsUntilItsTimeoutIsNotRetryableAfterAReplacement(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it waits for the retry budget of 30 s")
	}
	link, server, b := startS3BehindLink(t, []byte("content"), false)
	require.NoError(t, b.setACL("key", privateACL))
	var refusalCount atomic.Int32
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead || isGrantAddition(r) {
			if writeUnavailable(w); isGrantAddition(r) {
				refusalCount.Add(1)
			}
			return
		}
		link.gateway.ServeHTTP(w, r)
	})
	result := make(chan error, 1)
	go func() { result <- b.setACL("key", publicACL) }()
	waitUntil(t, func(c *assert.CollectT) { require.Positive(c, refusalCount.Load()) })
	_, err := b.PutObject(b.ctx, &s3.PutObjectInput{Bucket: b.name, Key: new("key"), Body: strings.NewReader("next"), ACL: privateACL})
	require.NoError(t, err)
	require.NoError(t, <-result)
	newAnonymousS3Client(server).sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusForbidden)
}

func TestS3PublicationThatStallsBeforeItsCommitIsRefusedAfterALaterWrite(t *testing.T) {
	t.Parallel()
	link, server, b := startS3BehindLink(t, []byte("content"), false)
	for name, writeKey := range laterWrites {
		_, err := b.PutObject(b.ctx, &s3.PutObjectInput{Bucket: b.name, Key: new("key"), Body: strings.NewReader(name), ACL: privateACL})
		require.NoError(t, err)
		isHeld, isReleased, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		reportHeld := sync.OnceFunc(func() { close(isHeld) })
		link.setHandler(func(w http.ResponseWriter, r *http.Request) {
			if assert.False(t, isGrantAddition(r)); r.Method == http.MethodHead {
				reportHeld()
				<-isReleased
			}
			link.gateway.ServeHTTP(w, r)
		})
		go func() { result <- b.setACL("key", publicACL) }()
		<-isHeld
		require.NoError(t, writeKey(b))
		server.waitUntilCollected(t)
		close(isReleased)
		require.Equal(t, "OperationAborted", getErrorCode(<-result), name)
		require.NotEqual(t, http.StatusOK, newAnonymousS3Client(server).sendRequest(t, http.MethodGet, "/bucket/key", nil).status)
	}
}

// Each request would find nothing to change.
func TestS3WriteFinishesTheCommitOfAKilledOne(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t), "--retention=1h")
	for name, test := range map[string]struct {
		method, target, repeatedTarget, acl string
		expectedStatus                      int
	}{
		"publication": {http.MethodPut, "/key?acl", "/key?acl", "public-read", http.StatusOK},
		"withdrawal":  {http.MethodPut, "/key?acl", "/key?acl", "private", http.StatusNotFound},
		"deletion":    {http.MethodDelete, "/key", "/key", "", http.StatusNotFound},
		"bucket":      {http.MethodDelete, "/key", "", "", http.StatusNotFound},
	} {
		if b, _ := s.createBucketWithObject(t, name); test.acl != "public-read" {
			require.NoError(t, b.setACL("key", publicACL))
		}
		victim := s.server.process
		s.proxy.setHandler(func(*http.Request, func() int) {
			s.proxy.setHandler(nil)
			victim.stopWithSignal(t, syscall.SIGKILL)
		})
		s.startSigned(t, test.method, "/"+name+test.target, "X-Amz-Acl", test.acl)
		<-victim.exited
		s.server.startProcess(t)
		require.Less(t, s.sendSigned(t, test.method, "/"+name+test.repeatedTarget, "", "X-Amz-Acl", test.acl).status, http.StatusMultipleChoices)
		s.byID.sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte(name)), nil).requireStatus(t, test.expectedStatus)
	}
}

func TestS3RepeatedCompletionFinishesTheCommitOfAKilledOne(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	target, body := uploadSinglePart(t, createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read"), "content")
	victim := s.server.process
	s.proxy.setHandler(func(r *http.Request, forward func() int) {
		if !isGrantAddition(r) {
			forward()
			return
		}
		s.proxy.setHandler(nil)
		victim.stopWithSignal(t, syscall.SIGKILL)
	})
	s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, http.MethodPost, target, body)))
	<-victim.exited
	s.server.startProcess(t)
	s.sendSigned(t, http.MethodPost, target, body).requireStatus(t, http.StatusOK)
	s.requireAnonymousStatuses(t, "/bucket/key", []byte("content"), http.StatusOK, http.StatusOK)
}

func TestS3UploadOfTheSameBytesKeepsTheGrant(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t), "--retention=1h")
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	require.NoError(t, b.putObject("key", []byte("content")))
	s.proxy.setHandler(func(r *http.Request, forward func() int) {
		assert.False(t, r.Method == http.MethodDelete && strings.Contains(r.URL.Query().Get("reference"), "/grant-"), "%s", r.URL) // A move deletes another reference.
		forward()
	})
	require.NoError(t, b.putObject("key", []byte("content")))
	s.runOperatorCommand(t, "delete", "--all", "--force", computeID([]byte("content")))
	require.NoError(t, b.putObject("key", []byte("content")))
	s.requireAnonymousStatuses(t, "/bucket/key", []byte("content"), http.StatusOK, http.StatusOK)
}

func TestS3WriteWithoutAnACLPublishesNothingPrivate(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	s.sendSigned(t, http.MethodPut, "/bucket/private", "secret", "X-Amz-Acl", "private").requireStatus(t, http.StatusOK)
	require.NoError(t, b.putObject("public", []byte("public")))
	copyInParts := func(sourceKey, content string) {
		target, body := uploadSinglePart(t, b, content)
		s.sendSigned(t, http.MethodPut, target+"&partNumber=1", "", "X-Amz-Copy-Source", "bucket/"+sourceKey).requireStatus(t, http.StatusOK)
		s.sendSigned(t, http.MethodPost, target, body).requireStatus(t, http.StatusOK)
	}
	for name, copySource := range map[string]func(sourceKey, content string){
		"copy":           func(sourceKey, _ string) { require.NoError(t, b.copyObject("key", b, sourceKey)) },
		"multipart copy": copyInParts,
	} {
		t.Log(name)
		copySource("public", "public")
		s.byKey.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusOK)
		copySource("private", "secret")
		s.requireAnonymousStatuses(t, "/bucket/key", []byte("secret"), http.StatusForbidden, http.StatusNotFound)
		copySource("public", "public")
		s.byKey.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusForbidden)
		require.NoError(t, b.putObject("key", []byte("upload")))
		s.requireAnonymousStatuses(t, "/bucket/key", []byte("upload"), http.StatusForbidden, http.StatusNotFound)
		require.NoError(t, b.deleteObject("key"))
	}
	s.sendSigned(t, http.MethodPut, "/bucket/key", "", "X-Amz-Copy-Source", "bucket/private", "X-Amz-Acl", "public-read").
		requireStatus(t, http.StatusOK)
	s.requireAnonymousStatuses(t, "/bucket/key", []byte("secret"), http.StatusOK, http.StatusOK)
}
