package e2e_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 7983.
func TestS3PublishesWhileTheClusterRefusesUploads(t *testing.T) {
	t.Parallel()
	s := startSnapshotSetup(t)
	s.link.setHandler(s.link.gateway.ServeHTTP)
	keys := []string{"first", "second"} // The first publication may use a checkpoint that is already stored.
	for _, key := range keys {
		require.NoError(t, s.bucket.putObject(key, []byte(key)))
	}
	s.link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			http.Error(w, "disk is full", http.StatusServiceUnavailable)
			return
		}
		s.link.gateway.ServeHTTP(w, r)
	})
	defer s.link.setHandler(s.link.gateway.ServeHTTP)
	for _, key := range keys {
		require.NoError(t, s.bucket.setACL(key, "public-read"))
	}
}
