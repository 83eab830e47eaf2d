package e2e_test

import (
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// holdNextWrite delays the next write to the cluster whose path ends with pathSuffix, until release is called.
func (p *interceptor) holdNextWrite(t *testing.T, pathSuffix string) (isHeld <-chan struct{}, release func()) {
	held, released := make(chan struct{}), make(chan struct{})
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	p.setHandler(func(r *http.Request, forward func() int) {
		if strings.HasSuffix(r.URL.Path, pathSuffix) {
			p.setHandler(nil)
			close(held)
			<-released
		}
		forward()
	})
	return held, release
}

// waitForLogLine runs action, and returns once the log has one more line with text.
func (s *s3Server) waitForLogLine(t *testing.T, text string, action func()) {
	lineCount := strings.Count(s.process.getOutput(), text)
	action()
	waitUntil(t, func(c *assert.CollectT) { require.Greater(c, strings.Count(s.process.getOutput(), text), lineCount) })
}

// uploadSinglePart returns the target and the body of the request that completes a new upload of content.
func uploadSinglePart(t *testing.T, b s3Bucket, content string) (target, body string) {
	completion, err := b.uploadParts("key", []byte(content))
	require.NoError(t, err)
	return "/" + *b.name + "/key?uploadId=" + *completion.UploadId, fmt.Sprintf(
		`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"%x"</ETag></Part></CompleteMultipartUpload>`,
		md5.Sum([]byte(content)))
}

func TestS3AbandonedWriteDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	// abandonRequest closes the connection of request while it waits for the cluster, and then runs sendLater.
	abandonRequest := func(t *testing.T, request *http.Request, pathSuffix string, sendLater func()) {
		s.server.waitUntilCollected(t)
		isHeld, release := s.proxy.holdNextWrite(t, pathSuffix)
		connection := s.server.sendBytes(t, encodeRequest(t, request))
		<-isHeld
		closeSocket(t, connection)
		sendLater()
		s.server.waitForLogLine(t, "msg=request", release)
		s.server.waitUntilCollected(t)
	}
	t.Run("put", func(t *testing.T) {
		b, _ := s.createBucketWithObject(t, "put")
		abandonRequest(t, s.signRequest(t, http.MethodPut, "/put/key", "abandoned"), "", func() {
			s.server.waitForLogLine(t, "msg=request", func() { require.NoError(t, b.deleteObject("key")) })
		})
		require.Equal(t, "NoSuchKey", b.getContentID(t, "key"))
	})
	t.Run("put before a conditional put", func(t *testing.T) {
		b := createS3Bucket(t, s.server.url, s.alice, "conditional", "")
		abandonRequest(t, s.signRequest(t, http.MethodPut, "/conditional/key", "abandoned"), "", func() {
			s.server.waitForLogLine(t, "msg=request", func() {
				s.sendSigned(t, http.MethodPut, "/conditional/key", "later", "If-None-Match", "*").requireStatus(t, http.StatusOK)
			})
		})
		require.Equal(t, computeID([]byte("later")), b.getContentID(t, "key"))
	})
	t.Run("completion before a conditional put", func(t *testing.T) {
		b := createS3Bucket(t, s.server.url, s.alice, "conditional-completion", "")
		target, body := uploadSinglePart(t, b, "abandoned")
		abandonRequest(t, s.signRequest(t, http.MethodPost, target, body), "", func() {
			s.server.waitForLogLine(t, "msg=request", func() {
				s.sendSigned(t, http.MethodPut, "/conditional-completion/key", "later", "If-None-Match", "*").requireStatus(t, http.StatusOK)
			})
		})
		require.Equal(t, computeID([]byte("later")), b.getContentID(t, "key"))
	})
	t.Run("put without a later write", func(t *testing.T) {
		_, requireUnchanged := s.createBucketWithObject(t, "only")
		abandonRequest(t, s.signRequest(t, http.MethodPut, "/only/key", "abandoned", "X-Amz-Acl", "public-read"), "", func() {})
		requireUnchanged()
		s.requireAnonymousStatuses(t, "/only/key", []byte("abandoned"), http.StatusForbidden, http.StatusNotFound)
	})
	t.Run("publication", func(t *testing.T) {
		b, _ := s.createBucketWithObject(t, "publication")
		abandonRequest(t, s.signRequest(t, http.MethodPut, "/publication/key?acl", "", "X-Amz-Acl", "public-read"), "/references",
			func() {
				s.server.waitForLogLine(t, "msg=request", func() { require.NoError(t, b.setACL("key", types.ObjectCannedACLPrivate)) })
			})
		s.requireAnonymousStatuses(t, "/publication/key", []byte("publication"), http.StatusForbidden, http.StatusNotFound)
	})
	t.Run("publication without a later write", func(t *testing.T) {
		s.createBucketWithObject(t, "unpublished")
		s.server.waitForLogLine(t, "operation=s3_PutObjectAcl path=/unpublished/key", func() {
			s.abandonWhileStopped(t, s.signRequest(t, http.MethodPut, "/unpublished/key?acl", "", "X-Amz-Acl", "public-read"))
		})
		s.requireAnonymousStatuses(t, "/unpublished/key", []byte("unpublished"), http.StatusForbidden, http.StatusNotFound)
	})
	t.Run("withdrawal", func(t *testing.T) {
		b, _ := s.createBucketWithObject(t, "withdrawal")
		publishObject := func() { require.NoError(t, b.setACL("key", types.ObjectCannedACLPublicRead)) }
		publishObject()
		abandonRequest(t, s.signRequest(t, http.MethodPut, "/withdrawal/key?acl", "", "X-Amz-Acl", "private"), "",
			func() { s.server.waitForLogLine(t, "msg=request", publishObject) })
		s.requireAnonymousStatuses(t, "/withdrawal/key", []byte("withdrawal"), http.StatusOK, http.StatusOK)
	})
	t.Run("part", func(t *testing.T) {
		b := createS3Bucket(t, s.server.url, s.alice, "part", "")
		target, body := uploadSinglePart(t, b, "later")
		abandonRequest(t, s.signRequest(t, http.MethodPut, target+"&partNumber=1", "abandoned"), "", func() {
			s.server.waitForLogLine(t, "msg=request", func() {
				s.sendSigned(t, http.MethodPut, target+"&partNumber=1", "later").requireStatus(t, http.StatusOK)
			})
		})
		s.sendSigned(t, http.MethodPost, target, body).requireStatus(t, http.StatusOK)
	})
	t.Run("completion", func(t *testing.T) {
		b := createS3Bucket(t, s.server.url, s.alice, "completion", "")
		target, body := uploadSinglePart(t, b, "abandoned")
		abandonRequest(t, s.signRequest(t, http.MethodPost, target, body), "", func() {
			s.server.waitForLogLine(t, "msg=request", func() { require.NoError(t, b.putObject("key", []byte("later"))) })
		})
		require.Equal(t, computeID([]byte("later")), b.getContentID(t, "key"))
		s.sendSigned(t, http.MethodPost, target, body).requireStatus(t, http.StatusOK)
		require.Equal(t, computeID([]byte("abandoned")), b.getContentID(t, "key"))
	})
	t.Run("completion after its status line", func(t *testing.T) {
		b := createS3Bucket(t, s.server.url, s.alice, "slow", "")
		target, body := uploadSinglePart(t, b, "abandoned")
		s.server.waitUntilCollected(t)
		_, release := s.proxy.holdNextWrite(t, "")
		response, err := s.byKey.client.Do(s.signRequest(t, http.MethodPost, target, body))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.NoError(t, b.putObject("key", []byte("later")))
		s.server.waitForLogLine(t, "msg=completion", release)
		require.Equal(t, computeID([]byte("later")), b.getContentID(t, "key"))
	})
	t.Run("deletions", func(t *testing.T) {
		b, requireUnchanged := s.createBucketWithObject(t, "deletions")
		empty := createS3Bucket(t, s.server.url, s.alice, "empty", "")
		uploadTarget, _ := uploadSinglePart(t, b, "part")
		for target, operation := range map[string]string{
			"/deletions/key": "DeleteObject ", "/empty": "DeleteBucket ", uploadTarget: "AbortMultipartUpload ",
		} {
			s.server.waitForLogLine(t, "operation=s3_"+operation+"path="+strings.Split(target, "?")[0], func() {
				s.abandonWhileStopped(t, s.signRequest(t, http.MethodDelete, target, ""))
			})
		}
		requireUnchanged()
		s.sendSigned(t, http.MethodGet, uploadTarget, "").requireStatus(t, http.StatusOK)
		_, err := empty.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: empty.name})
		require.NoError(t, err)
	})
}

// abandonWhileStopped closes the connection of request before the server has read it.
func (s s3Setup) abandonWhileStopped(t *testing.T, request *http.Request) {
	require.NoError(t, s.server.process.command.Process.Signal(syscall.SIGSTOP))
	defer s.server.process.command.Process.Signal(syscall.SIGCONT) //nolint:errcheck // A failure times out.
	s.server.waitUntilStopped(t)
	closeSocket(t, s.server.sendBytes(t, encodeRequest(t, request)))
}

// waitUntilStopped returns once SIGSTOP has taken effect.
func (s *s3Server) waitUntilStopped(t *testing.T) {
	_, err := syscall.Wait4(s.process.command.Process.Pid, nil, syscall.WUNTRACED, nil)
	require.NoError(t, err)
}

func TestS3DeletedKeyFinishesNoWrite(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	uploadTarget, _ := uploadSinglePart(t, b, "part")
	padding := strings.Repeat(" ", 1<<16)
	deletion := "<Delete><Object><Key>key</Key></Object>" + padding + "</Delete>"
	var finishRequests []func() httpResponse
	for _, request := range []*http.Request{
		s.signRequest(t, http.MethodPut, "/bucket/key", padding),
		s.signRequest(t, http.MethodPut, uploadTarget+"&partNumber=1", padding),
		s.signRequest(t, http.MethodPost, "/bucket?delete", deletion, "Content-MD5", computeContentMD5(deletion)),
	} {
		encoded := string(encodeRequest(t, request))
		connection := s.server.sendBytes(t, []byte(encoded[:len(encoded)-1]))
		finishRequests = append(finishRequests, func() httpResponse {
			_, err := io.WriteString(connection, encoded[len(encoded)-1:])
			require.NoError(t, err)
			return receiveResponse(t, connection)
		})
	}
	output, err := s.server.runCommand("key", "delete", s.alice.AccessKey)
	require.NoError(t, err, output)
	waitUntil(t, func(c *assert.CollectT) { require.Equal(c, "InvalidAccessKeyId", b.getContentID(c, "key")) })
	for i, finishRequest := range finishRequests {
		assert.Regexp(t, "AccessDenied|InvalidAccessKeyId", string(finishRequest().body), "request %d", i)
	}
	otherKey := s.server.createKey(t, s.createToken(t, "alice-2", "--owner=alice", "--allow-delete"))
	require.Equal(t, computeID([]byte("bucket")), newS3Bucket(t, s.server.url, otherKey, "bucket").getContentID(t, "key"))
}

func TestS3WithdrawalRemovesTheReferenceOfAKilledPublication(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	for name, publication := range map[string]struct{ target, body string }{"acl": {"/acl/key?acl", ""}, "upload": {"/upload/key", "upload"}} {
		b, _ := s.createBucketWithObject(t, name)
		s.server.waitUntilCollected(t)
		// A request that was signed over 5 s before the object's upload would be refused.
		request := s.signRequest(t, http.MethodPut, publication.target, publication.body, "X-Amz-Acl", "public-read")
		victim := s.server.process
		s.proxy.setHandler(func(r *http.Request, forward func() int) {
			if forward() < http.StatusMultipleChoices && isGrantAddition(r) {
				s.proxy.setHandler(nil)
				victim.stopWithSignal(t, syscall.SIGKILL)
			}
		})
		s.server.sendBytes(t, encodeRequest(t, request))
		<-victim.exited
		s.server.startProcess(t)
		require.NoError(t, b.setACL("key", types.ObjectCannedACLPrivate))
		s.requireAnonymousStatuses(t, "/"+name+"/key", []byte(name), http.StatusForbidden, http.StatusNotFound)
	}
}
