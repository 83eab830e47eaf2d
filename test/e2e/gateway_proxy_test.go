package e2e_test

import (
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func newGatewayProxy(t *testing.T, c *localCluster) *httputil.ReverseProxy {
	gatewayURL, err := url.Parse(c.Gateways[0].URL)
	require.NoError(t, err)
	return httputil.NewSingleHostReverseProxy(gatewayURL)
}
