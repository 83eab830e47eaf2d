package e2e_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// isAdmitted reports whether the node at address starts its protocol with the identity in directory.
func isAdmitted(t require.TestingT, directory, address string) bool {
	return isAdmittedWithProtocols(t, directory, address, "gimbal/3")
}

func isAdmittedWithProtocols(t require.TestingT, directory, address string, protocols ...string) bool {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "identity", "tls.crt"), filepath.Join(directory, "identity", "tls.key"))
	require.NoError(t, err)
	connection, err := tls.Dial("tcp", address, &tls.Config{
		Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true, NextProtos: protocols,
	})
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.ReadFull(connection, make([]byte, 1))
	return err == nil
}

func waitUntilRefused(t *testing.T, revoked, node *testHost) {
	t.Helper()
	waitUntil(t, func(c *assert.CollectT) {
		assert.False(c, isAdmitted(c, revoked.directory, node.ip+testPort))
		assert.Contains(c, revoked.process.getOutput(), "the certificate is revoked")
	})
}

func TestRevokedGatewayLosesItsOpenConnections(t *testing.T) {
	t.Parallel()
	operatorDirectory, hosts, gateway := deployCluster(t)
	second, revoked := addUncachedGateway(t, operatorDirectory, gateway.token)
	blobs := revoked.putBlobs(t, 3)
	revoked.checkBlobs(t, blobs)
	require.True(t, isAdmitted(t, second.directory, hosts[3].ip+testPort))

	require.False(t, isAdmittedWithProtocols(t, second.directory, hosts[3].ip+testPort), "a format 1 peer")
	require.False(t, isAdmittedWithProtocols(t, second.directory, hosts[3].ip+testPort, "gimbal/2"), "a format 2 peer")
	revoked.sendRequest(t, http.MethodGet, "/readyz", nil).requireStatus(t, http.StatusOK)

	requireFailure(t, `no gateway is named "web-3"`, "revoke", "gateway", "web-3", "--dir", operatorDirectory)
	requireSuccess(t, "", "revoke", "gateway", second.id, "--dir", operatorDirectory)
	waitUntilRefused(t, second, hosts[3])
	waitForStatusCode(t, revoked, http.MethodGet, "/v1/blobs/"+blobs[0].getID(), http.StatusServiceUnavailable)
	waitForStatusCode(t, revoked, http.MethodGet, "/readyz", http.StatusServiceUnavailable)
	gateway.checkBlobs(t, blobs)
	require.Contains(t, requireSuccess(t, "", "writer-key", "list", "--dir", operatorDirectory), "retired web-2")
	require.NoError(t, second.process.command.Process.Signal(syscall.SIGHUP))
	waitUntil(t, func(c *assert.CollectT) { assert.Contains(c, second.process.getOutput(), "cannot renew") })
	require.Contains(t, runCommand(t, second.createRequest(t), "enroll", "approve", "--dir", operatorDirectory).stderr, "retired")

	// The name can enroll again with new keys, and the old certificate stays revoked.
	successor := newHost(t, "gateway", second.id)
	successor.enrollProcess(t, operatorDirectory)
	successor.startProcess(t)
	newGatewayClient("http://"+successor.ip+testPort, gateway.token).waitUntilWritable(t)
	require.False(t, isAdmitted(t, second.directory, hosts[3].ip+testPort))
}

func TestRemovedRevokedAndReplacedNodesLoseAccess(t *testing.T) {
	t.Parallel()
	operatorDirectory, hosts, gateway := deployCluster(t)
	for _, id := range []string{"e", "f"} {
		added := newHost(t, "node", id)
		added.enrollProcess(t, operatorDirectory)
		added.startProcess(t)
	}
	waitUntilSettled(t, operatorDirectory)
	requireSuccess(t, "", "nodes", "activate", "e", "f", "--wait", "--dir", operatorDirectory)
	blobs := gateway.putBlobs(t, 10)
	removed, revoked, replaced, remaining := hosts[3], hosts[4], hosts[5], hosts[6]

	requireSuccess(t, "", "nodes", "remove", removed.id, "--wait", "--dir", operatorDirectory)
	waitUntilRefused(t, removed, remaining)
	requireSuccess(t, "", "revoke", "node", revoked.id, "--wait", "--dir", operatorDirectory)
	waitUntilRefused(t, revoked, remaining)
	require.Equal(t, []string{"c", "d", "e", "f"}, waitUntilSettled(t, operatorDirectory).getNodeIDs("active"))

	successor := newHost(t, "node", replaced.id)
	grant := requireSuccess(t, successor.createRequest(t), "enroll", "approve", "--replace", "--dir", operatorDirectory)
	requireSuccess(t, grant, "enroll", "accept", "--dir", successor.directory)
	waitUntilRefused(t, replaced, remaining)
	successor.startProcess(t)
	waitUntilSettled(t, operatorDirectory)
	require.True(t, isAdmitted(t, successor.directory, remaining.ip+testPort))
	gateway.checkBlobs(t, blobs)
}

func TestRevokedOperatorStaysRefusedAfterTheControllersLoseTheirDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	directory := t.TempDir()
	request := requireSuccess(t, "", "enroll", "request", "admin", "second", "--dir", directory)
	requireSuccess(t, requireSuccess(t, request, "enroll", "approve", "--dir", c.directory), "enroll", "accept", "--dir", directory)
	requireSuccess(t, "", "status", "--dir", directory)
	requireFailure(t, "cannot be revoked", "revoke", "admin", "admin", "--dir", directory)

	c.runOperatorCommand(t, "revoke", "admin", "second", "--wait")
	requireFailure(t, "the certificate is revoked", "status", "--dir", directory)
	killProcess(t, c.Controllers[0])
	require.NoError(t, os.RemoveAll(c.Controllers[0].DataDirectory))
	startProcess(t, c.Controllers[0].Command...)
	// The first call that connects arrives before the controller has recovered the revocation.
	waitUntil(t, func(collect *assert.CollectT) {
		assert.Contains(collect, runCommand(t, "", "token", "create", "late", "--dir", directory).stderr, "the certificate is revoked")
	})
	require.NotContains(t, c.runOperatorCommand(t, "token", "list"), "late")
}

func TestRevokedGatewayWithoutAControllerIsNotReady(t *testing.T) {
	t.Parallel()
	operatorDirectory, hosts, gateway := deployCluster(t)
	second, revoked := addUncachedGateway(t, operatorDirectory, gateway.token)
	second.waitUntilReady(t)
	require.NoError(t, second.process.command.Process.Signal(syscall.SIGSTOP))
	requireSuccess(t, "", "revoke", "gateway", second.id, "--dir", operatorDirectory)
	for _, node := range hosts[3:7] {
		waitUntil(t, func(c *assert.CollectT) { assert.False(c, isAdmitted(c, second.directory, node.ip+testPort)) })
	}
	for _, controller := range hosts[:3] {
		controller.process.stopWithSignal(t, syscall.SIGKILL)
	}
	require.NoError(t, second.process.command.Process.Signal(syscall.SIGCONT))
	waitForStatusCode(t, revoked, http.MethodGet, "/readyz", http.StatusServiceUnavailable)
	gateway.sendRequest(t, http.MethodGet, "/readyz", nil).requireStatus(t, http.StatusOK)
}
