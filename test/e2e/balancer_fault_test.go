package e2e_test

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Bugs 8289 and 8290.
func TestLoadBalancerRecipesSurviveLongRedirectsAndARollingRestart(t *testing.T) {
	runWithLoadBalancers(t, func(t *testing.T, c *localCluster, url string) {
		reader, blobs := newGatewayClient(url, ""), c.getGateway(0).putBlobs(t, 12)
		for _, content := range blobs {
			response := reader.sendRequest(t, http.MethodGet, "/v1/sites/"+content.getID()+"?state="+strings.Repeat("a", 7000), nil)
			require.Less(t, response.status, http.StatusInternalServerError)
		}
		killProcess(t, c.Gateways[0])
		reader.checkBlobs(t, blobs)
		startProcess(t, c.Gateways[0].Command...)
		waitForStatusCode(t, c.getGateway(0), http.MethodGet, "/readyz", http.StatusOK)
		time.Sleep(5 * time.Second) // The drain-delay of docs/configuration.md.
		killProcess(t, c.Gateways[1])
		reader.checkBlobs(t, blobs)
	})
}

// Bug 8291. With the cluster paused, each gateway is cut off.
func TestCutOffGatewayTellsOnlyABalancerToTryAnother(t *testing.T) {
	runWithLoadBalancers(t, func(t *testing.T, c *localCluster, url string) {
		gateway := c.getGateway(0)
		path := "/v1/blobs/" + gateway.putBlobs(t, 1)[0].getID()
		for _, process := range append(c.Nodes, c.Controllers...) {
			require.NoError(t, syscall.Kill(process.PID, syscall.SIGSTOP))
			defer killProcess(t, process)
		}
		waitUntil(t, func(collect *assert.CollectT) {
			for _, path := range []string{path, "/readyz"} {
				gateway.sendRequest(collect, http.MethodGet, path, nil, "X-Balancer", "1").requireStatus(collect, http.StatusBadGateway)
			}
		})
		gateway.sendRequest(t, http.MethodGet, path, nil).requireStatus(t, http.StatusServiceUnavailable)
		waitUntil(t, func(collect *assert.CollectT) {
			require.Len(collect, newGatewayClient(url, "").sendRequest(collect, http.MethodGet, path, nil).header.Values("Retry-After"), 1)
		})
	})
}

// Bug 8291. No read shows nginx that the gateway is paused.
func TestLoadBalancerRecipesMoveDeletionsFromAPausedGateway(t *testing.T) {
	runWithLoadBalancers(t, func(t *testing.T, c *localCluster, url string) {
		arguments := []string{"delete", "--gateway", url, "--token", c.Token}
		for _, content := range c.getGateway(1).putBlobs(t, 12) {
			arguments = append(arguments, content.getID())
		}
		require.NoError(t, syscall.Kill(c.Gateways[0].PID, syscall.SIGSTOP))
		defer killProcess(t, c.Gateways[0])
		waitUntil(t, func(collect *assert.CollectT) {
			result := runCommand(t, "", arguments...)
			require.NoError(collect, result.err, result.stderr)
		})
	})
}
