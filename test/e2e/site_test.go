package e2e_test

import (
	"crypto/rand"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

func writeTree(t *testing.T, files map[string]string) (directory string) {
	directory = t.TempDir()
	for path, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o777))
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), []byte(content), 0o666))
	}
	return directory
}

func readTree(t *testing.T, directory string) (files map[string]string) {
	files = map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var content []byte
			content, err = os.ReadFile(filepath.Join(directory, path))
			files[path] = string(content)
		}
		return err
	}))
	return files
}

// countingTransport counts the uploads and the reads of sites' files.
type countingTransport struct{ transferCount atomic.Int64 }

func (c *countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil && response.StatusCode < 300 && (request.Method == http.MethodPut || strings.Contains(request.URL.Path, "/sites/")) {
		c.transferCount.Add(1)
	}
	return response, err
}

func TestSiteCommandsActOnOneWholeSite(t *testing.T) {
	t.Parallel()
	skipWithoutPyJWT(t)
	c := startEdgeCluster(t)
	edge, issuer := newGatewayClient(c.Edges[0].URL, ""), c.addIssuer(t, "EdDSA")
	creatorToken := issuer.signToken(t, "ada", "read write delete", nil)
	getArguments := func(token string, arguments ...string) []string {
		return append(append([]string{"site"}, arguments...), "--gateway", c.Edges[0].URL, "--token", token)
	}
	runSiteCommand := func(arguments ...string) string {
		return requireSuccess(t, "", getArguments(creatorToken, arguments...)...)
	}
	files := map[string]string{
		"index.html": "first", "a b/é 100%25?#.txt": "shared", "A B/copy": "shared", ".empty": "", "-.js.gz": "not gzip", "large": strings.Repeat(rand.Text(), 30_000),
	}
	first := runSiteCommand("put", writeTree(t, files), "--visibility", "private", "--ttl", "1h", "--include-hidden")[:64]
	require.Equal(t, first, runSiteCommand("put", writeTree(t, files), "--include-hidden")[:64])
	files["index.html"] = "second"
	requireFailure(t, "name the visibility", getArguments(creatorToken, "put", writeTree(t, files))...)
	edge.sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte("second")), nil).requireStatus(t, http.StatusNotFound)

	transport := &countingTransport{}
	library, err := client.New(client.Config{URL: c.Edges[0].URL, Token: creatorToken, HTTPClient: &http.Client{Transport: transport}})
	require.NoError(t, err)
	stored, err := library.PutSite(t.Context(), writeTree(t, files), client.WithVisibility(client.Private), client.WithTTL(time.Minute), client.WithHiddenFiles())
	require.NoError(t, err)
	require.EqualValues(t, 2, transport.transferCount.Swap(0), "only index.html and the manifest are new")
	second := stored.ID.String()

	// The first site's references live longer, so the nodes name those for the shared files.
	c.runOperatorCommand(t, "prewarm", second, "--site")
	secondRoot := "/v1/signed/" + issuer.signToken(t, "ada", "read", map[string]any{"blob": second}) + "/sites/" + second + "/"
	for _, path := range []string{"", "large"} {
		require.Equal(t, "HIT", edge.sendRequest(t, http.MethodGet, secondRoot+path, nil).requireStatus(t, http.StatusOK).header.Get("X-Cache"))
	}
	c.runOperatorCommand(t, "prewarm", second, "--site", "--duration", "0s")
	require.Contains(t, runSiteCommand("extend", second, "--ttl", "none"), "never expires")
	require.Empty(t, edge.sendRequest(t, http.MethodGet, secondRoot+"large", nil).requireStatus(t, http.StatusOK).header.Get("X-Expires-At"))

	output := filepath.Join(t.TempDir(), "new", "game")
	requireSuccess(t, "", getArguments(strings.Split(secondRoot, "/")[3], "get", second, "-o", output)...)
	require.Equal(t, files, readTree(t, output))
	require.NoError(t, os.WriteFile(filepath.Join(output, "-.js.gz"), []byte("altered."), 0o666))
	_, err = library.GetSite(t.Context(), stored.ID, output)
	require.NoError(t, err)
	require.Equal(t, files, readTree(t, output))
	require.EqualValues(t, 1, transport.transferCount.Load())

	outside, linked := t.TempDir(), t.TempDir()
	require.NoError(t, os.Symlink(outside, filepath.Join(linked, "a b")))
	require.NoError(t, os.Symlink(filepath.Join(outside, "target"), filepath.Join(linked, "index.html")))
	requireFailure(t, "escapes", getArguments(creatorToken, "get", second, "-o", linked, "--parallel", "1")...)
	require.NoError(t, os.Remove(filepath.Join(linked, "a b")))
	runSiteCommand("get", second, "-o", linked)
	require.Equal(t, files, readTree(t, linked))
	require.Empty(t, readTree(t, outside))

	largeID := stored.Manifest.Files["large"].BlobID
	require.NoError(t, library.Delete(t.Context(), largeID, client.WithReference("site/"+second)))
	waitForStatusCode(t, edge, http.MethodGet, secondRoot+"large", http.StatusNotFound)
	requireFailure(t, "except for 1 blobs: certify "+largeID.String(), getArguments(creatorToken, "extend", second, "--ttl", "2h")...)
	for range 2 {
		runSiteCommand("publish", first)
	}
	runSiteCommand("delete", second)
	waitForStatusCode(t, edge, http.MethodGet, secondRoot, http.StatusNotFound)
	_, err = library.Stat(t.Context(), stored.Manifest.Files["index.html"].BlobID)
	require.ErrorIs(t, err, client.ErrNotFound)
	requireSuccess(t, "", "site", "get", first, "-o", output, "--gateway", c.Edges[0].URL)
	files["index.html"] = "first"
	require.Equal(t, files, readTree(t, output))

	requireFailure(t, "404", getArguments(c.Token, "delete", first)...)
	requireFailure(t, "not a valid manifest", getArguments(creatorToken, "get", largeID.String(), "-o", output)...)
	requireFailure(t, "0 files", getArguments(creatorToken, "put", t.TempDir())...)
	requireFailure(t, "not a directory", getArguments(creatorToken, "put", filepath.Join(output, "large"))...)
	requireFailure(t, "backslash", getArguments(creatorToken, "put", writeTree(t, map[string]string{`a\b`: ""}))...)

	// A link makes two names one directory, as a file system that ignores case does.
	mixed, folded := runSiteCommand("put", writeTree(t, map[string]string{"a/x": "lower", "A/x": "upper"}), "--visibility", "public")[:64], writeTree(t, map[string]string{"a/x": ""})
	require.NoError(t, os.Symlink("a", filepath.Join(folded, "A")))
	requireFailure(t, "case-sensitive", getArguments(creatorToken, "get", mixed, "-o", folded)...)
}

// Bug 6083.
func TestSiteWithoutAReadableManifestIsDeletedByItsDirectory(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t)
	edge := c.getEdge()
	getArguments := func(arguments ...string) []string {
		return append(append([]string{"site"}, arguments...), "--gateway", edge.url, "--token", c.Token)
	}
	waitForContentStatus := func(content string, expected int) {
		waitForStatusCode(t, edge, http.MethodGet, "/v1/blobs/"+computeID([]byte(content)), expected)
	}
	requireSuccess(t, "", getArguments("put", writeTree(t, map[string]string{"a": "shared"}), "--visibility", "public")...)
	blocked := writeTree(t, map[string]string{"a": "shared", "b": "of the blocked site"})
	blockedID := requireSuccess(t, "", getArguments("put", blocked, "--visibility", "public")...)[:64]
	c.runOperatorCommand(t, "block", blockedID, computeID([]byte("refused")))
	waitForContentStatus("refused", http.StatusUnavailableForLegalReasons)
	unfinished := writeTree(t, map[string]string{"a": "of the unfinished site", "b": "refused"})
	requireFailure(t, "451", getArguments("put", unfinished, "--visibility", "public", "--parallel", "1")...)
	waitForContentStatus("of the unfinished site", http.StatusOK)

	requireFailure(t, "451", getArguments("delete", blockedID)...)
	for range 2 {
		require.Equal(t, blockedID, requireSuccess(t, "", getArguments("delete", "--from", blocked)...)[:64])
		requireSuccess(t, "", getArguments("delete", "--from", unfinished)...)
	}
	waitForContentStatus("of the blocked site", http.StatusNotFound)
	waitForContentStatus("of the unfinished site", http.StatusNotFound)
	requireFailure(t, "no reference", getArguments("delete", "--from", writeTree(t, map[string]string{"renamed": "shared"}))...)
	waitForContentStatus("shared", http.StatusOK)
	requireFailure(t, "either a site ID or --from", getArguments("delete")...)
	requireFailure(t, "either a site ID or --from", getArguments("delete", blockedID, "--from", blocked)...)
}
