package e2e_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// A node with an expired certificate is like a stopped one: it cannot connect before it is approved.
func TestMembersEnrollAgainWhileNoNodeCanConnect(t *testing.T) {
	t.Parallel()
	directory, hosts, gateway := deployCluster(t)
	blobs := gateway.putBlobs(t, 3)
	for _, host := range hosts {
		host.process.stopWithSignal(t, syscall.SIGTERM)
	}
	for _, host := range hosts[:3] {
		host.startProcess(t)
	}
	hosts[0].waitUntilReady(t)
	for _, host := range hosts[3:] {
		host.enrollProcess(t, directory)
	}
	for _, host := range hosts[3:] {
		host.startProcess(t)
	}
	gateway.waitUntilWritable(t)
	gateway.checkBlobs(t, blobs)
}

func TestNodesEnrollAgainAfterAllLoseTheirIdentities(t *testing.T) {
	t.Parallel()
	directory, hosts, gateway := deployCluster(t)
	blobs, nodes, gatewayHost := gateway.putBlobs(t, 3), hosts[3:7], hosts[7]
	enrollAndStart := func(node *testHost, flags ...string) {
		grant := requireSuccess(t, node.createRequest(t), append([]string{"enroll", "approve", "--dir", directory}, flags...)...)
		requireSuccess(t, grant, "enroll", "accept", "--dir", node.directory)
		node.startProcess(t)
	}
	require.Contains(t, runCommand(t, nodes[0].createRequest(t), "enroll", "approve", "--read-only", "--dir", directory).stderr, "other keys")
	gatewayHost.process.stopWithSignal(t, syscall.SIGTERM)
	for _, node := range nodes {
		node.process.stopWithSignal(t, syscall.SIGTERM)
		require.NoError(t, os.RemoveAll(filepath.Join(node.directory, "identity")))
	}
	for _, node := range nodes {
		enrollAndStart(node, "--read-only")
	}
	for _, node := range nodes {
		node.waitUntilReady(t)
	}
	for _, node := range nodes {
		node.process.stopWithSignal(t, syscall.SIGTERM)
		enrollAndStart(node, "--replace", "--force")
		node.waitUntilReady(t)
	}
	gatewayHost.startProcess(t)
	waitUntilSettled(t, directory)
	gateway.waitUntilWritable(t)
	gateway.checkBlobs(t, blobs)
}

func TestReplaceRevokesAnAdminAndTheOnlyReadOnlyGateway(t *testing.T) {
	t.Parallel()
	directory, hosts, _ := deployCluster(t)
	replacedDirectory := enrollAdmin(t, directory, "second")
	requireSuccess(t, "", "token", "list", "--dir", enrollAdmin(t, directory, "second", "--replace"))
	requireFailure(t, "revoked", "token", "list", "--dir", replacedDirectory)

	keyID := requireSuccess(t, "", "writer-key", "list", "--dir", directory)[:8]
	requireSuccess(t, "", "writer-key", "retire", keyID, "--force", "--dir", directory)
	request := newHost(t, "gateway", "web").createRequest(t)
	require.Contains(t, runCommand(t, request, "enroll", "approve", "--dir", directory).stderr, "--replace")
	requireSuccess(t, request, "enroll", "approve", "--replace", "--force", "--dir", directory)
	waitUntilRefused(t, hosts[len(hosts)-1], hosts[3])
}

func TestApproveRefusesAMembersSigningKeyWithAnotherTLSKey(t *testing.T) {
	t.Parallel()
	directory, hosts, _ := deployCluster(t)
	var original, other map[string]any
	require.NoError(t, json.Unmarshal([]byte(hosts[3].createRequest(t)), &original))
	require.NoError(t, json.Unmarshal([]byte(newHost(t, "node", hosts[3].id).createRequest(t)), &other))
	original["keys"].(map[string]any)["tls_key"] = other["keys"].(map[string]any)["tls_key"]
	for range 2 {
		request, err := json.Marshal(original)
		require.NoError(t, err)
		require.Contains(t, runCommand(t, string(request), "enroll", "approve", "--dir", directory).stderr, "has not signed")
		delete(original, "signature")
	}
}

func TestUpResumesWithoutARevokedGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append([]string{"--gateways=2"}, smallClusterFlags...)...)
	blobs := c.getGateway(0).putBlobs(t, 1)
	c.runOperatorCommand(t, "revoke", "gateway", "g0")
	c.up.stopWithSignal(t, syscall.SIGINT)
	c = startCluster(t, c.directory)
	require.Len(t, c.Gateways, 1)
	c.getGateway(0).checkBlobs(t, blobs)
}
