package e2e_test

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// TestRunbookUploadKeepsALostBlobPrivate runs the upload command of GimbalBlobsLost in docs/runbooks.md.
func TestRunbookUploadKeepsALostBlobPrivate(t *testing.T) {
	t.Parallel()
	runbooks, err := os.ReadFile("../../docs/runbooks.md")
	require.NoError(t, err)
	command := regexp.MustCompile("`gimbal (put .*)FILE`").FindStringSubmatch(string(runbooks))
	require.NotNil(t, command, "the runbook has no upload command")

	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	token := strings.TrimSpace(c.runOperatorCommand(t, "token", "create", "studio", "--allow-delete"))
	owner, anonymous := newGatewayClient(c.Gateways[0].URL, token), newGatewayClient(c.Gateways[0].URL, "")
	content := strings.Repeat("private ", 40_000)
	id := computeID([]byte(content))
	requireSuccess(t, content, "put", "-", "--visibility=private", "--gateway", c.Gateways[0].URL, "--token", token)
	waitUntilSettled(t, c.directory)
	for _, node := range c.Nodes[:3] {
		killProcess(t, node)
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
	}
	for _, node := range c.Nodes[:3] {
		startProcess(t, node.Command...)
	}
	c.waitForHealth(t, "reads_unavailable", 0, "nodes n0, n1, n2: missing data")
	c.runOperatorCommand(t, "nodes", "declare-lost", "n0", "n1", "n2")
	c.waitForHealth(t, "reads_unavailable", 0, "blobs that cannot be rebuilt: 1;")

	requireSuccess(t, content, append(strings.Fields(command[1]), "-", "--dir", c.directory)...)
	c.waitForHealth(t, "healthy", 1)
	anonymous.sendRequest(t, http.MethodGet, "/v1/blobs/"+id, nil).requireStatus(t, http.StatusNotFound)
	// The owner's reference alone keeps the data once that of the upload has ended.
	requireSuccess(t, "", "delete", id, "--reference=recovery", "--dir", c.directory)
	require.Equal(t, content, requireSuccess(t, "", "get", id, "--gateway", c.Gateways[0].URL, "--token", token))
	owner.sendRequest(t, http.MethodDelete, "/v1/blobs/"+id, nil).requireStatus(t, http.StatusNoContent)
	waitUntil(t, func(collect *assert.CollectT) {
		assert.Empty(collect, runCommand(t, "", "list", "--dir", c.directory).stdout)
	})
}
