package daemon

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestScrapeReturnsTheNamedMetrics(t *testing.T) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewGauge(prometheus.GaugeOpts{Name: "gimbal_example"}))
	allNames := []string{"gimbal_example", "go_goroutines", "go_threads"}
	for query, expectedNames := range map[string][]string{
		"":                      allNames,
		"name[]=gimbal_example": allNames[:1],
		"name[]=gimbal_example&name[]=go_goroutines": allNames[:2],
	} {
		recorder := httptest.NewRecorder()
		newMetricsHandler(registry)(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics?"+query, nil))
		for _, name := range allNames {
			require.Equal(t, slices.Contains(expectedNames, name), strings.Contains(recorder.Body.String(), "\n"+name+" "), "%s in ?%s", name, query)
		}
	}
}
