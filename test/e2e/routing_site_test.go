package e2e_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 7265.
func TestLoadBalancerRecipesRouteSitesAndSignedReadsAroundAPausedGateway(t *testing.T) {
	runWithLoadBalancers(t, func(t *testing.T, c *localCluster, url string) {
		skipWithoutPyJWT(t)
		files := map[string]string{}
		for index := range 12 {
			files[fmt.Sprint(index)] = fmt.Sprint("content ", index)
		}
		id := commandCaller{c.Gateways[0].URL, c.Token}.requireSuccess(t, "site", "put", writeTree(t, files), "--visibility", "public")[:64]
		issuer, reader := c.addIssuer(t, "EdDSA"), newGatewayClient(url, "")
		var paths []string
		for name, content := range files {
			blobPath := "/v1/blobs/" + computeID([]byte(content))
			token := issuer.signToken(t, "initial", "read", map[string]any{"blob": computeID([]byte(content))})
			paths = append(paths, "/v1/sites/"+id+"/"+name, strings.Replace(blobPath, "/v1", "/v1/signed/"+token, 1))
		}
		for _, gateway := range c.Gateways {
			waitForStatusCode(t, newGatewayClient(gateway.URL, ""), http.MethodGet, paths[1], http.StatusOK)
		}
		require.NoError(t, syscall.Kill(c.Gateways[0].PID, syscall.SIGSTOP))
		defer killProcess(t, c.Gateways[0])
		var reads sync.WaitGroup
		for _, path := range paths {
			reads.Go(func() {
				reader.sendRequest(backgroundFailures{t}, http.MethodGet, path, nil).requireStatus(backgroundFailures{t}, http.StatusOK)
			})
		}
		reads.Wait()
	})
}
