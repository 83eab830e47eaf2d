package e2e_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEdgeKeepsAnHTTP2ConnectionBeyondAThousandRequests(t *testing.T) {
	t.Parallel()
	e := startEdge(t, serveCacheable([]byte("content")))
	var dialCount atomic.Int32
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	for range 1100 { // nginx closes a connection after 1,000 by default.
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+e.http2Address+anyBlobPath, nil)
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	require.EqualValues(t, 1, dialCount.Load())
}
