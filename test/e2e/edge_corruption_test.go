package e2e_test

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func TestEdgeSendsNoAlteredByteOfACacheFile(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 118)
	content := testBlob{size: 500_000}.getContent()
	e := startEdge(t, serveCacheable(content))
	e.sendGet(t, anyBlobPath).requireStatus(t, http.StatusOK)
	var paths []string
	waitUntil(t, func(c *assert.CollectT) {
		paths, _ = filepath.Glob(e.directory + "/cache/*/*/" + strings.Repeat("?", 32))
		require.Len(c, paths, 1)
	})
	stored, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	stored[len(stored)/2] ^= 1
	require.NoError(t, os.WriteFile(paths[0], stored, 0o600))

	response, err := http.Get(e.url + anyBlobPath)
	require.NoError(t, err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // An abort before the altered byte would keep the promise.
	require.True(t, response.StatusCode != http.StatusOK || bytes.HasPrefix(content, body), "the body is not a prefix of the blob")
}
