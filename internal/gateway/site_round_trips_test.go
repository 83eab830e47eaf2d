package gateway

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/gateway/download"
)

// Bug 8520: the check of a manifest and its first stripe took a round trip each.
func TestFirstReadOfASiteFetchesItsManifestWithTheCheck(t *testing.T) {
	for _, role := range []string{"edge", "gateway"} {
		t.Run(role, func(t *testing.T) {
			runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
				h, file := map[string]*harness{"edge": g.edge, "gateway": g.gateways[0]}[role], g.addVerifiableBlob(100)
				s := g.addSite(map[string]testBlob{"index.html": file})
				g.editState(func() {
					g.beforeFetch = func(ctx context.Context, _ download.Request) error {
						wait.Sleep(ctx, 300*time.Millisecond) // Two fetches fit the deadline, and three do not.
						return ctx.Err()
					}
				})
				response := h.sendGet(s.root + "index.html")
				require.Equal(t, http.StatusOK, response.Code, response.Body.String())
				require.Equal(t, file.content, response.Body.Bytes())
			})
		})
	}
}
