package e2e_test

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 7010.
func TestS3FinishesARefusedWithdrawalOfAnUnmigratedObject(t *testing.T) {
	t.Parallel()
	old := startLegacyS3Setup(t, catalogtest.NewSQLiteLocation(t))
	require.NoError(t, createS3Bucket(t, old.server.url, old.alice, "bucket", "public-read").putObject("key", []byte("key")))
	old.server.process.stopWithSignal(t, syscall.SIGTERM)
	old.proxy.setHandler(func(r *http.Request, forward func() int) {
		if !strings.Contains(r.URL.Query().Get("reference"), "/0-") {
			forward()
		}
	})
	s := old.startUpgradedServer(t)
	s.startSigned(t, http.MethodPut, "/bucket/key?acl", "X-Amz-Acl", "private")
	waitUntil(t, func(c *assert.CollectT) {
		s.byKey.sendRequest(c, http.MethodGet, "/bucket/key", nil).requireStatus(c, http.StatusForbidden)
	})
	s.server.process.stopWithSignal(t, syscall.SIGKILL)
	old.proxy.setHandler(nil)
	s.server.startProcess(t)
	s.server.waitUntilCollected(t)
	s.requireObject(t, newS3Bucket(t, s.server.url, s.alice, "bucket"), "key", false)
}
