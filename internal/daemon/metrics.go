package daemon

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func newRegistry(self *identity.Identity) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gimbal_certificate_expiry_timestamp_seconds",
		Help: "Unix time at which the process's internal TLS certificate expires.",
	}, func() float64 { return float64(self.GetCertificate().NotAfter.Unix()) }))
	return registry
}

// newMetricsHandler adds the metrics of the Go runtime and the process to those of registry. promhttp collects
// everything before it filters by name, so they are left out if a scrape names only gimbal_ metrics.
func newMetricsHandler(registry *prometheus.Registry) http.HandlerFunc {
	runtimeRegistry := prometheus.NewRegistry()
	runtimeRegistry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return func(w http.ResponseWriter, r *http.Request) {
		gatherers, names := prometheus.Gatherers{registry}, r.URL.Query()["name[]"]
		if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return !strings.HasPrefix(name, "gimbal_") }) {
			gatherers = append(gatherers, runtimeRegistry)
		}
		promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	}
}

// startMetrics serves metrics, profiles and health checks until ctx ends. listen is the process's main
// address. The caller may add routes to the result.
func (p *process) startMetrics(ctx context.Context, listen string, isReady func() bool) (*http.ServeMux, error) {
	listener, err := net.Listen("tcp", cmp.Or(p.config.MetricsListen, config.GetDefaultMetricsAddress(listen)))
	if err != nil {
		return nil, fmt.Errorf("--metrics-listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", newMetricsHandler(p.registry))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !isReady() {
			http.Error(w, "not ready", http.StatusServiceUnavailable)
		}
	})
	p.startServer(ctx, listener, mux)
	p.logger.Info("listening", "address", listen, "metrics_address", listener.Addr().String())
	return mux, nil
}
