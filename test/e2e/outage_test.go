package e2e_test

import (
	"bytes"
	"io"
	"net/http"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCurlFailsWhenTooManyShardsStopDuringARead(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	// The blob is larger than the gateway's read-ahead and the socket buffers together.
	gateway, blob := c.getGateway(0), testBlob{size: 128 << 20}
	gateway.putBlob(t, blob)
	path := "/v1/blobs/" + blob.getID()
	curl := exec.CommandContext(t.Context(), "curl", "--silent", "--noproxy", "*", gateway.url+path)
	output, err := curl.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, curl.Start())
	var received bytes.Buffer
	_, err = io.CopyN(&received, output, 1<<20)
	require.NoError(t, err)

	for _, node := range c.Nodes[:3] {
		killProcess(t, node)
	}
	_, err = io.Copy(&received, output)
	require.NoError(t, err)
	require.Error(t, curl.Wait())
	require.True(t, bytes.HasPrefix(blob.getContent(), received.Bytes()), "the bytes before the reset are wrong")
	metrics := newGatewayClient(c.Gateways[0].MetricsURL, "").sendRequest(t, http.MethodGet, "", nil).requireStatus(t, http.StatusOK)
	require.Contains(t, string(metrics.body), "gimbal_gateway_stream_errors_total 1\n")
	gateway.sendRequest(t, http.MethodGet, path, nil).requireStatus(t, http.StatusServiceUnavailable)
}
