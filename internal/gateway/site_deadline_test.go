package gateway

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/gateway/download"
)

// Bug 8341: the load of a manifest did not count against the deadline of a read.
func TestSlowManifestDelaysNoStatusBeyondOneSecond(t *testing.T) {
	for _, role := range []string{"edge", "gateway"} {
		t.Run(role, func(t *testing.T) {
			runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
				h, file := map[string]*harness{"edge": g.edge, "gateway": g.gateways[0]}[role], g.addVerifiableBlob(100)
				files := map[string]testBlob{}
				for index := range 2000 {
					files[fmt.Sprintf("%0200d", index)] = file
				}
				s := g.addSite(files)
				g.editState(func() {
					g.beforeFetch = func(ctx context.Context, request download.Request) error {
						if request.ID == s.id && request.StripeCount > 0 {
							wait.Sleep(ctx, 600*time.Millisecond)
						}
						return ctx.Err()
					}
				})
				path, startTime := s.root+fmt.Sprintf("%0200d", 0), time.Now()
				response := h.sendGet(path)
				require.LessOrEqual(t, time.Since(startTime), time.Second)
				require.Equal(t, http.StatusServiceUnavailable, response.Code)
				require.NotEmpty(t, response.Header().Get("Retry-After"))
				require.Equal(t, response.Header().Get("Retry-After"), response.Header().Get("Refresh"))

				time.Sleep(time.Minute)
				require.Equal(t, file.content, h.sendGet(path).Body.Bytes(), "the load has continued without a reader")
			})
		})
	}
}
