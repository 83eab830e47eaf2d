package e2e_test

import (
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"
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
