package download

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

const (
	statsInterval = 5 * time.Millisecond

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
	maxHedgeDelay       = 250 * time.Millisecond
)

// clusterStats describes the typical node. The policy has no configured rate or latency; it scales with these values.
type clusterStats struct {
	updateTime     time.Time
	secondsPerByte float64
	latencySeconds float64 // of a round trip
	requestCost    float64
	hedgeDelay     time.Duration
	queueDelay     time.Duration
	// responseDelay is the time to a reply's first part beyond the round trip. It includes the waits for a core.
	responseDelay time.Duration
	queueTrend    queueTrend
	linkRate      float64 // in bytes per second, or 0 unless the uplinks are the bottleneck
}

// initialStats assumes 100 Mbit/s until the first read has finished.
var initialStats = clusterStats{secondsPerByte: 8 / 100e6, requestCost: limitedRequestCost, hedgeDelay: minHedgeDelay}

// GetSilence returns the time since the last reply of any node to a fetch.
func (d *Downloader) GetSilence() time.Duration {
	return time.Since(d.creationTime) - time.Duration(d.arrivalNanoseconds.Load())
}

// IsLinkLimited reports whether the nodes' uplinks have lately been the bottleneck.
func (d *Downloader) IsLinkLimited() bool { return d.stats.Load().linkRate > 0 }

// GetQueueDelay returns the time that the median node's uplink needed for the reads of all gateways, after a recent
// fetch. It is 0 unless the uplinks are the bottleneck.
func (d *Downloader) GetQueueDelay() time.Duration { return d.stats.Load().queueDelay }

// updateStats follows a successful fetch. Once per statsInterval, it summarizes that fetch's holders and probes one.
func (f *fetch) updateStats() {
	d, previous := f.downloader, f.downloader.stats.Load()
	if f.StripeCount == 0 || f.now.Sub(previous.updateTime) < statsInterval {
		return
	}
	s := d.newSelector(f.placement, f.now, rpc.ClassRead, nil)
	next := summarizeEstimates(s.estimates, f.fullSliverSize)
	next.updateTime = f.now
	next.queueTrend = previous.queueTrend.addSample(f.now, f.now.Sub(previous.updateTime), next.queueDelay+next.responseDelay)
	if d.stats.CompareAndSwap(previous, next) {
		f.sendProbes(s)
	}
}

func summarizeEstimates(estimates []estimate, sliverSize int) *clusterStats {
	values := make([]float64, len(estimates))
	findMedian := func(getValue func(estimate) float64) float64 {
		for i, e := range estimates {
			values[i] = getValue(e)
		}
		return getMedian(values)
	}
	result := &clusterStats{
		secondsPerByte: findMedian(func(e estimate) float64 { return e.secondsPerByte }),
		latencySeconds: findMedian(func(e estimate) float64 { return e.latency.Seconds() }),
		queueDelay:     toDuration(findMedian(func(e estimate) float64 { return e.queueSeconds })),
		requestCost:    unlimitedRequestCost,
	}
	responseSeconds := findMedian(func(e estimate) float64 { return e.responseTime.Seconds() })
	result.responseDelay = toDuration(max(responseSeconds-result.latencySeconds, 0))
	delaySeconds := max(hedgeDelaySlivers*result.secondsPerByte*float64(sliverSize), hedgeDelayResponses*responseSeconds)
	result.hedgeDelay = min(max(toDuration(delaySeconds), minHedgeDelay), requestTimeout)
	linkRates := values[:0]
	for _, e := range estimates {
		if e.linkRate > 0 {
			linkRates = append(linkRates, e.linkRate)
		}
	}
	if 4*len(linkRates) >= len(estimates) {
		result.requestCost, result.linkRate = limitedRequestCost, getMedian(linkRates)
	}
	return result
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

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

const (
	minResponseMedian = 100 * time.Microsecond
	// responseStepDivisor lets the replies of one fetch double or halve a responseMedian.
	responseStepDivisor = 32
)

// responseMedian tracks the median time to the first part of the latest replies of all nodes. It shows a burst at once,
// where the averages of single nodes take 200 ms, in which hedges would add to the backlog. Concurrent samples may be lost.
type responseMedian struct{ duration ewma.AtomicDuration }

func (m *responseMedian) getMedian() time.Duration { return m.duration.GetMean() }

func (m *responseMedian) addSample(sample time.Duration) {
	median := max(m.getMedian(), minResponseMedian)
	step := median / responseStepDivisor
	m.duration.Store(int64(max(min(sample, median+step), median-step)))
}
