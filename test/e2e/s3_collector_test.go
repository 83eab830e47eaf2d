package e2e_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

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
