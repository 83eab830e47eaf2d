package e2e_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

// loseThreeDisks makes the lostCount blobs of c unreadable, and declares that loss.
func (c *localCluster) loseThreeDisks(t *testing.T, lostCount int) {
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
	c.waitForHealth(t, "reads_unavailable", 0, fmt.Sprintf("blobs that cannot be rebuilt: %d;", lostCount))
}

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
	c.loseThreeDisks(t, 1)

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

// Bug 7920.
func TestUploadWithoutAVisibilityRepairsLostFilesAndPublishesNone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	directory := t.TempDir()
	writeContent := func(name string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(strings.Repeat(name, 100_000)), 0o600))
	}
	writeContent("first")
	writeContent("second")
	requireSuccess(t, "", "put", directory, "--visibility=private", "--dir", c.directory)
	c.loseThreeDisks(t, 2)

	gateway, err := client.New(client.Config{URL: c.Gateways[0].URL, Token: c.Token, RetryBudget: 5 * time.Second})
	require.NoError(t, err)
	defer gateway.Close()
	files, _ := client.ListFiles(directory)
	for file := range gateway.PutFiles(t.Context(), files, len(files)) {
		require.NoError(t, file.Err)
		require.Equal(t, client.Private, file.Certificate.Visibility)
	}
	c.waitForHealth(t, "healthy", 1)
	for _, name := range []string{"first", "second"} {
		content := strings.Repeat(name, 100_000)
		require.Equal(t, content, requireSuccess(t, "", "get", computeID([]byte(content)), "--gateway", c.Gateways[0].URL, "--token", c.Token))
		newGatewayClient(c.Gateways[0].URL, "").sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte(content)), nil).requireStatus(t, http.StatusNotFound)
	}
}
