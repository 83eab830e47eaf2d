package e2e_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const failoverLimit = 3 * time.Second

func TestS3ReadsFromItsFallbackPromptlyWhenAGatewayIsSilent(t *testing.T) {
	t.Parallel()
	link, server, _ := startS3BehindLink(t, []byte("content"), true)
	link.setHandler(ignoreRequest)
	startTime := time.Now()
	newGatewayClient(server.url, "").sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusOK)
	require.Less(t, time.Since(startTime), failoverLimit)
}

func TestS3RefusesAReadPromptlyWhenPostgreSQLIsSilent(t *testing.T) {
	t.Parallel()
	s := startPostgresSetup(t)
	require.NoError(t, createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read").putObject("key", []byte("content")))
	defer s.beginTransaction(t, "LOCK TABLE objects").Rollback() //nolint:errcheck // It has changed nothing.
	startTime := time.Now()
	newGatewayClient(s.server.url, "").sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusServiceUnavailable)
	require.Less(t, time.Since(startTime), failoverLimit)
}
