package e2e_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

// failoverLimit is twice the edge's timeout for a gateway's status line.
const failoverLimit = 3 * time.Second

func TestEdgeRepeatsAStreamWhoseGatewayPausesAfterItsRedirect(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 520)
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	var pausedServer atomic.Value
	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch server := r.Context().Value(http.ServerContextKey); {
		case pausedServer.CompareAndSwap(nil, server):
			w.Header().Set("X-Accel-Redirect", "@stream")
			w.WriteHeader(http.StatusTemporaryRedirect)
		case pausedServer.Load() == server:
			ignoreRequest(w, r)
		default:
			serveCacheable([]byte("content"))(w, r)
		}
	}))
	startTime := time.Now()
	response := e.sendGet(t, anyBlobPath)
	require.Less(t, time.Since(startTime), failoverLimit)
	response.requireStatus(t, http.StatusOK)
}

func TestS3ReadsFromItsFallbackPromptlyWhenAGatewayIsSilent(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 521)
	link, server, _ := startS3BehindLink(t, []byte("content"), true)
	link.setHandler(ignoreRequest)
	startTime := time.Now()
	newGatewayClient(server.url, "").sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusOK)
	require.Less(t, time.Since(startTime), failoverLimit)
}
