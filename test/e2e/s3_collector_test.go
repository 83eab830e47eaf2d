package e2e_test

import (
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// pruneReferences deletes what failed writes have left, and makes all writes in progress fail.
func (s *s3Server) pruneReferences(t *testing.T) {
	output, err := s.runServiceCommand("prune", "--min-age=0s")
	require.NoError(t, err, output)
	s.purgeOrphans(t)
}

func TestS3KeepsDeletedContentPrivatelyUntilItsBucketIsPurged(t *testing.T) {
	t.Parallel()
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		s := startS3Setup(t, newLocation(t), "--retention=1h")
		for _, name := range []string{"purged", "retained"} {
			b := createS3Bucket(t, s.server.url, s.alice, name, "public-read")
			require.NoError(t, b.putObject("key", []byte(name)))
			require.NoError(t, b.deleteObject("key"))
			s.requireAnonymousStatuses(t, "/"+name+"/key", []byte(name), http.StatusNotFound, http.StatusNotFound)
		}
		s.server.waitUntilCollected(t)
		require.Len(t, s.listObjectReferences(t, t), 2)

		output, err := s.server.runCommand("purge", "misspelled")
		require.Error(t, err)
		require.Contains(t, output, `neither a bucket "misspelled"`)
		output, err = s.server.runCommand("purge", "purged")
		require.NoError(t, err, output)
		s.server.waitUntilCollected(t)
		references := s.listObjectReferences(t, t)
		require.Len(t, references, 1)
		require.Equal(t, computeID([]byte("retained")), references[0].BlobID)

		s.server.restartWithFlag(t, "--retention=0")
		s.server.waitUntilCollected(t)
		require.Empty(t, s.listObjectReferences(t, t))
	})
}

func TestS3WithdrawsAnObjectWhileOtherDeletionsStall(t *testing.T) {
	t.Parallel()
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		s := startS3Setup(t, newLocation(t))
		b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
		const stalledCount, attemptTimeout = 48, 45 * time.Second
		for index := range stalledCount {
			require.NoError(t, b.putObject(strconv.Itoa(index), []byte("stalled")))
		}
		for _, key := range []string{"acknowledged", "killed"} {
			require.NoError(t, b.putObject(key, []byte(key)))
		}
		var attemptedGrants sync.Map
		var isRefusing atomic.Bool
		_, release := s.proxy.holdWrites(t, func(r *http.Request) bool {
			isStalled := strings.Contains(r.URL.Path, computeID([]byte("stalled")))
			if name := r.URL.Query().Get("reference"); isStalled && strings.Contains(name, "/grant-") {
				attemptedGrants.Store(name, true)
			}
			return isStalled || isRefusing.Load()
		})
		waitForAllAttempts := func() {
			require.Eventually(t, func() bool { return len(maps.Collect(attemptedGrants.Range)) == stalledCount },
				attemptTimeout, 50*time.Millisecond, "stalled deletions block the later ones")
		}
		startTime := time.Now()
		for index := range stalledCount {
			// A burst could exceed the database's connections, and nothing repeats a refused request.
			s.startSigned(t, http.MethodDelete, "/bucket/"+strconv.Itoa(index))
			s.waitForStatusByKey(t, "/bucket/"+strconv.Itoa(index), http.StatusNotFound)
		}
		waitForAllAttempts()
		require.Less(t, time.Since(startTime), attemptTimeout, "stalled deletions block the later ones")
		require.NoError(t, b.setACL("acknowledged", privateACL))
		s.requireAnonymousStatuses(t, "/bucket/acknowledged", []byte("acknowledged"), http.StatusForbidden, http.StatusNotFound)

		isRefusing.Store(true)
		s.startSigned(t, http.MethodPut, "/bucket/killed?acl", "X-Amz-Acl", "private")
		s.waitForStatusByKey(t, "/bucket/killed", http.StatusForbidden)
		s.server.process.stopWithSignal(t, syscall.SIGKILL)
		attemptedGrants.Clear()
		isRefusing.Store(false)
		s.server.startProcess(t)
		waitForAllAttempts()
		s.waitUntilPrivateByID(t, "killed")
		release()
		s.server.waitUntilCollected(t)
		s.waitUntilPrivateByID(t, "stalled")
	})
}

func TestS3WithdrawsAnObjectWhileMostGatewaysAreReadOnly(t *testing.T) {
	t.Parallel()
	for _, gatewayCount := range []int64{2, 3} {
		link, server, b := startS3BehindLink(t, []byte("content"), false)
		var requestCount atomic.Int64
		link.setHandler(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/token" { // Each key check reaches the working gateway.
				requestCount.Store(0)
			}
			if r.Method == http.MethodDelete && requestCount.Add(1)%gatewayCount != 0 {
				writeUnavailable(w)
			} else {
				link.gateway.ServeHTTP(w, r)
			}
		})
		require.NoError(t, b.setACL("key", privateACL))
		newGatewayClient(link.url, "").sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte("content")), nil).
			requireStatus(t, http.StatusNotFound)
		server.waitUntilCollected(t)
	}
}

func TestS3TakesNo404OfAProxyForATombstone(t *testing.T) {
	t.Parallel()
	link, _, b := startS3BehindLink(t, []byte("content"), false)
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			http.NotFound(w, r)
		} else {
			link.gateway.ServeHTTP(w, r)
		}
	})
	require.Equal(t, "ServiceUnavailable", getErrorCode(b.deleteObject("key")))
	require.Equal(t, "NoSuchKey", b.getContentID(t, "key"))
	link.setHandler(link.gateway.ServeHTTP)
	s3Setup{byID: newGatewayClient(link.url, "")}.waitUntilPrivateByID(t, "content")
}
