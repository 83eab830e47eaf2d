package e2e_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
)

// Bug 8701. The first attempt at each gateway lasts until nginx abandons it.
func TestNginxRecipeCompletesASlowDeletionAndFailsNoRead(t *testing.T) {
	t.Parallel()
	recipe, err := os.ReadFile("../../deploy/nginx.conf")
	require.NoError(t, err)
	startGateway := func() string {
		var deletionCount atomic.Int64
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodDelete && deletionCount.Add(1) == 1 {
				<-r.Context().Done()
			} else if r.Method == http.MethodDelete {
				w.WriteHeader(http.StatusNoContent)
			}
		}))
		t.Cleanup(gateway.Close)
		return gateway.Listener.Addr().String()
	}
	address := porttest.ReserveAddress(t, "127.0.0.1")
	// A gateway that nginx marks as failed stays so.
	startNginx(t, t.TempDir(), strings.NewReplacer("listen 80", "listen "+address, "127.0.0.1:8080", startGateway(), "127.0.0.1:8081", startGateway(),
		"fail_timeout=1s", "fail_timeout=1h", "proxy_read_timeout 15s", "proxy_read_timeout 500ms").Replace(string(recipe)))
	client, path := newGatewayClient("http://"+address, ""), "/v1/blobs/"+computeID(nil)
	waitForStatusCode(t, client, http.MethodGet, "/readyz", http.StatusOK)
	for range 2 {
		client.sendRequest(t, http.MethodDelete, path, nil).requireStatus(t, http.StatusNoContent)
		client.sendRequest(t, http.MethodGet, path, nil).requireStatus(t, http.StatusOK)
	}
}

// Bug 8702.
func TestNginxRecipePassesTheDateOfTheGateway(t *testing.T) {
	t.Parallel()
	const date = "Mon, 01 Jan 2001 00:00:00 GMT"
	recipe, err := os.ReadFile("../../deploy/nginx.conf")
	require.NoError(t, err)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Date", date) }))
	t.Cleanup(gateway.Close)
	address, gatewayAddress := porttest.ReserveAddress(t, "127.0.0.1"), gateway.Listener.Addr().String()
	startNginx(t, t.TempDir(), strings.NewReplacer("listen 80", "listen "+address,
		"127.0.0.1:8080", gatewayAddress, "127.0.0.1:8081", gatewayAddress).Replace(string(recipe)))
	client := newGatewayClient("http://"+address, "")
	waitForStatusCode(t, client, http.MethodGet, "/readyz", http.StatusOK)
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
		require.Equal(t, []string{date}, client.sendRequest(t, method, "/v1/blobs/"+computeID(nil), nil).header.Values("Date"), method)
	}
}
