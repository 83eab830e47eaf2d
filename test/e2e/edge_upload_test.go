package e2e_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/knownbug"
)

func TestUploadThroughTheEdgeLeavesAGatewayThatPausesAfterTheBody(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 331)
	e := startEdge(t, http.HandlerFunc(refuseRequest))
	var pausedAddress atomic.Value
	e.setHandler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		address := r.Context().Value(http.LocalAddrContextKey).(net.Addr).String()
		if r.Method == http.MethodPut {
			_, _ = io.Copy(io.Discard, r.Body)
			pausedAddress.Store(address)
		}
		if pausedAddress.Load() == address {
			<-r.Context().Done()
		}
	}))
	c, err := client.New(client.Config{URL: e.url, StallTimeout: 3 * time.Second, RetryBudget: -1})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	_, err = c.PutBytes(ctx, make([]byte, 8<<20))
	require.ErrorContains(t, err, "no progress for 3s")
}
