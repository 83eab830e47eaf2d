package e2e_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

// The link refuses only the deletions of one marker, whose blob stands for a partition without a quorum.
func TestS3PublicUploadSucceedsWhileAnotherPartitionRefusesWrites(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8561)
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
