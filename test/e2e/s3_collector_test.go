package e2e_test

import (
	"context"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestS3WithdrawsAnObjectWhileAnotherOwnersDeletionStalls(t *testing.T) {
	t.Parallel()
	catalogtest.RunOnEachDatabase(t, func(t *testing.T, newLocation catalogtest.NewLocation) {
		s := startS3Setup(t, newLocation(t))
		stalled, _ := s.createBucketWithObject(t, "stalled")
		withdrawn := createS3Bucket(t, s.server.url, s.bob, "withdrawn", "public-read")
		require.NoError(t, withdrawn.putObject("key", []byte("withdrawn")))
		isStalled := make(chan struct{})
		reportStall := sync.OnceFunc(func() { close(isStalled) })
		s.proxy.setHandler(func(r *http.Request, forward func() int) {
			if !strings.Contains(r.URL.Path, computeID([]byte("stalled"))) {
				forward()
				return
			}
			reportStall()
			<-t.Context().Done()
		})
		require.NoError(t, stalled.deleteObject("key"))
		<-isStalled
		require.NoError(t, withdrawn.setACL("key", privateACL))
		s.waitUntilPrivateByID(t, "withdrawn")
	})
}

func TestS3WithdrawsAnObjectWhileOtherDeletionsOfItsOwnerFail(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	const failingCount = 48
	for index := range failingCount {
		require.NoError(t, b.putObject(strconv.Itoa(index), []byte("failing")))
	}
	require.NoError(t, b.putObject("key", []byte("withdrawn")))
	var attemptedReferences sync.Map
	s.proxy.setHandler(func(r *http.Request, forward func() int) {
		if strings.Contains(r.URL.Path, computeID([]byte("failing"))) {
			attemptedReferences.Store(r.URL.Query().Get("reference"), true)
		} else {
			forward()
		}
	})
	for index := range failingCount {
		require.NoError(t, b.deleteObject(strconv.Itoa(index)))
	}
	require.Eventually(t, func() bool { return len(maps.Collect(attemptedReferences.Range)) == failingCount },
		45*time.Second, 50*time.Millisecond, "failing deletions block the later ones")
	require.NoError(t, b.setACL("key", privateACL))
	s.waitUntilPrivateByID(t, "withdrawn")
	s.proxy.setHandler(nil)
	s.server.waitUntilCollected(t)
}

func TestS3WithdrawsAnObjectWhenEverySecondRequestReachesAReadOnlyGateway(t *testing.T) {
	t.Parallel()
	link, server, b := startS3BehindLink(t, []byte("content"), false)
	var requestCount atomic.Int64
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if requestCount.Add(1)%2 == 0 && r.Method == http.MethodDelete {
			writeUnavailable(w)
		} else {
			link.gateway.ServeHTTP(w, r)
		}
	})
	require.NoError(t, b.setACL("key", privateACL))
	s3Setup{byID: newGatewayClient(link.url, "")}.waitUntilPrivateByID(t, "content")
	server.waitUntilCollected(t)
}

func TestS3StalledDeletionsOfARestoredCatalogDoNotBlockTheirBatch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	link := startFaultyLink(t, c)
	server := startS3Server(t, link.url, catalogtest.NewSQLiteLocation(t), "--deletion-delay=0s")
	output, err := server.runCommand("finish-restore")
	require.NoError(t, err, output)
	b := createS3Bucket(t, server.url, server.createKey(t, c.Token), "bucket", "public-read")
	require.NoError(t, b.putObject("key", []byte("first")))
	const stalledCount = 48
	for index := range stalledCount {
		require.NoError(t, b.putObject(strconv.Itoa(index), []byte("stalled")))
	}
	// The first batch is held until all stalled deletions are queued, so that the second contains them all.
	var hasBatchStarted atomic.Bool
	var attemptedReferences sync.Map
	queueing, finishQueueing := context.WithCancel(t.Context())
	defer finishQueueing()
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, computeID([]byte("stalled"))) {
			attemptedReferences.Store(r.URL.Query().Get("reference"), true)
			<-t.Context().Done()
		} else if strings.Contains(r.URL.Path, computeID([]byte("first"))) {
			hasBatchStarted.Store(true)
			<-queueing.Done()
		}
		link.gateway.ServeHTTP(w, r)
	})
	require.NoError(t, b.deleteObject("key"))
	require.Eventually(t, hasBatchStarted.Load, testTimeout, 50*time.Millisecond)
	for index := range stalledCount {
		require.NoError(t, b.deleteObject(strconv.Itoa(index)))
	}
	finishQueueing()
	require.Eventually(t, func() bool { return len(maps.Collect(attemptedReferences.Range)) == stalledCount },
		30*time.Second, 50*time.Millisecond, "stalled deletions block the later ones")
}

func TestS3RestoredCatalogDeletesAnObjectBesideAReadOnlyGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	link := startFaultyLink(t, c)
	server := startS3Server(t, link.url, catalogtest.NewSQLiteLocation(t), "--deletion-delay=0s")
	output, err := server.runCommand("finish-restore")
	require.NoError(t, err, output)
	b := createS3Bucket(t, server.url, server.createKey(t, c.Token), "bucket", "public-read")
	require.NoError(t, b.putObject("key", []byte("content")))
	var certificateCount, deletionCount atomic.Int64
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		// The first batch fails after its search, which the second cannot repeat.
		if strings.HasSuffix(r.URL.Path, "/certificate") && (certificateCount.Add(1)%2 == 1 || deletionCount.Load() > 0) ||
			r.Method == http.MethodDelete && deletionCount.Add(1) <= 2 {
			writeUnavailable(w)
		} else {
			link.gateway.ServeHTTP(w, r)
		}
	})
	require.NoError(t, b.deleteObject("key"))
	s3Setup{byID: newGatewayClient(link.url, "")}.waitUntilPrivateByID(t, "content")
	server.waitUntilCollected(t)
}

func TestS3WithdrawsAnObjectWhenTwoOfThreeGatewaysAreReadOnly(t *testing.T) {
	t.Parallel()
	link, server, b := startS3BehindLink(t, []byte("content"), false)
	var requestCount atomic.Int64
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/token" { // Each key check reaches the working gateway.
			requestCount.Store(0)
		}
		if r.Method == http.MethodDelete && requestCount.Add(1)%3 != 0 {
			writeUnavailable(w)
		} else {
			link.gateway.ServeHTTP(w, r)
		}
	})
	require.NoError(t, b.setACL("key", privateACL))
	s3Setup{byID: newGatewayClient(link.url, "")}.waitUntilPrivateByID(t, "content")
	server.waitUntilCollected(t)
}
