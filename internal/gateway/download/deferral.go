package download

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// When a burst exceeds the uplinks or the cores, its backlog must delay some reads. In order of arrival it delays all of
// them. Deferral puts it on the few largest instead, which request no slivers until it has drained.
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
	// minStripeLimit exempts the reads that are too small to relieve the queues. With a lower one, busy cores defer
	// most reads. See journal/benchmarks/busy-cores.md.
	minStripeLimit   = 4
	maxDeferralShare = 0.6
	// firstStripeCount stripes share the first requests of a fetch that may be deferred. With one, most reads would need a
	// second round of requests just when the cores are full. More would lengthen a backlog on the links.
	firstStripeCount = 2
	// With more than maxStalledShare of the nodes failed, a backlog comes from the lost capacity and not from a burst,
	// and too little is idle for the deferred fetches.
	maxStalledShare = 0.25
	// A deferred fetch checks again after a random part of its age. The newest therefore tend to resume first, and the
	// backlog stays on the reads that it has already delayed. Some fetch still checks about once per
	// deferralCheckInterval, so the links do not run idle.
	deferralCheckInterval = time.Millisecond
)

// queueTrend holds two moving averages of the median node's queue plus its response delay, in seconds.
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
	trend := typical.queueTrend
	rise := trend.shortMean.GetValue(f.now, shortQueueTime) - trend.longMean.GetValue(f.now, longQueueTime)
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

// deferIfLarge runs once the size is known. Until then, a fetch that may be deferred asks for firstStripeCount stripes.
func (f *fetch) deferIfLarge() {
	if float64(bits.OnesCount64(f.incomplete)) > f.stripeLimit {
		f.setDeferred(true)
		f.downloader.metrics.deferrals.Inc()
		f.sink.OnDeferral()
	}
}

// checkDeferral ends a deferral after maxDeferralShare of the time to the deadline, or once the median node has no
// queue or the fetch is within the stripe limit.
func (f *fetch) checkDeferral() {
	if !f.isDeferred {
		return
	}
	endTime := f.beginTime.Add(toDuration(maxDeferralShare * f.Deadline.Sub(f.beginTime).Seconds()))
	f.setDeferred(!f.checkDeadline(endTime) && f.getQueueSeconds() > 0 && float64(f.StripeCount) > f.getStripeLimit())
	if f.isDeferred {
		maxInterval := time.Duration(f.downloader.deferredCount.Load()) * deferralCheckInterval
		f.wakeAt(f.now.Add(deferralCheckInterval + rand.N(1+min(f.now.Sub(f.beginTime), maxInterval))))
	}
}

func (f *fetch) setDeferred(isDeferred bool) {
	switch {
	case isDeferred && !f.isDeferred:
		f.downloader.deferredCount.Add(1)
	case !isDeferred && f.isDeferred:
		f.downloader.deferredCount.Add(-1)
	}
	f.isDeferred = isDeferred
}
