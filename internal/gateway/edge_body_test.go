package gateway

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEdgeReadsNoBodyOfARequestWithoutAToken(t *testing.T) {
	const bodySize = 1 << 20
	runEdgeGroup(t, 1, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		path := g.addVerifiableBlob(10).path
		for method, expected := range map[string]int{http.MethodGet: http.StatusOK, http.MethodPut: http.StatusUnauthorized} {
			body, response := bytes.NewReader(make([]byte, bodySize)), httptest.NewRecorder()
			g.edge.gateway.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), method, path, body))
			require.Equal(t, expected, response.Code, method)
			require.Equal(t, bodySize, body.Len(), method)
		}
	})
}
