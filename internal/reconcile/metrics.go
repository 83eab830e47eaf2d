package reconcile

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The ways to obtain a pair, as metric labels.
const (
	methodSource  = "source"
	methodSymbols = "symbols"
	methodDecode  = "decode"
)

type metrics struct {
	receivedBytes, restoredBytes, deletedPairs *prometheus.CounterVec
	missingPairs, lostPairs                    prometheus.Gauge
	copyLimit                                  prometheus.Gauge
	restoredTotal                              atomic.Int64
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		receivedBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "gimbal_reconcile_received_bytes_total", Help: "Payload bytes received for handover and repair.",
		}, []string{"method"}),
		restoredBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "gimbal_reconcile_restored_bytes_total", Help: "Bytes of missing pairs that were verified and written.",
		}, []string{"method"}),
		deletedPairs: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "gimbal_reconcile_deleted_pairs_total", Help: "Pairs released to a new owner, or collected.",
		}, []string{"reason"}),
		copyLimit: factory.NewGauge(prometheus.GaugeOpts{
			Name: "gimbal_reconcile_limit_bytes_per_second", Help: "Rate to which a busy CPU limits copies; 0 while there is no limit.",
		}),
		missingPairs: factory.NewGauge(prometheus.GaugeOpts{
			Name: "gimbal_reconcile_missing_pairs", Help: "Missing pairs that are queued, in transfer or awaiting a retry.",
		}),
		lostPairs: factory.NewGauge(prometheus.GaugeOpts{
			Name: "gimbal_reconcile_lost_pairs", Help: "Missing pairs for which too few slivers exist in the cluster.",
		}),
	}
}

func (m *metrics) addRestored(method string, size int) {
	m.restoredBytes.WithLabelValues(method).Add(float64(size))
	m.restoredTotal.Add(int64(size))
}
