package e2e_test

import (
	"database/sql"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Bug 8560. The instance crashes if the cluster stores the write, and so cannot queue its reference again.
func TestS3WriteThatArrivesAfterItsTimeoutStoresNothing(t *testing.T) {
	t.Parallel()
	s := startSignedURLSetup(t)
	s.putReadableObject(t) // The gateway now knows the token's issuer.
	require.NoError(t, s.b.deleteObject("key"))
	var isHeld, isFinished atomic.Bool
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	s.link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut || !strings.HasPrefix(r.URL.Query().Get("reference"), "s3/") {
			s.link.gateway.ServeHTTP(w, r)
			return
		}
		isHeld.Store(true)
		<-released
		response := httptest.NewRecorder()
		if s.link.gateway.ServeHTTP(response, r); response.Code < http.StatusMultipleChoices {
			isFinished.Store(true)
			<-r.Context().Done()
			return
		}
		maps.Copy(w.Header(), response.Header())
		w.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(w)
	})
	var upload sync.WaitGroup
	upload.Go(func() {
		assert.Error(t, s.b.putObject("key", []byte("content")))
		isFinished.Store(true)
	})
	waitUntil(t, func(c *assert.CollectT) { require.True(c, isHeld.Load()) })

	address := url.URL{Scheme: "file", Path: s.server.catalogFlags[3], RawQuery: "_pragma=busy_timeout(20000)"}
	database, err := sql.Open("sqlite", address.String())
	require.NoError(t, err)
	defer database.Close()
	waitUntil(t, func(c *assert.CollectT) { // The write times out, as if its renewals had stopped.
		result, err := database.Exec("UPDATE pending_writes SET due_at = 0")
		require.NoError(c, err)
		rowCount, err := result.RowsAffected()
		require.NoError(c, err)
		require.Zero(c, rowCount)
	})
	s.server.waitUntilCollected(t)
	release()
	waitUntil(t, func(c *assert.CollectT) { require.True(c, isFinished.Load()) })
	s.server.process.stopWithSignal(t, syscall.SIGKILL)
	upload.Wait()
	s.link.setHandler(s.link.gateway.ServeHTTP)
	s.server.startProcess(t)
	s.server.waitUntilCollected(t)
	s.readContent().requireStatus(t, http.StatusNotFound)
}
