package e2e_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletionThroughALoadBalancerNeedsItsReservation(t *testing.T) {
	runWithLoadBalancers(t, func(t *testing.T, c *localCluster, url string) {
		proxy := newGatewayClient(url, c.Token)
		path := "/v1/blobs/" + proxy.putBlobs(t, 1)[0].getID()
		proxy.sendRequest(t, http.MethodDelete, path, nil).requireStatus(t, http.StatusPreconditionRequired)
		proxy.sendRequest(t, http.MethodGet, path+"/certificate", nil).requireStatus(t, http.StatusOK)
		refusal := proxy.sendRequest(t, http.MethodDelete, path, nil).requireStatus(t, http.StatusPreconditionRequired)
		proxy.sendRequest(t, http.MethodDelete, path, nil, "X-Reservation", "none, "+refusal.header.Get("X-Reservation")).requireStatus(t, http.StatusNoContent)
	})
}

// Only the edge sees that the connection is a proxy's.
func TestDeletionFromATrustedProxyOfAnEdgeNeedsItsReservation(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t)
	c.restartEdge(t, "--trusted-proxy=127.0.0.0/8")
	id := c.getEdge().putBlobs(t, 1)[0].getID()
	for _, proxyHeader := range []string{"", "PROXY TCP4 198.51.100.1 198.51.100.2 1234 80\r\n"} {
		request := fmt.Sprintf("%sDELETE /v1/blobs/%s HTTP/1.1\r\nHost: edge\r\nAuthorization: Bearer %s\r\nConnection: close\r\n\r\n", proxyHeader, id, c.Token)
		require.Contains(t, exchangeText(t, c.Edges[0].URL, request), "HTTP/1.1 428 ")
	}
}
