package e2e_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func TestS3SignedURLReadsNoUncommittedWriteWhileNoInstanceRuns(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8372)
	s := startSignedURLSetup(t)
	s.putReadableObject(t) // The gateway now knows the token's issuer.
	require.NoError(t, s.b.deleteObject("key"))
	var isStored atomic.Bool
	s.link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut || !strings.HasPrefix(r.URL.Query().Get("reference"), "s3/") {
			s.link.gateway.ServeHTTP(w, r)
			return
		}
		response := httptest.NewRecorder()
		s.link.gateway.ServeHTTP(response, r)
		isStored.Store(response.Code == http.StatusCreated)
		<-r.Context().Done()
	})
	var upload sync.WaitGroup
	upload.Go(func() { assert.Error(t, s.b.putObject("key", []byte("content"))) })
	waitUntil(t, func(c *assert.CollectT) { require.True(c, isStored.Load()) })
	s.server.process.stopWithSignal(t, syscall.SIGKILL)
	upload.Wait()
	s.readContent().requireStatus(t, http.StatusNotFound)
}

// A deletion that succeeds while the cluster refuses writes waits for none. The cluster has no issuer, so no signed URL can leak.
func TestS3DeletesAPrivateObjectWhileTheClusterRefusesWrites(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8373)
	s := startSnapshotSetup(t)
	s.refuseRequests(func(r *http.Request) bool { return r.Method != http.MethodGet && r.Method != http.MethodHead })
	require.NoError(t, s.bucket.deleteObject("key"))
}
