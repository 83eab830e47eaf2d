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
