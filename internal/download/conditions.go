package download

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// journal/read-policy.md has the measurements behind these values.
const (
	// A stripe goes to one more node only if that saves more seconds than the request cost. While links are the limit,
	// the cost is about one sliver at 50 Mbit/s, and reads spread out. Otherwise delays come from the CPU time of
	// messages, and reads use few.
	limitedRequestCost   = 0.002
	unlimitedRequestCost = 0.016

	// The hedge delay is the greatest of minHedgeDelay, a multiple of the typical sliver time, which covers slow links,
	// and a multiple of the typical time to a reply's first part, which covers queues and busy processors.
	minHedgeDelay       = 20 * time.Millisecond
	hedgeDelaySlivers   = 8
	hedgeDelayResponses = 5
	// maxHedgeDelay leaves time for two hedges before another gateway abandons a fill, and for three before a refusal.
	maxHedgeDelay = 250 * time.Millisecond
)

// conditions describes the typical node. The policy has no configured rate or latency; it scales with these values.
type conditions struct {
	secondsPerByte float64
	requestCost    float64
	hedgeDelay     time.Duration
	queueDelay     time.Duration
	queueTrend     queueTrend
	linkRate       float64 // in bytes per second, or 0 unless the uplinks are the bottleneck
}

// initialConditions assumes 100 Mbit/s until the first read has finished.
var initialConditions = conditions{secondsPerByte: 8 / 100e6, requestCost: limitedRequestCost, hedgeDelay: minHedgeDelay}

// IsLinkLimited reports whether the nodes' uplinks have lately been the bottleneck.
func (d *Downloader) IsLinkLimited() bool { return d.conditions.Load().linkRate > 0 }

// GetQueueDelay returns the time that the median node's uplink needed for the reads of all gateways, after a recent
// fetch. It is 0 unless the uplinks are the bottleneck.
func (d *Downloader) GetQueueDelay() time.Duration { return d.conditions.Load().queueDelay }

func summarizeEstimates(estimates []estimate, sliverSize int) *conditions {
	rates, responseTimes := make([]float64, len(estimates)), make([]float64, len(estimates))
	linkRates, queueSeconds := make([]float64, 0, len(estimates)), make([]float64, len(estimates))
	for i, e := range estimates {
		rates[i], responseTimes[i], queueSeconds[i] = e.secondsPerByte, e.responseTime.Seconds(), e.queueSeconds
		if e.linkRate > 0 {
			linkRates = append(linkRates, e.linkRate)
		}
	}
	result := &conditions{secondsPerByte: getMedian(rates), requestCost: unlimitedRequestCost}
	if 4*len(linkRates) >= len(estimates) {
		result.requestCost, result.linkRate = limitedRequestCost, getMedian(linkRates)
	}
	result.queueDelay = time.Duration(getMedian(queueSeconds) * float64(time.Second))
	delaySeconds := max(hedgeDelaySlivers*result.secondsPerByte*float64(sliverSize), hedgeDelayResponses*getMedian(responseTimes))
	result.hedgeDelay = min(max(time.Duration(delaySeconds*float64(time.Second)), minHedgeDelay), requestTimeout)
	return result
}

// getMedian sorts values.
func getMedian(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)/2]
}

const (
	// maxAssumedStripeCount stripes give about one sliver to every shard. Assuming more lengthens p99.
	maxAssumedStripeCount = 3
	medianStepsPerStripe  = 16
)

// stripeCountMedian tracks the median stripe count of recent blobs, up to maxAssumedStripeCount. A request for a
// stripe that does not exist is a wasted message. Concurrent samples may be lost.
type stripeCountMedian struct {
	steps atomic.Int32 // above one stripe
}

func (m *stripeCountMedian) getMedian() int {
	return 1 + int(m.steps.Load()+medianStepsPerStripe/2)/medianStepsPerStripe
}

func (m *stripeCountMedian) addSample(stripeCount int) {
	steps, target := m.steps.Load(), int32(min(max(stripeCount, 1), maxAssumedStripeCount)-1)*medianStepsPerStripe
	if steps != target {
		m.steps.CompareAndSwap(steps, steps+int32(cmp.Compare(target, steps)))
	}
}
