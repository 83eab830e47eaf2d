package membership

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/internal/committee"
)

const (
	sentBytesMetric    = "gimbal_rpc_sent_bytes_total"
	readDurationMetric = "gimbal_gateway_latency_seconds"
	readOperation      = "read"
)

// Traffic holds rates per second. Agents measure it only while somebody watches the status page.
type Traffic struct {
	// SentBytes is keyed by traffic class.
	SentBytes map[string]float64 `cbor:"1,keyasint,omitempty"`
	// Reads counts, for each duration in seconds, the reads that took at most that long.
	// The key math.MaxFloat64 counts all.
	Reads map[float64]float64 `cbor:"2,keyasint,omitempty"`
}

// SetSlowNodeSource makes each poll list the nodes that getSlowNodes returns. They are only
// shown to operators.
func (a *Agent) SetSlowNodeSource(getSlowNodes func() []committee.NodeID) {
	a.getSlowNodes.Store(&getSlowNodes)
}

// trafficMeter turns a process's cumulative metrics into rates.
type trafficMeter struct {
	gatherer   prometheus.Gatherer
	totals     Traffic
	measuredAt time.Time
}

// measureRates returns the rates since the previous call, or nil if that was not recent.
func (m *trafficMeter) measureRates() *Traffic {
	previous, elapsed := m.totals, time.Since(m.measuredAt)
	m.totals, m.measuredAt = gatherTotals(m.gatherer), time.Now()
	if elapsed > heartbeatTimeout {
		return nil
	}
	return &Traffic{
		SentBytes: getRates(previous.SentBytes, m.totals.SentBytes, elapsed),
		Reads:     getRates(previous.Reads, m.totals.Reads, elapsed),
	}
}

func getRates[K comparable](previous, current map[K]float64, elapsed time.Duration) map[K]float64 {
	rates := make(map[K]float64, len(current))
	for key, total := range current {
		rates[key] = max(0, total-previous[key]) / elapsed.Seconds()
	}
	return rates
}

func gatherTotals(gatherer prometheus.Gatherer) Traffic {
	totals := Traffic{SentBytes: map[string]float64{}, Reads: map[float64]float64{}}
	// Gather returns the families that it could collect even when one fails.
	families, _ := gatherer.Gather()
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if len(metric.GetLabel()) != 1 {
				continue
			}
			switch name, label := family.GetName(), metric.GetLabel()[0].GetValue(); {
			case name == sentBytesMetric:
				totals.SentBytes[label] += metric.GetCounter().GetValue()
			case name == readDurationMetric && label == readOperation:
				totals.Reads[math.MaxFloat64] += float64(metric.GetHistogram().GetSampleCount())
				for _, bucket := range metric.GetHistogram().GetBucket() {
					totals.Reads[bucket.GetUpperBound()] += float64(bucket.GetCumulativeCount())
				}
			}
		}
	}
	return totals
}
