package e2e_test

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestS3ServesReadsAfterAnOutageHasInterruptedItsCheckpoint(t *testing.T) {
	t.Parallel()
	s := startSnapshotSetup(t)
	require.NoError(t, s.bucket.putObject("other", nil))
	s.crashInstance(t, syscall.SIGTERM)
	s.refuseRequests(func(r *http.Request) bool {
		return r.Method != http.MethodGet || strings.HasSuffix(r.URL.Path, "/certificate")
	})
	process := startProcess(t, slices.Concat([]string{s.server.executablePath}, s.server.catalogFlags, s.server.serveFlags, s.server.gatewayFlags)...)
	waitUntil(t, func(c *assert.CollectT) { require.Contains(c, process.getOutput(), "listening") })
	require.Equal(t, computeID([]byte("key")), s.bucket.getContentID(t, "key"))
}
