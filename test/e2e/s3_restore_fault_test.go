package e2e_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func (s *s3Server) waitUntilRestoreChecked(t *testing.T) {
	waitUntil(t, func(c *assert.CollectT) { require.Contains(c, s.process.getOutput(), "checked all restored objects") })
}

func TestS3RestoreCheckTrustsNo404OfAProxy(t *testing.T) {
	t.Parallel()
	for name, isRefused := range map[string]func(*http.Request) bool{
		"stat":      func(r *http.Request) bool { return r.Method == http.MethodHead },
		"reference": func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/references") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			link, server, b := startS3BehindLink(t, []byte("content"), false)
			server.restartWithFlag(t, "--deletion-delay=0s")
			require.NoError(t, b.copyObject("copy", b, "key"))
			restoreBackup := server.writeBackup(t)
			require.NoError(t, b.deleteObject("key"))
			server.waitUntilCollected(t)
			var refusalCount atomic.Int32
			link.setHandler(func(w http.ResponseWriter, r *http.Request) {
				// Every HEAD is refused. The check ends only after a reference has been added.
				if isRefused(r) && (refusalCount.Add(1) == 1 || r.Method == http.MethodHead) {
					http.Error(w, "no route", http.StatusNotFound)
					return
				}
				link.gateway.ServeHTTP(w, r)
			})
			restoreBackup()
			server.waitUntilRestoreChecked(t)
			link.setHandler(link.gateway.ServeHTTP)
			require.Positive(t, refusalCount.Load())
			require.NoError(t, b.deleteObject("copy"))
			server.waitUntilCollected(t)
			require.Equal(t, computeID([]byte("content")), b.getContentID(t, "key"))
			newAnonymousS3Client(server).sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusOK)
		})
	}
}

func newAnonymousS3Client(server *s3Server) gatewayClient {
	anonymous := newGatewayClient(server.url, "")
	anonymous.client.Transport = readRetryTransport{http.DefaultTransport}
	return anonymous
}

func TestS3ReadsARestoredObjectWithoutCertificates(t *testing.T) {
	t.Parallel()
	link, server, b := startS3BehindLink(t, []byte("content"), false)
	restoreBackup := server.writeBackup(t)
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if isContentCertificateRequest(r) {
			http.Error(w, "no write quorum", http.StatusServiceUnavailable)
			return
		}
		link.gateway.ServeHTTP(w, r)
	})
	restoreBackup()
	require.Equal(t, computeID([]byte("content")), b.getContentID(t, "key"))
	newAnonymousS3Client(server).sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusOK)
	require.Equal(t, "ServiceUnavailable", getErrorCode(b.copyObject("copy", b, "key")))
	require.NotContains(t, server.process.getOutput(), "checked a restored bucket")
}

func TestS3ReadOfARestoredObjectDoesNotWaitForEachKeyOfItsOwner(t *testing.T) {
	t.Parallel()
	const keyCount = 15 // Their checks take 33 s in sequence.
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	link := startFaultyLink(t, c)
	server := startS3Server(t, link.url, catalogtest.NewSQLiteLocation(t))
	var key s3Key
	for range keyCount {
		key = server.createKey(t, c.Token)
	}
	require.NoError(t, createS3Bucket(t, server.url, key, "bucket", "public-read").putObject("key", []byte("content")))
	restoreBackup := server.writeBackup(t)
	link.setHandler(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	restoreBackup()
	defer server.process.stopWithSignal(t, syscall.SIGKILL)
	anonymous := newGatewayClient(server.url, "")
	anonymous.client.Timeout = 20 * time.Second
	anonymous.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusServiceUnavailable)
}

func TestS3WithdrawalSucceedsWhileTheRestoreCheckRepeatsIt(t *testing.T) {
	t.Parallel()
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
	go func() { result <- b.setACL("key", privateACL) }()
	<-isRequestHeld
	s.server.waitForLogLine(t, "repeated withdrawal", releaseCheck)
	releaseRequest()
	require.NoError(t, <-result)
	s.byKey.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusForbidden)
}

func isContentCertificateRequest(r *http.Request) bool {
	return strings.HasSuffix(r.URL.Path, computeID([]byte("content"))+"/certificate")
}

func (l *faultyLink) ignoreContentCertificateRequests() {
	l.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if isContentCertificateRequest(r) {
			ignoreRequest(w, r)
			return
		}
		l.gateway.ServeHTTP(w, r)
	})
}

func TestS3WithdrawalOfAnUncheckedObjectWaitsForTheFallbackGateway(t *testing.T) {
	t.Parallel()
	link, server, b := startS3BehindLink(t, []byte("content"), true)
	restoreBackup := server.writeBackup(t)
	link.ignoreContentCertificateRequests()
	restoreBackup()
	require.NoError(t, b.setACL("key", privateACL))
	newAnonymousS3Client(server).sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusForbidden)
}
