package e2e_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPutAndGetCommands(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	blob := testBlob{size: 700_000}
	inputPath, outputPath := filepath.Join(t.TempDir(), "input"), filepath.Join(t.TempDir(), "output")
	require.NoError(t, os.WriteFile(inputPath, blob.getContent(), 0o600))

	lines := strings.Split(strings.TrimSpace(requireSuccess(t, "piped", "put", "--dir", c.directory, "--ttl=1h", inputPath, "-")), "\n")
	require.Len(t, lines, 2)
	require.ElementsMatch(t, []string{blob.getID(), computeID([]byte("piped"))}, []string{lines[0][:64], lines[1][:64]})
	require.Equal(t, "piped", requireSuccess(t, "", "get", "--dir", c.directory, computeID([]byte("piped"))))

	requireFailure(t, "", "get", "--dir", c.directory, computeID([]byte("absent")), "-o", outputPath)
	require.NoFileExists(t, outputPath)
	requireSuccess(t, "", "get", "--gateway", c.Gateways[0].URL, blob.getID(), "-o", outputPath)
	content, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	require.Equal(t, blob.getID(), computeID(content))

	requireFailure(t, "missing-file", "put", "--dir", c.directory, "missing-file")
	requireFailure(t, "holds no identity", "status", "--dir", t.TempDir())
}

func TestListPrintsLiveBlobsOrFails(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	require.Empty(t, requireSuccess(t, "", "list", "--dir", c.directory))
	blobs := c.getGateway(0).putBlobs(t, 20)
	c.getGateway(0).sendRequest(t, http.MethodDelete, "/v1/blobs/"+blobs[0].getID(), nil).requireStatus(t, http.StatusNoContent)
	var expectedLines []string
	for _, blob := range blobs[1:] {
		expectedLines = append(expectedLines, fmt.Sprintf(`{"blob_id":%q,"expires_at":null,"size":%d}`, blob.getID(), blob.size))
	}
	slices.Sort(expectedLines)

	killProcess(t, c.Nodes[0])
	require.Equal(t, expectedLines, strings.Fields(requireSuccess(t, "", "list", "--json", "--dir", c.directory)))
	killProcess(t, c.Nodes[1])
	requireFailure(t, "the listing is incomplete", "list", "--dir", c.directory)
}
