package assignment

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The ways to obtain a pair, as metric labels.
const (
	MethodSource  = "source"
	MethodSymbols = "symbols"
	MethodDecode  = "decode"
	// MethodShared labels the pairs that another node has decoded, and MethodConversion the secondary slivers of lean pairs.
	MethodShared     = "shared"
	MethodConversion = "conversion"
	// MethodIndex labels the pages of an index sync.
	MethodIndex = "index"
)

// Metrics is those of all parts of the reconciler.
type Metrics struct {
	ReceivedBytes, restoredBytes, DeletedPairs *prometheus.CounterVec
	MissingPairs, LostPairs, VotingSlots       prometheus.Gauge
	ScannedEntries                             *prometheus.CounterVec
	restoredTotal                              atomic.Int64
}

func newMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	return &Metrics{
		ReceivedBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "gimbal_reconcile_received_bytes_total", Help: "Payload bytes received for handover and repair.",
		}, []string{"method"}),
		restoredBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "gimbal_reconcile_restored_bytes_total",
			Help: "Bytes of missing pairs that were verified and written.",
		}, []string{"method"}),
		DeletedPairs: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "gimbal_reconcile_deleted_pairs_total", Help: "Pairs released to a new owner, or collected.",
		}, []string{"reason"}),
		ScannedEntries: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "gimbal_reconcile_scanned_entries_total",
			Help: "Index entries read to find missing or unneeded pairs.",
		}, []string{"reason"}),
		VotingSlots: factory.NewGauge(prometheus.GaugeOpts{
			Name: "gimbal_reconcile_voting_slots", Help: "Owned slots whose index is synced and accepted.",
		}),
		MissingPairs: factory.NewGauge(prometheus.GaugeOpts{
			Name: "gimbal_reconcile_missing_pairs",
			Help: "Missing pairs that are queued, in transfer or awaiting a retry.",
		}),
		LostPairs: factory.NewGauge(prometheus.GaugeOpts{
			Name: "gimbal_reconcile_lost_pairs", Help: "Missing pairs for which too few slivers exist in the cluster.",
		}),
	}
}

// GetRestoredBytes returns the sum of the sizes passed to AddRestoredBytes.
func (m *Metrics) GetRestoredBytes() int64 { return m.restoredTotal.Load() }

// AddRestoredBytes counts size bytes that method obtained, and that were verified and written.
func (m *Metrics) AddRestoredBytes(method string, size int) {
	m.restoredBytes.WithLabelValues(method).Add(float64(size))
	m.restoredTotal.Add(int64(size))
}
