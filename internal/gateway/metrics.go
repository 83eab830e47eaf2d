package gateway

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "gimbal_gateway_"

type metrics struct {
	requests         *prometheus.CounterVec
	latency          *prometheus.HistogramVec
	refusals         *prometheus.CounterVec
	sentBytes        prometheus.Counter
	streamErrors     prometheus.Counter
	cacheHits        prometheus.Counter
	cacheMisses      prometheus.Counter
	fetches          prometheus.Counter
	fills            prometheus.Counter
	failedFills      prometheus.Counter
	joins            prometheus.Counter
	trimmedResponses prometheus.Counter
	stalledClients   prometheus.Counter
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
		refusals:         factory.NewCounterVec(counter("refusals_total", "Responses with status 503, by error code."), []string{"code"}),
		sentBytes:        factory.NewCounter(counter("sent_bytes_total", "Response body bytes.")),
		streamErrors:     factory.NewCounter(counter("stream_errors_total", "Responses reset after the status line, unless the client caused it.")),
		cacheHits:        factory.NewCounter(counter("cache_hits_total", "Reads answered with X-Cache: HIT.")),
		cacheMisses:      factory.NewCounter(counter("cache_misses_total", "Reads answered with X-Cache: MISS.")),
		fetches:          factory.NewCounter(counter("fetches_total", "Fetches sent to the nodes.")),
		fills:            factory.NewCounter(counter("fills_total", "Fetches that another gateway served.")),
		failedFills:      factory.NewCounter(counter("failed_fills_total", "Fetches that went to the nodes because another gateway failed or was slow.")),
		joins:            factory.NewCounter(counter("joins_total", "Times that a read joined another read's fetch.")),
		trimmedResponses: factory.NewCounter(counter("trimmed_responses_total", "Times that a slow client's unsent stripes were dropped for lack of memory.")),
		stalledClients:   factory.NewCounter(counter("stalled_clients_total", "Stalled clients disconnected for lack of memory.")),
	}
}

func registerFetcherGauges(registerer prometheus.Registerer, s *fetcher) {
	register := func(name, help string, getValue func() int64) {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return float64(getValue())
		})
	}
	register("cache_bytes", "Size of the cache's entries.", s.cache.getSize)
	register("read_memory_bytes", "Content that reads hold outside the cache.", s.memory.usedBytes.Load)
	register("admitted_bytes", "Content of the fetches in the admission window.", func() int64 { return s.admission.windowBytes })
	register("waiting_fetches", "Fetches that wait for admission.", func() int64 { return int64(s.admission.getQueueLength()) })
}

func (m *metrics) observeResponse(operation string, w *responseWriter) {
	m.requests.WithLabelValues(operation, strconv.Itoa(w.status)).Inc()
	m.sentBytes.Add(float64(w.sentBytes))
	if w.status < 400 {
		m.latency.WithLabelValues(operation).Observe(w.statusTime.Sub(w.startTime).Seconds())
	}
}
