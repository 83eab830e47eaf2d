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
	saved := c.getGateway(0).putBlobs(t, 1)[0]
	page := newGatewayClient(strings.TrimSuffix(c.Controllers[0].MetricsURL, "/metrics"), "")
	waitUntil(t, func(collect *assert.CollectT) {
		c.getEdge().sendRequest(collect, http.MethodGet, "/v1/blobs/"+saved.getID(), nil).requireStatus(collect, http.StatusOK)
		var live struct {
			ReadsPerSecond float64 `json:"reads_per_second"`
		}
		require.NoError(collect, json.Unmarshal(page.sendRequest(collect, http.MethodGet, "/status.json", nil).body, &live))
		require.Positive(collect, live.ReadsPerSecond)
	})
}
