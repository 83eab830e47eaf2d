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
	// queueRiseWeight times the rise of the queue's average is added to the queue. That sets a burst apart from one large
	// fetch and from steady load.
	queueRiseWeight = 4
	// These are the time constants of queueTrend.
	shortQueueTime, longQueueTime = 50 * time.Millisecond, 2 * time.Second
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

// queueTrend holds two moving averages of the median node's queue.
type queueTrend struct {
	shortMean, longMean time.Duration
	sampleTime          time.Time
}

// addSample counts delay for two scan intervals at most. Any more time since the last sample counts as no queue.
func (t queueTrend) addSample(now time.Time, delay time.Duration) queueTrend {
	elapsed := now.Sub(t.sampleTime)
	updateMean := func(mean, timeConstant time.Duration) time.Duration {
		weight := 1 - math.Exp(-float64(min(elapsed, 2*probeScanInterval))/float64(timeConstant))
		return time.Duration(float64(mean)*math.Exp(-float64(elapsed)/float64(timeConstant)) + weight*float64(delay))
	}
	return queueTrend{updateMean(t.shortMean, shortQueueTime), updateMean(t.longMean, longQueueTime), now}
}

func (t queueTrend) getRise() time.Duration { return max(t.shortMean-t.longMean, 0) }

// getStripeLimit returns the most stripes that a fetch may have in order not to be deferred now.
func (f *fetch) getStripeLimit(s *selector) float64 {
	queueSeconds, rates := make([]float64, len(s.estimates)), make([]float64, len(s.estimates))
	for i, e := range s.estimates {
		queueSeconds[i], rates[i] = e.queueSeconds, e.linkRate
	}
	queue, rate := getMedian(queueSeconds), getMedian(rates)
	queue += queueRiseWeight * f.downloader.conditions.Load().queueTrend.getRise().Seconds()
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
