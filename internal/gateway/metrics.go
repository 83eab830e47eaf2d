package gateway

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "gimbal_gateway_"

type metrics struct {
	requests     *prometheus.CounterVec
	latency      *prometheus.HistogramVec
	refusals     *prometheus.CounterVec
	sentBytes    prometheus.Counter
	streamErrors prometheus.Counter
	cacheHits    prometheus.Counter
	cacheMisses  prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name, Help: help}
	}
	return &metrics{
		requests: factory.NewCounterVec(counter("requests_total", "Responses by operation and status."), []string{"operation", "status"}),
		latency: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "latency_seconds", Help: "Time from the request to its status line, below status 400.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
		}, []string{"operation"}),
		refusals:     factory.NewCounterVec(counter("refusals_total", "Responses with status 503, by error code."), []string{"code"}),
		sentBytes:    factory.NewCounter(counter("sent_bytes_total", "Response body bytes.")),
		streamErrors: factory.NewCounter(counter("stream_errors_total", "Responses reset after the status line, unless the client left or lost its access to the blob.")),
		cacheHits:    factory.NewCounter(counter("cache_hits_total", "Reads answered with X-Cache: HIT.")),
		cacheMisses:  factory.NewCounter(counter("cache_misses_total", "Reads answered with X-Cache: MISS.")),
	}
}

func (m *metrics) observeResponse(operation string, w *responseWriter) {
	m.requests.WithLabelValues(operation, strconv.Itoa(w.status)).Inc()
	m.sentBytes.Add(float64(w.sentBytes))
	if operation == "read" && w.edgeID != "" {
		operation = "edge_read" // The edge has the latency of that read's client, which a sum must count once.
	}
	if w.status < 400 {
		m.latency.WithLabelValues(operation).Observe(w.statusTime.Sub(w.startTime).Seconds())
	}
}
