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
	killProcess(t, c.Gateways[0]) // It has counted the reads of the start.
	page := newGatewayClient(strings.TrimSuffix(c.Controllers[0].MetricsURL, "/metrics"), "")
	waitUntil(t, func(collect *assert.CollectT) {
		c.getEdge().sendRequest(collect, http.MethodGet, "/v1/blobs/"+computeID(nil), nil)
		var live struct {
			ReadsPerSecond float64 `json:"reads_per_second"`
			Gateways       []struct {
				IsDown bool `json:"is_down"`
			} `json:"gateways"`
		}
		require.NoError(collect, json.Unmarshal(page.sendRequest(collect, http.MethodGet, "/status.json", nil).body, &live))
		require.Len(collect, live.Gateways, 1)
		require.True(collect, live.Gateways[0].IsDown)
		require.Positive(collect, live.ReadsPerSecond)
	})
}
