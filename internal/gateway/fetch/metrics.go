package fetch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	fetches, fills, failedFills, delegatedFills, joins, trimmedResponses prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, s *Fetcher) *metrics {
	const prefix = "gimbal_gateway_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help})
	}
	addGauge := func(name, help string, getValue func() int64) {
		options := prometheus.GaugeOpts{Name: prefix + name, Help: help}
		factory.NewGaugeFunc(options, func() float64 { return float64(getValue()) })
	}
	addGauge("cache_bytes", "Size of the cache's entries.", s.cache.GetSize)
	addGauge("read_memory_bytes", "Content that reads hold outside the cache.", s.limiter.Memory.UsedBytes.Load)
	addGauge("admitted_bytes", "Content of the fetches in the admission window.",
		func() int64 { return s.limiter.GetState().WindowBytes })
	addGauge("waiting_fetches", "Fetches that wait for admission.",
		func() int64 { return int64(s.limiter.GetState().WaitingCount) })
	addGauge("active_clients", "Client addresses with a fetch or a slow response.",
		func() int64 { return int64(s.limiter.GetState().ClientCount) })
	return &metrics{
		fetches:          newCounter("fetches", "Fetches sent to the nodes or, by an edge, to the gateways."),
		fills:            newCounter("fills", "Fetches that another gateway or a whole copy served."),
		failedFills:      newCounter("failed_fills", "Fills that failed or fell behind, so that the nodes were asked too."),
		delegatedFills:   newCounter("delegated_fills", "Misses that were left to the gateway that asked, to spare a limited uplink."),
		joins:            newCounter("joins", "Times that a read joined another read's fetch."),
		trimmedResponses: newCounter("trimmed_responses", "Times that unsent stripes were dropped for lack of memory."),
	}
}
