package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 7263.
func TestRedirectKeepsItsFileAndAllowsEveryOrigin(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		s := g.addSite(map[string]testBlob{"index.html": g.addVerifiableBlob(100)})
		for _, root := range []string{s.root, s.getSignedRoot(t)} {
			for target, expected := range map[string]string{
				root + "a//two%20b.json?v=%20": root + "a/two%20b.json?v=%20", root + "a/../caf%C3%A9/./": root + "caf%C3%A9/",
				root[:len(root)-1] + "?v=1": root + "?v=1", "/.//example.com": "/example.com",
			} {
				response := g.edge.sendGet(target)
				require.Equal(t, http.StatusTemporaryRedirect, response.Code, target)
				require.Equal(t, expected, response.Header().Get("Location"))
				require.Equal(t, "*", response.Header().Get("Access-Control-Allow-Origin"))
			}
			requireError(t, g.edge.sendGet(root+".well-known/a"), http.StatusNotFound, "not_found")
		}
	})
}

// Bug 7264.
func TestAttachmentOfASiteHasNoContentEncoding(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		b := g.addVerifiableBlob(100)
		response := g.edge.sendGet(g.addSite(map[string]testBlob{"main.js.gz": b}).root + "main.js.gz?download=main.js.gz")
		require.Equal(t, b.content, response.Body.Bytes())
		require.Empty(t, response.Header().Get("Content-Encoding"))
		require.Equal(t, "application/octet-stream", response.Header().Get("Content-Type"))
	})
}
