package e2e_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// abandonBehindProxy closes the connection of request while it waits for the cluster. Like HAProxy without abortonclose,
// the proxy in between keeps its upstream connection. finishRequest returns the status that the proxy receives.
func (s s3Setup) abandonBehindProxy(t *testing.T, request *http.Request) (finishRequest func() int) {
	upstreamURL, err := url.Parse(s.server.url)
	require.NoError(t, err)
	response := httptest.NewRecorder()
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		httputil.NewSingleHostReverseProxy(upstreamURL).ServeHTTP(response, r.WithContext(t.Context()))
	}))
	t.Cleanup(proxy.Close)
	s.server.waitUntilCollected(t)
	isHeld, release := s.proxy.holdNextWrite(t, "")
	connection := (&s3Server{url: proxy.URL}).sendBytes(t, encodeRequest(t, request))
	<-isHeld
	require.NoError(t, connection.Close())
	return func() int {
		release()
		proxy.Close() // Waits for the abandoned request.
		return response.Code
	}
}

func TestS3WriteAbandonedBehindAProxyDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		s := startS3Setup(t, newLocation(t))
		b, _ := s.createBucketWithObject(t, "bucket")
		require.NoError(t, b.putObject("source", []byte("source")))
		completionTarget, completionBody := uploadSinglePart(t, b, "abandoned")
		for _, request := range []*http.Request{
			s.signRequest(t, http.MethodPost, completionTarget, completionBody),
			s.signRequest(t, http.MethodPut, "/bucket/key", "abandoned", "X-Amz-Acl", "public-read"),
			s.signRequest(t, http.MethodPut, "/bucket/key", "", "X-Amz-Copy-Source", "bucket/source"),
		} {
			later := []byte("later than " + request.Method + request.URL.String() + strconv.FormatInt(request.ContentLength, 10))
			finishAbandoned := s.abandonBehindProxy(t, request)
			require.NoError(t, b.putObject("key", later))
			require.Equal(t, http.StatusServiceUnavailable, finishAbandoned())
			s.server.waitUntilCollected(t)
			require.Equal(t, computeID(later), b.getContentID(t, "key"))
		}
		s.waitUntilPrivateByID(t, "abandoned")

		for _, condition := range []string{"", "*"} {
			finishAbandoned := s.abandonBehindProxy(t, s.signRequest(t, http.MethodPut, "/bucket/absent", "abandoned", "If-None-Match", condition))
			require.NoError(t, b.deleteObject("absent"))
			require.Equal(t, http.StatusServiceUnavailable, finishAbandoned())
			require.Equal(t, "NoSuchKey", b.getContentID(t, "absent"))
		}
	})
}

func TestS3WriteAbandonedBehindAProxyDoesNotUndoALaterDependentOne(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	finishAbandoned := s.abandonBehindProxy(t, s.signRequest(t, http.MethodPut, "/bucket/key", "abandoned"))
	s.sendSigned(t, http.MethodPut, "/bucket/key", "later", "If-Match", "*").requireStatus(t, http.StatusOK)
	require.Equal(t, http.StatusServiceUnavailable, finishAbandoned())
	require.Equal(t, computeID([]byte("later")), b.getContentID(t, "key"))

	finishAbandoned = s.abandonBehindProxy(t, s.signRequest(t, http.MethodPut, "/bucket/key", "abandoned", "X-Amz-Acl", "public-read"))
	require.NoError(t, b.setACL("key", privateACL))
	require.Equal(t, http.StatusServiceUnavailable, finishAbandoned())
	s.requireAnonymousStatuses(t, "/bucket/key", []byte("abandoned"), http.StatusForbidden, http.StatusNotFound)

	target, body := uploadSinglePart(t, b, "part")
	finishAbandoned = s.abandonBehindProxy(t, s.signRequest(t, http.MethodPut, target+"&partNumber=1", "abandoned"))
	s.sendSigned(t, http.MethodPut, target+"&partNumber=1", "part").requireStatus(t, http.StatusOK)
	finishAbandoned()
	s.sendSigned(t, http.MethodPost, target, body).requireStatus(t, http.StatusOK)
}

func TestS3WriteThatArrivesAfterALaterOneOfItsAccessKeyIsRefused(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, requireUnchanged := s.createBucketWithObject(t, "bucket")
	sendDated := func(offset time.Duration, method, target string, headers ...string) httpResponse {
		request := s.signRequestAt(t, time.Now().Add(offset), method, target, "", headers...)
		return receiveResponse(t, s.server.sendBytes(t, encodeRequest(t, request)))
	}
	sendDated(-5*time.Minute, http.MethodPut, "/bucket/key").requireStatus(t, http.StatusServiceUnavailable)
	sendDated(-5*time.Minute, http.MethodDelete, "/bucket/key").requireStatus(t, http.StatusServiceUnavailable)
	sendDated(-5*time.Minute, http.MethodPut, "/bucket/key?acl", "X-Amz-Acl", "public-read").requireStatus(t, http.StatusConflict)
	requireUnchanged()
	// A fast clock locks nobody out, and the dates of another access key are not compared.
	sendDated(5*time.Minute, http.MethodPut, "/bucket/key").requireStatus(t, http.StatusOK)
	require.NoError(t, b.putObject("key", []byte("next")))
	s.alice = s.server.createKey(t, s.createToken(t, "alice-2", "--owner=alice", "--allow-delete"))
	sendDated(-5*time.Minute, http.MethodDelete, "/bucket/key").requireStatus(t, http.StatusNoContent)
	require.Equal(t, "NoSuchKey", b.getContentID(t, "key"))
}

func TestS3CopyIsNotSkippedForAWriteThatPrecedesItsSource(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	finishCopy := s.abandonBehindProxy(t, s.signRequest(t, http.MethodPut, "/bucket/copy", "", "X-Amz-Copy-Source", "bucket/key"))
	require.NoError(t, b.putObject("copy", []byte("later")))
	require.NoError(t, b.putObject("key", []byte("second source")))
	s.server.waitUntilCollected(t)
	require.Equal(t, http.StatusServiceUnavailable, finishCopy())
	require.Equal(t, computeID([]byte("later")), b.getContentID(t, "copy"))
}

func TestS3LaterWriteReplacesAnEarlierOneThatCommitsDuringIt(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	finishEarlier := s.abandonBehindProxy(t, s.signRequest(t, http.MethodPut, "/bucket/key", "earlier"))
	isHeld, release := s.proxy.holdNextWrite(t, "")
	connection := s.server.sendBytes(t, encodeRequest(t, s.signRequest(t, http.MethodPut, "/bucket/key", "later")))
	<-isHeld
	require.Equal(t, http.StatusOK, finishEarlier())
	require.Equal(t, computeID([]byte("earlier")), b.getContentID(t, "key"))
	release()
	receiveResponse(t, connection).requireStatus(t, http.StatusOK)
	require.Equal(t, computeID([]byte("later")), b.getContentID(t, "key"))
}

func TestS3RepeatedCompletionReplacesAWriteThatPrecedesTheRepetition(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b, _ := s.createBucketWithObject(t, "bucket")
	target, body := uploadSinglePart(t, b, "completed")
	finishFirst := s.abandonBehindProxy(t, s.signRequest(t, http.MethodPost, target, body))
	require.NoError(t, b.putObject("key", []byte("between")))
	// Do returns at the header that a request sends after it has waited 10 s for the running completion.
	response, err := s.byKey.client.Do(s.signRequest(t, http.MethodPost, target, body))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, finishFirst())
	require.Equal(t, computeID([]byte("completed")), b.getContentID(t, "key"))
}

func TestS3ConcurrentOverwritesSucceedAndLeaveOneReference(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	var writers errgroup.Group
	var contentIDs []string
	const writerCount = 8
	for index := range writerCount {
		content := []byte(strconv.Itoa(index))
		contentIDs = append(contentIDs, computeID(content))
		writers.Go(func() error {
			// Only a success can overtake an attempt, so one of writerCount attempts succeeds.
			_, err := b.PutObject(b.ctx, &s3.PutObjectInput{Bucket: b.name, Key: new("key"), Body: bytes.NewReader(content)}, withAttempts(writerCount))
			return err
		})
	}
	require.NoError(t, writers.Wait())
	s.server.waitUntilCollected(t)
	require.Contains(t, contentIDs, b.getContentID(t, "key"))
	require.Len(t, s.listObjectReferences(t, t), 1)
}

func TestS3UploadDoesNotReplaceAWriteThatBeginsAndEndsDuringItsBody(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	// The body exceeds the sockets' buffers, so sendBytes returns only after the server has begun to read it.
	content := strings.Repeat("s", 64<<20)
	request := encodeRequest(t, s.signRequest(t, http.MethodPut, "/bucket/key", content))
	connection := s.server.sendBytes(t, request[:len(request)-1])
	require.NoError(t, b.putObject("key", []byte("other")))
	_, err := connection.Write(request[len(request)-1:])
	require.NoError(t, err)
	receiveResponse(t, connection).requireStatus(t, http.StatusServiceUnavailable)
	require.Equal(t, computeID([]byte("other")), b.getContentID(t, "key"))
}
