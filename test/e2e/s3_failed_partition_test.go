package e2e_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// Bug 8561. The link refuses only the deletions of one replica of a marker, whose blob stands for a partition without a quorum.
func TestS3PublicUploadSucceedsWhileAnotherPartitionRefusesWrites(t *testing.T) {
	t.Parallel()
	s := startSnapshotSetup(t)
	b := createS3Bucket(t, s.server.url, s.key, "public", types.BucketCannedACLPublicRead)
	var failedPath atomic.Value
	s.link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete && isMarkerRequest(r) && (failedPath.CompareAndSwap(nil, r.URL.Path) || failedPath.Load() == r.URL.Path) {
			http.Error(w, "no quorum", http.StatusServiceUnavailable)
			return
		}
		s.link.gateway.ServeHTTP(w, r)
	})
	require.NoError(t, s.bucket.putObject("private", []byte("private")))
	require.NoError(t, b.putObject("public", []byte("public")))
}
