package s3

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

func TestOnlyAdditionsWaitForAVerification(t *testing.T) {
	const header = "X-Verify-Slivers"
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(header, r.Header.Get(header))
	}))
	defer gateway.Close()
	transport := gatewayTransport{client.NewTransport()}
	defer transport.CloseIdleConnections()
	for operation, expected := range map[string]string{"certificate": "false", "publish": "false", "references": ""} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway.URL+"/v1/blobs/id/"+operation+"?reference=s3/name", nil)
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.Header.Get(header), operation)
	}
}
