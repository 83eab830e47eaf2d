package e2e_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Bug 7274.
func TestStatusPageCountsTheReadsOfEdges(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t)
	saved := c.getGateway(0).putBlobs(t, 1)
	page := newGatewayClient(strings.TrimSuffix(c.Controllers[0].MetricsURL, "/metrics"), "")
	getReadRate := func(collect *assert.CollectT) float64 {
		var live struct {
			ReadsPerSecond float64 `json:"reads_per_second"`
		}
		require.NoError(collect, json.Unmarshal(page.sendRequest(collect, http.MethodGet, "/status.json", nil).body, &live))
		return live.ReadsPerSecond
	}
	for _, reader := range []gatewayClient{c.getGateway(0), c.getEdge()} {
		waitUntil(t, func(collect *assert.CollectT) {
			for range 20 {
				reader.checkBlobs(collect, saved)
			}
			require.Greater(collect, getReadRate(collect), 5.0, "the edge's miss and revalidations alone give a lower rate")
		})
		waitUntil(t, func(collect *assert.CollectT) { require.Zero(collect, getReadRate(collect)) })
	}
}
