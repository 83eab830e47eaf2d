package e2e_test

import (
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3WriteRetriesItsKeyCheck(t *testing.T) {
	t.Parallel()
	s := s3Setup{localCluster: startCluster(t, t.TempDir(), smallClusterFlags...)}
	link := startFaultyLink(t, s.localCluster)
	s.server = startS3Server(t, s.localCluster, link.url, catalogtest.NewSQLiteLocation(t))
	s.alice = s.server.createKey(t, s.Token)
	s.byKey = newGatewayClient(s.server.url, "")
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	startOutage := func() {
		link.setHandler(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
		time.AfterFunc(3*time.Second, func() { link.setHandler(link.gateway.ServeHTTP) })
	}
	// A read would be refused at this delay.
	delayKeyChecks := func() {
		link.setHandler(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/healthz" || r.URL.Path == "/v1/token" {
				time.Sleep(time.Second)
			}
			link.gateway.ServeHTTP(w, r)
		})
	}
	for _, writeObject := range []func(){
		func() { require.NoError(t, b.putObject("key", []byte("content"))) },
		func() { s.postForm(t, b, "form", "content", nil).requireStatus(t, http.StatusNoContent) },
	} {
		for _, startFault := range []func(){startOutage, delayKeyChecks} {
			// A new process has checked no key.
			s.server.process.stopWithSignal(t, syscall.SIGTERM)
			s.server.startProcess(t)
			startFault()
			writeObject()
		}
	}
}

func TestS3FormOutlastsAGatewayThatPausesInItsKeyCheck(t *testing.T) {
	t.Parallel()
	s := s3Setup{localCluster: startCluster(t, t.TempDir(), smallClusterFlags...)}
	link := startFaultyLink(t, s.localCluster)
	s.server = startS3Server(t, s.localCluster, link.url, catalogtest.NewSQLiteLocation(t))
	s.alice = s.server.createKey(t, s.Token)
	s.byKey = newGatewayClient(s.server.url, "")
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	// A new process has checked no key.
	s.server.process.stopWithSignal(t, syscall.SIGTERM)
	s.server.startProcess(t)
	var resumeTime atomic.Pointer[time.Time]
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			resumeTime.CompareAndSwap(nil, new(time.Now().Add(4*time.Second)))
		}
		if deadline := resumeTime.Load(); deadline != nil {
			time.Sleep(time.Until(*deadline))
		}
		link.gateway.ServeHTTP(w, r)
	})
	s.postForm(t, b, "form", "content", nil).requireStatus(t, http.StatusNoContent)
}
