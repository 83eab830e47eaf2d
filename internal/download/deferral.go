package download

import (
	"math"
	"time"

	"github.com/vanterra/gimbal/internal/rpc"
)

// When a burst exceeds the uplinks, its backlog must delay some reads. In order of arrival it delays all of them.
// Deferral puts it on the few largest instead. journal/launch.md has the measurements behind these values.
const (
	// referenceStripeCount is the size of a large fetch. The queue that one of them causes is normal, and so is any
	// below minQueueLimit.
	referenceStripeCount = 16
	minQueueLimit        = 12 * time.Millisecond
	// minDeferredStripeCount exempts the reads that are too small to relieve the queues.
	minDeferredStripeCount = 3
	// maxDeferralTime ends a deferral well before the gateway would refuse the read.
	maxDeferralTime = 500 * time.Millisecond
	// deferredPriorityLead puts deferred reads before the streams of their class, without starving those.
	deferredPriorityLead = time.Second
)

type deferralState int

const (
	deferralUndecided deferralState = iota
	deferralAwaitingSize
	deferralActive
	deferralEnded
)

// getStripeLimit returns the most stripes that a fetch may have in order not to be deferred now.
func (f *fetch) getStripeLimit(s *selector) float64 {
	queueSeconds, rates := make([]float64, len(s.estimates)), make([]float64, len(s.estimates))
	for i, e := range s.estimates {
		queueSeconds[i], rates[i] = e.queueSeconds, e.linkRate
	}
	queue, rate := getMedian(queueSeconds), getMedian(rates)
	referenceBytes := float64(referenceStripeCount*f.layout.GetDecodeThreshold()*f.fullSliverSize) / float64(len(s.estimates))
	limit := max(minQueueLimit.Seconds(), referenceBytes/rate)
	if queue <= limit {
		f.downloader.isDeferralSuspended.Store(false)
		return math.Inf(1)
	}
	if f.downloader.isDeferralSuspended.Load() {
		return math.Inf(1)
	}
	return max(referenceStripeCount*limit*limit/(queue*queue), minDeferredStripeCount-1)
}

// decideDeferral runs before the first slivers are requested. It may change the class of the fetch.
func (f *fetch) decideDeferral(s *selector) {
	switch {
	case f.Class != rpc.ClassRead || f.IsOverloaded || !f.downloader.IsLinkLimited() || float64(f.StripeCount) <= f.getStripeLimit(s):
		f.deferral = deferralEnded
	case !f.hasLayout:
		f.deferral = deferralAwaitingSize
	default:
		f.deferral, f.Class, f.StartTime = deferralActive, rpc.ClassStream, f.StartTime.Add(-deferredPriorityLead)
		f.downloader.metrics.deferrals.Inc()
	}
}

// checkDeferral makes a fetch that has waited for maxDeferralTime request its slivers again, as a normal read. The
// backlog is then no burst, so deferral stops until admission has shortened the queues.
func (f *fetch) checkDeferral() {
	if f.deferral != deferralActive || !f.hasPassed(f.beginTime.Add(maxDeferralTime)) {
		return
	}
	f.deferral, f.Class, f.StartTime = deferralEnded, rpc.ClassRead, f.StartTime.Add(deferredPriorityLead)
	f.downloader.isDeferralSuspended.Store(true)
	for _, r := range f.requests {
		if !r.isEnded && len(r.pending) > 0 {
			r.call.Cancel()
			for _, mask := range r.pending {
				f.cancelExpectation(r, mask)
			}
			r.isEnded, r.pending = true, nil
		}
	}
}
