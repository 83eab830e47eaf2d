package download

import (
	"math"
	"math/bits"
	"time"

	"github.com/vanterra/gimbal/internal/ewma"
	"github.com/vanterra/gimbal/internal/rpc"
)

// When a burst exceeds the uplinks, its backlog must delay some reads. In order of arrival it delays all of them.
// Deferral puts it on the few largest instead, by giving them the traffic class of streams.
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
	// minStripeLimit exempts the reads that are too small to relieve the queues.
	minStripeLimit   = 2
	maxDeferralShare = 0.6
	// With more than maxStalledShare of the nodes failed, a backlog comes from the lost capacity and not from a burst,
	// and too little is idle for the deferred fetches.
	maxStalledShare = 0.25
	// deferredPriorityLead puts deferred reads before the streams of their class, without starving those.
	deferredPriorityLead = time.Second
)

// queueTrend holds two moving averages of the median node's queue, in seconds.
type queueTrend struct{ shortMean, longMean ewma.DecayingValue }

// addSample counts delay for twice statsInterval at most. The rest of elapsed counts as no queue.
func (t queueTrend) addSample(now time.Time, elapsed, delay time.Duration) queueTrend {
	area := min(elapsed, 2*statsInterval).Seconds() * delay.Seconds()
	t.shortMean.AddTerm(now, shortQueueTime, area/shortQueueTime.Seconds())
	t.longMean.AddTerm(now, longQueueTime, area/longQueueTime.Seconds())
	return t
}

// getStripeLimit returns the most stripes that a fetch may have in order not to be deferred now. It falls with the
// square of the queue.
func (f *fetch) getStripeLimit() float64 {
	typical := f.downloader.stats.Load()
	if !f.MayDefer || f.Class != rpc.ClassRead || typical.linkRate == 0 || f.StripeCount <= minStripeLimit {
		return math.Inf(1)
	}
	trend, sampleTime := typical.queueTrend, typical.updateTime
	rise := trend.shortMean.GetValue(sampleTime, shortQueueTime) - trend.longMean.GetValue(sampleTime, longQueueTime)
	queue := f.getQueueSeconds() + queueRiseWeight*max(rise, 0)
	referenceBytes := float64(referenceStripeCount*f.layout.StripeSize) / float64(len(f.placement.peers))
	limit := max(minQueueLimit.Seconds(), referenceBytes/typical.linkRate)
	if queue <= limit || f.getStalledShare(typical) > maxStalledShare {
		return math.Inf(1)
	}
	return max(referenceStripeCount*limit*limit/(queue*queue), minStripeLimit)
}

func (f *fetch) getStalledShare(typical *clusterStats) float64 {
	stalledCount := 0
	for _, candidate := range f.placement.peers {
		if candidate.node.getEstimate(f.now, f.Class, typical).isStalled {
			stalledCount++
		}
	}
	return float64(stalledCount) / float64(len(f.placement.peers))
}

// deferIfLarge runs once the size is known. Until then, a fetch that may be deferred asks for only one stripe.
func (f *fetch) deferIfLarge() {
	if float64(bits.OnesCount64(f.incomplete)) > f.stripeLimit {
		f.isDeferred, f.Class, f.StartTime = true, rpc.ClassStream, f.StartTime.Add(-deferredPriorityLead)
		f.downloader.metrics.deferrals.Inc()
		f.sink.OnDeferral()
	}
}

// checkDeferral makes a fetch request its slivers again as a normal read, once it has waited for maxDeferralShare of
// the time to its deadline.
func (f *fetch) checkDeferral() {
	if !f.isDeferred {
		return
	}
	if !f.checkDeadline(f.beginTime.Add(toDuration(maxDeferralShare * f.Deadline.Sub(f.beginTime).Seconds()))) {
		return
	}
	f.isDeferred, f.Class, f.StartTime = false, rpc.ClassRead, f.StartTime.Add(deferredPriorityLead)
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
