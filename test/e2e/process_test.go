package e2e_test

import (
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestGatewayRefusesAKeyWithAnEmptyCertificatePath(t *testing.T) {
	t.Parallel()
	directory, host := t.TempDir(), newHost(t, "gateway", "g0")
	requireSuccess(t, "", "init", "--dir", directory, "--controller", host.ip+":17401", "--node", host.ip+":17402", "--gateway", host.ip+testPort)
	host.directory, host.flags = filepath.Join(directory, "gateways", "g0"), []string{"--tls-cert=", "--tls-key=server.key"}
	host.startProcess(t)
	waitUntil(t, func(c *assert.CollectT) { assert.Contains(c, host.process.getOutput(), "load --tls-cert") })
}

func TestHangupDoesNotKillADrainingGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	gateway, blob := c.getGateway(0), testBlob{size: 40 << 20}
	gateway.putBlob(t, blob)
	response, err := gateway.client.Get(gateway.url + "/v1/blobs/" + blob.getID())
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, syscall.Kill(c.Gateways[0].PID, syscall.SIGTERM))
	waitUntil(t, func(c *assert.CollectT) {
		if connection, err := net.Dial("tcp", strings.TrimPrefix(gateway.url, "http://")); !assert.Error(c, err) {
			connection.Close()
		}
	})
	require.NoError(t, syscall.Kill(c.Gateways[0].PID, syscall.SIGHUP))
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
}

func TestGatewayServesWhileNothingReadsItsLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	killProcess(t, c.Gateways[0])
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	command := exec.Command(c.Gateways[0].Command[0], append(c.Gateways[0].Command[1:], "--access-log")...)
	command.Stdout, command.Stderr = writer, writer
	require.NoError(t, command.Start())
	defer func() {
		assert.NoError(t, command.Process.Kill())
		_ = command.Wait()
	}()
	gateway := c.getGateway(0)
	gateway.waitUntilWritable(t)
	gateway.client.Timeout = 30 * time.Second
	// The lines exceed the 64 KiB of a pipe.
	for range 1000 {
		gateway.sendRequest(t, http.MethodGet, "/v1/blobs/invalid", nil).requireStatus(t, http.StatusBadRequest)
	}
}
