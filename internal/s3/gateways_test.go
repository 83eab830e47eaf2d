package s3

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/port/porttest"
)

// versitygw answers a wrapped S3 error with 500.
func TestTranslateErrorUnwrapsAnS3Error(t *testing.T) {
	require.Equal(t, errClusterUnavailable, new(gateways).translateError(fmt.Errorf("certify: %w", errClusterUnavailable)))
}

// The client probes a gateway that is down four times a second.
func TestFailedDialKeepsTheConnectionsToOtherGateways(t *testing.T) {
	running := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { w.Header().Set("X-Client", r.RemoteAddr) }))
	defer running.Close()
	httpClient := &http.Client{Transport: gatewayTransport{Transport: client.NewTransport()}}
	defer httpClient.CloseIdleConnections()
	getClientAddress := func() string {
		response, err := httpClient.Head(running.URL)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.Header.Get("X-Client")
	}
	expected := getClientAddress()
	_, err := httpClient.Head("http://" + porttest.ReserveAddress(t, "127.0.0.1")) //nolint:bodyclose // It fails.
	require.Error(t, err)
	require.Equal(t, expected, getClientAddress())
}
