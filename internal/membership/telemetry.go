package membership

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/internal/committee"
)

// nonBlobOperations are the gateway's operations that are neither reads nor writes.
var nonBlobOperations = []string{"committee", "format", "health", "other", "token"}

const (
	sentBytesMetric    = "gimbal_rpc_sent_bytes_total"
	readDurationMetric = "gimbal_gateway_latency_seconds"
	responsesMetric    = "gimbal_gateway_requests_total"
	resetsMetric       = "gimbal_gateway_stream_errors_total"
	readOperation      = "read"

	// responseWindow is the least time that Traffic's response counts cover.
	responseWindow = 10 * time.Second
)

// Traffic holds rates per second. Nodes measure it only while somebody watches the status page.
type Traffic struct {
	// SentBytes is keyed by traffic class.
	SentBytes map[string]float64 `cbor:"1,keyasint,omitempty"`
	// Reads counts, for each duration in seconds, the reads that took at most that long.
	// The key math.MaxFloat64 counts all.
	Reads map[float64]float64 `cbor:"2,keyasint,omitempty"`
	// RecentReads and RecentWrites are a gateway's counts over responseWindow, not rates.
	RecentReads  ResponseCounts `cbor:"3,keyasint,omitzero"`
	RecentWrites ResponseCounts `cbor:"4,keyasint,omitzero"`
}

// ResponseCounts counts a gateway's responses, and those with a status of 500 or above or a reset body.
type ResponseCounts struct {
	Total  int64 `cbor:"1,keyasint,omitempty"`
	Failed int64 `cbor:"2,keyasint,omitempty"`
}

func (c ResponseCounts) subtractCounts(earlier ResponseCounts) ResponseCounts {
	return ResponseCounts{Total: c.Total - earlier.Total, Failed: c.Failed - earlier.Failed}
}

// SetSlowNodeSource makes each poll list the nodes that getSlowNodes returns. They are only
// shown to operators.
func (a *Agent) SetSlowNodeSource(getSlowNodes func() []committee.NodeID) {
	a.getSlowNodes.Store(&getSlowNodes)
}

// trafficMeter turns a process's cumulative metrics into rates.
type trafficMeter struct {
	gatherer   prometheus.Gatherer
	measuredAt time.Time
	// samples are in time order. Only the first is older than responseWindow.
	samples []trafficSample
}

type trafficSample struct {
	totals Traffic
	time   time.Time
}

// NewReadMeter returns a function whose result is Traffic.Reads since its previous call, or nil. It is not safe for concurrent use.
func (a *Agent) NewReadMeter() func() map[float64]float64 {
	meter := trafficMeter{gatherer: a.config.Gatherer}
	return func() map[float64]float64 {
		if meter.gatherer != nil {
			if traffic := meter.measureRates(); traffic != nil {
				return traffic.Reads
			}
		}
		return nil
	}
}

// measureRates returns the rates since the previous call, or nil if that was not recent.
func (m *trafficMeter) measureRates() *Traffic {
	totals, elapsed := gatherTotals(m.gatherer), time.Since(m.measuredAt)
	m.measuredAt = time.Now()
	if elapsed > 2*heartbeatTimeout {
		m.samples = []trafficSample{{totals, m.measuredAt}}
		return nil
	}
	previous := m.samples[len(m.samples)-1].totals
	m.samples = append(m.samples, trafficSample{totals, m.measuredAt})
	for time.Since(m.samples[1].time) >= responseWindow {
		m.samples = m.samples[1:]
	}
	return &Traffic{
		SentBytes:    getRates(previous.SentBytes, totals.SentBytes, elapsed),
		Reads:        getRates(previous.Reads, totals.Reads, elapsed),
		RecentReads:  totals.RecentReads.subtractCounts(m.samples[0].totals.RecentReads),
		RecentWrites: totals.RecentWrites.subtractCounts(m.samples[0].totals.RecentWrites),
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
			labels := map[string]string{}
			for _, label := range metric.GetLabel() {
				labels[label.GetName()] = label.GetValue()
			}
			switch name, count := family.GetName(), metric.GetCounter().GetValue(); {
			case name == sentBytesMetric:
				totals.SentBytes[labels["class"]] += count
			case name == resetsMetric:
				totals.RecentReads.Failed += int64(count)
			case name == responsesMetric && !slices.Contains(nonBlobOperations, labels["operation"]):
				counts := &totals.RecentWrites
				if labels["operation"] == readOperation {
					counts = &totals.RecentReads
				}
				if counts.Total += int64(count); labels["status"] >= "500" {
					counts.Failed += int64(count)
				}
			case name == readDurationMetric && labels["operation"] == readOperation:
				totals.Reads[math.MaxFloat64] += float64(metric.GetHistogram().GetSampleCount())
				for _, bucket := range metric.GetHistogram().GetBucket() {
					totals.Reads[bucket.GetUpperBound()] += float64(bucket.GetCumulativeCount())
				}
			}
		}
	}
	return totals
}
